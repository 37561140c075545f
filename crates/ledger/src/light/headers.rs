//! The verified headers that descend from a checkpoint.

use std::collections::HashMap;

use bitcoin::{
    BlockHash, CompactTarget, Network, Work, block::Header, constants::DIFFCHANGE_INTERVAL,
};
use lnquorum_protocol::Checkpoint;

/// BIP 113.
const MEDIAN_BLOCK_COUNT: usize = 11;
/// Bitcoin Core's `MAX_FUTURE_BLOCK_TIME`.
const MAX_FUTURE_TIME_S: u64 = 7200;

/// Why a header is not in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    /// `prev_blockhash` is not in the tree.
    #[error("the header's parent is unknown")]
    UnknownParent,
    /// `bits` is not what the difficulty adjustment gives.
    #[error("expected target bits {expected:#x}, got {actual:#x}")]
    WrongTarget {
        /// The required bits.
        expected: u32,
        /// The header's bits.
        actual: u32,
    },
    /// The hash exceeds the target.
    #[error("the header's hash exceeds its target")]
    InsufficientWork,
    /// `time` is not after the median time past.
    #[error("the header's time is not after the median time past")]
    EarlyTime,
    /// `time` is too far ahead. The header can become valid.
    #[error("the header's time is over two hours ahead of this host's clock")]
    FutureTime,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    pub header: Header,
    pub height: u32,
    /// The work since the checkpoint.
    pub work: Work,
    /// The time of the first block of this block's difficulty period.
    period_start_time: u32,
}

/// The verified headers that descend from a checkpoint, with all forks.
#[derive(Debug)]
pub struct HeaderTree {
    network: Network,
    nodes: HashMap<BlockHash, Node>,
    best_hash: BlockHash,
}

impl HeaderTree {
    /// Creates a tree that has only `checkpoint`. `network` is mainnet or regtest.
    pub fn new(checkpoint: &Checkpoint, network: Network) -> Self {
        let header = checkpoint.header.0;
        let root = Node {
            header,
            height: checkpoint.height,
            work: header.work(),
            period_start_time: header.time,
        };
        Self {
            network,
            nodes: HashMap::from([(header.block_hash(), root)]),
            best_hash: header.block_hash(),
        }
    }

    /// Verifies `header` at the Unix time `now_s`, adds it and returns its hash.
    pub fn insert_header(&mut self, header: Header, now_s: u64) -> Result<BlockHash, HeaderError> {
        let hash = header.block_hash();
        if self.nodes.contains_key(&hash) {
            return Ok(hash);
        }
        let parent = *(self.nodes.get(&header.prev_blockhash)).ok_or(HeaderError::UnknownParent)?;
        let expected = self.compute_next_bits(&parent);
        if header.bits != expected {
            return Err(HeaderError::WrongTarget {
                expected: expected.to_consensus(),
                actual: header.bits.to_consensus(),
            });
        }
        if !header.target().is_met_by(hash) {
            return Err(HeaderError::InsufficientWork);
        }
        // The median of fewer blocks can exceed the true one, which would refuse a valid header.
        let times = self.list_sorted_times(header.prev_blockhash);
        if times.len() == MEDIAN_BLOCK_COUNT && header.time <= times[MEDIAN_BLOCK_COUNT / 2] {
            return Err(HeaderError::EarlyTime);
        }
        if u64::from(header.time) > now_s.saturating_add(MAX_FUTURE_TIME_S) {
            return Err(HeaderError::FutureTime);
        }
        let height = parent.height + 1;
        let node = Node {
            header,
            height,
            work: parent.work + header.work(),
            period_start_time: match height % DIFFCHANGE_INTERVAL {
                0 => header.time,
                _ => parent.period_start_time,
            },
        };
        if node.work > self.get_best_node().work {
            self.best_hash = hash;
        }
        self.nodes.insert(hash, node);
        Ok(hash)
    }

    /// Returns the height of the header with the most work.
    pub fn get_best_height(&self) -> u32 {
        self.get_best_node().height
    }

    pub(super) fn get_best_hash(&self) -> BlockHash {
        self.best_hash
    }

    pub(super) fn get_node(&self, hash: &BlockHash) -> Option<&Node> {
        self.nodes.get(hash)
    }

    /// Iterates from the header `hash` down to the checkpoint.
    pub(super) fn iter_ancestors(
        &self,
        hash: BlockHash,
    ) -> impl Iterator<Item = (BlockHash, &Node)> {
        let find_entry = |hash: BlockHash| Some((hash, self.nodes.get(&hash)?));
        std::iter::successors(find_entry(hash), move |(_, node)| {
            find_entry(node.header.prev_blockhash)
        })
    }

    /// Returns the median time past of the block after `hash`, or 0 if `hash` is unknown.
    pub(super) fn compute_median_time(&self, hash: BlockHash) -> u32 {
        let times = self.list_sorted_times(hash);
        (times.get(times.len().saturating_sub(1) / 2)).map_or(0, |time| *time)
    }

    fn get_best_node(&self) -> &Node {
        &self.nodes[&self.best_hash]
    }

    fn list_sorted_times(&self, hash: BlockHash) -> Vec<u32> {
        let ancestors = self.iter_ancestors(hash).take(MEDIAN_BLOCK_COUNT);
        let mut times = Vec::from_iter(ancestors.map(|(_, node)| node.header.time));
        times.sort_unstable();
        times
    }

    fn compute_next_bits(&self, parent: &Node) -> CompactTarget {
        if !(parent.height + 1).is_multiple_of(DIFFCHANGE_INTERVAL) {
            return parent.header.bits;
        }
        let timespan_s = parent.header.time.saturating_sub(parent.period_start_time);
        CompactTarget::from_next_work_required(parent.header.bits, timespan_s.into(), self.network)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first mainnet adjustment, the limit of the target, and both limits of one adjustment.
    #[test]
    fn retarget_gives_the_bits_of_mainnet() {
        let checkpoint = Checkpoint::from_genesis_block(Network::Bitcoin);
        let tree = HeaderTree::new(&checkpoint, Network::Bitcoin);
        for (height, period_start_time, time, bits, expected_bits) in [
            (32_255, 1261130161, 1262152739, 0x1d00ffff, 0x1d00d86a),
            (2_015, 1231006505, 1233061996, 0x1d00ffff, 0x1d00ffff),
            (68_543, 1279008237, 1279297671, 0x1c05a3f4, 0x1c0168fd),
            (46_367, 1263163443, 1269211443, 0x1c387f6f, 0x1d00e1fd),
            (68_544, 1279008237, 1279297671, 0x1c05a3f4, 0x1c05a3f4),
        ] {
            let root = *tree.get_best_node();
            let bits = CompactTarget::from_consensus(bits);
            let parent = Node {
                header: Header {
                    time,
                    bits,
                    ..root.header
                },
                height,
                period_start_time,
                ..root
            };
            assert_eq!(
                tree.compute_next_bits(&parent).to_consensus(),
                expected_bits
            );
        }
    }
}
