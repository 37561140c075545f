//! The most-work chain whose blocks a light voter has verified, and what it lacks of each source's.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{BlockHash, FeeRate, Network, block::Header};
use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::Checkpoint;
use lnquorum_protocol::chain_sync::{BlockDemand, BlockId, Consensus, MAX_BLOCK_COUNT};

use super::headers::{HeaderError, HeaderTree};
use crate::ChainTip;

const MAX_CACHED_BLOCK_COUNT: usize = 144;
/// About 20 mainnet blocks. 144 of them would exceed a voter's memory budget.
const MAX_CACHED_BYTES: usize = 32 << 20;
const FEE_BLOCK_COUNT: usize = 6;
/// The weight limit of a block, in units of 1,000.
const BLOCK_KWU: u64 = 4000;
/// How far the tip's time may exceed the median time past, which one forged block cannot move.
const MAX_TIP_LEAD_S: u32 = 3600;

#[derive(Debug)]
pub(crate) struct Chain {
    pub headers: HeaderTree,
    pub checkpoint: BlockId,
    pub network: Network,
    /// The blocks that the index has or can apply, with all their ancestors.
    complete_blocks: HashSet<BlockHash>,
    /// The complete chain with the most work, from the checkpoint on.
    active_hashes: Vec<BlockHash>,
    /// The last blocks of the stored index, whose headers are not stored.
    stored_hashes: HashSet<BlockHash>,
    /// No lower chain is followed, so that no source can truncate the stored index.
    stored_height: u32,
    fees_sat: HashMap<BlockHash, u64>,
    /// Verified blocks, in the order of their arrival.
    cache: VecDeque<(BlockHash, Arc<[u8]>)>,
    /// One element for each task that waits for a block.
    pub awaited_blocks: Vec<BlockHash>,
    /// The last header that each source has delivered or named.
    source_tips: HashMap<PublicIdentity, BlockHash>,
    /// When a source last named a tip with no more work than the active chain.
    pub matched_at: Option<Duration>,
}

impl Chain {
    /// `stored_hashes` are the last blocks of an index at `stored_height`.
    pub fn new(
        checkpoint: &Checkpoint,
        network: Network,
        stored_height: u32,
        stored_hashes: HashSet<BlockHash>,
    ) -> Self {
        let hash = checkpoint.header.0.block_hash();
        Self {
            headers: HeaderTree::new(checkpoint, network),
            checkpoint: BlockId::new(checkpoint.height, hash),
            network,
            complete_blocks: HashSet::from([hash]),
            active_hashes: vec![hash],
            stored_hashes,
            stored_height,
            fees_sat: HashMap::new(),
            cache: VecDeque::new(),
            awaited_blocks: Vec::new(),
            source_tips: HashMap::new(),
            matched_at: None,
        }
    }

    /// Returns the tip of the active chain, once that has the height of the stored index.
    pub fn get_tip(&self) -> Option<ChainTip> {
        let hash = *self.active_hashes.last()?;
        let node = self.headers.get_node(&hash)?;
        let max_time = (self.headers.compute_median_time(hash)).saturating_add(MAX_TIP_LEAD_S);
        (node.height >= self.stored_height).then(|| ChainTip {
            height: node.height,
            hash,
            time_s: node.header.time.min(max_time).into(),
            is_initial_download: false,
            network: self.network.to_core_arg().into(),
            signet_challenge: None,
            prune_height: self.checkpoint.height + 1,
        })
    }

    /// Returns the active chain's block at `height`.
    pub fn get_block_hash(&self, height: u32) -> Option<BlockHash> {
        let index = height.checked_sub(self.checkpoint.height)?;
        self.active_hashes.get(index as usize).copied()
    }

    /// Returns the ancestor of the best header at `height`.
    pub fn find_best_header(&self, height: u32) -> Option<BlockId> {
        let mut ancestors = self.headers.iter_ancestors(self.headers.get_best_hash());
        let (hash, _) = ancestors.find(|(_, node)| node.height == height)?;
        Some(BlockId::new(height, hash))
    }

    pub fn get_cached_block(&self, hash: BlockHash) -> Option<Arc<[u8]>> {
        let (_, bytes) = self.cache.iter().find(|(cached, _)| *cached == hash)?;
        Some(bytes.clone())
    }

    /// Adds `headers` up to the first invalid one.
    pub fn insert_headers(
        &mut self,
        source: PublicIdentity,
        headers: &[Consensus<Header>],
        now_s: u64,
    ) -> Result<(), HeaderError> {
        for header in headers {
            let hash = self.headers.insert_header(header.0, now_s)?;
            self.source_tips.insert(source, hash);
            if self.stored_hashes.remove(&hash) {
                self.mark_complete(hash);
            }
        }
        Ok(())
    }

    /// Returns the height of the block `hash` if it is not cached, and its parent is complete.
    pub fn find_insertion_height(&self, hash: BlockHash) -> Option<u32> {
        let node = self.headers.get_node(&hash)?;
        (self.complete_blocks.contains(&node.header.prev_blockhash)
            && self.get_cached_block(hash).is_none())
        .then_some(node.height)
    }

    /// Adds the verified body of the block `hash`, whose parent is complete.
    pub fn insert_block(&mut self, hash: BlockHash, bytes: &[u8], fee_sat: u64) {
        self.fees_sat.insert(hash, fee_sat);
        self.cache.push_back((hash, bytes.into()));
        while self.cache.len() > MAX_CACHED_BLOCK_COUNT
            || (self.cache.iter().map(|(_, bytes)| bytes.len())).sum::<usize>() > MAX_CACHED_BYTES
        {
            self.cache.pop_front();
        }
        self.mark_complete(hash);
    }

    /// Marks the header `hash` and its ancestors as complete, and activates it if it has the most work.
    pub fn mark_complete(&mut self, hash: BlockHash) {
        for (ancestor, _) in self.headers.iter_ancestors(hash) {
            if !self.complete_blocks.insert(ancestor) {
                break;
            }
        }
        if !self.exceeds_active_work(hash) {
            return;
        }
        let branch = (self.headers.iter_ancestors(hash))
            .take_while(|(hash, node)| self.get_block_hash(node.height) != Some(*hash));
        let branch = Vec::from_iter(branch.map(|(hash, node)| (hash, node.height)));
        for (hash, height) in branch.into_iter().rev() {
            (self.active_hashes).truncate((height - self.checkpoint.height) as usize);
            self.active_hashes.push(hash);
        }
    }

    /// Notes that `source` has named `tip` at the time `now`, and returns what it should deliver next.
    pub fn build_demand(
        &mut self,
        source: PublicIdentity,
        tip: BlockHash,
        now: Duration,
    ) -> BlockDemand {
        let (mut locator, mut new_blocks) = (Vec::new(), Vec::new());
        if self.headers.get_node(&tip).is_none() {
            locator = self.build_locator(&source);
        } else if self.exceeds_active_work(tip) {
            self.source_tips.insert(source, tip);
            let ancestors = self.headers.iter_ancestors(tip).map(|(hash, _)| hash);
            new_blocks.extend(ancestors.take_while(|hash| !self.complete_blocks.contains(hash)));
        } else {
            self.source_tips.insert(source, tip);
            self.matched_at = Some(now);
        }
        // Neither a long replay nor a long catch-up starves the other.
        let next_block = new_blocks.pop();
        let candidates = (next_block.into_iter())
            .chain(self.awaited_blocks.iter().copied())
            .chain(new_blocks.into_iter().rev())
            .chain((self.iter_fee_blocks()).filter(|hash| !self.fees_sat.contains_key(hash)))
            .chain(self.iter_read_ahead_blocks());
        let mut listed = HashSet::new();
        let blocks = candidates
            .filter(|hash| listed.insert(*hash) && self.get_cached_block(*hash).is_none());
        BlockDemand {
            locator,
            blocks: blocks.take(MAX_BLOCK_COUNT).map(Consensus).collect(),
        }
    }

    /// Returns the second highest feerate of the last six blocks, as if each were full.
    pub fn estimate_feerate(&self) -> Option<FeeRate> {
        let fees_sat = (self.iter_fee_blocks()).map(|hash| self.fees_sat.get(&hash).copied());
        let mut fees_sat: Vec<u64> = fees_sat.collect::<Option<_>>()?;
        fees_sat.sort_unstable();
        // A forged coinbase can claim any amount.
        let sat_per_kwu = (fees_sat.into_iter().nth_back(1)? / BLOCK_KWU).min(u32::MAX.into());
        Some(FeeRate::from_sat_per_kwu(sat_per_kwu).max(FeeRate::BROADCAST_MIN))
    }

    fn exceeds_active_work(&self, hash: BlockHash) -> bool {
        let get_work = |hash| Some(self.headers.get_node(hash)?.work);
        get_work(&hash) > self.active_hashes.last().and_then(get_work)
    }

    fn iter_fee_blocks(&self) -> impl Iterator<Item = BlockHash> {
        (self.active_hashes[1..].iter().rev().copied()).take(FEE_BLOCK_COUNT)
    }

    /// A replay reads consecutive blocks.
    fn iter_read_ahead_blocks(&self) -> impl Iterator<Item = BlockHash> {
        (self.awaited_blocks.iter())
            .filter(|hash| self.get_cached_block(**hash).is_none())
            .filter_map(|hash| self.headers.get_node(hash))
            .flat_map(|node| (node.height + 1..).take(MAX_BLOCK_COUNT))
            .filter_map(|height| self.get_block_hash(height))
    }

    /// Lists the headers at exponentially growing distances below the last one of `source`.
    fn build_locator(&self, source: &PublicIdentity) -> Vec<BlockId> {
        let start = self.source_tips.get(source).or(self.active_hashes.last());
        let ancestors = (start.into_iter()).flat_map(|hash| self.headers.iter_ancestors(*hash));
        let selected = (1u32..).zip(ancestors).filter(|(count, (_, node))| {
            count.is_power_of_two() || node.height == self.checkpoint.height
        });
        Vec::from_iter(selected.map(|(_, (hash, node))| BlockId::new(node.height, hash)))
    }
}
