//! The fate of transactions that a reorganization has removed. bitcoind keeps their blocks.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{BlockHash, OutPoint, Transaction, Txid};
use serde::Deserialize;
use serde_json::json;

use crate::{RpcClient, RpcError};

/// The stale blocks that one search reads, the highest first.
const MAX_BLOCK_COUNT: usize = 64;

/// Why the best chain lacks a transaction of a stale block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Removal {
    /// No block conflicts with it, so it can confirm again.
    Unconfirmed,
    /// A block with this many confirmations spends an input of it, or of one of its removed ancestors.
    Replaced(u32),
}

#[derive(Deserialize)]
struct BranchTip {
    height: u32,
    hash: BlockHash,
    branchlen: usize,
    status: String,
}

impl RpcClient {
    /// Returns those of `txids` that a stale block has and the best chain lacks. It broadcasts each
    /// unconfirmed one again, with its removed ancestors, unless the mempool spends one of its inputs.
    pub async fn restore_removed_transactions(
        &self,
        txids: &BTreeSet<Txid>,
    ) -> Result<BTreeMap<Txid, Removal>, RpcError> {
        let mut removals = BTreeMap::new();
        for transaction in sort_ancestors(txids, self.read_stale_transactions().await?) {
            let txid = transaction.compute_txid();
            let inputs =
                Vec::from_iter(transaction.input.iter().map(|input| input.previous_output));
            let Some(removal) = self.find_removal(txid, &inputs, &removals).await? else {
                continue;
            };
            removals.insert(txid, removal);
            if removal == Removal::Unconfirmed
                && (self.get_mempool_spenders(&inputs).await?.iter()).all(Option::is_none)
                && let Err(error) = self.send_transaction(&transaction).await
            {
                tracing::warn!(%txid, %error, "cannot restore a transaction of a stale block");
            }
        }
        removals.retain(|txid, _| txids.contains(txid));
        Ok(removals)
    }

    /// Returns `None` if the best chain has `txid`. `removals` has each of its removed parents.
    async fn find_removal(
        &self,
        txid: Txid,
        inputs: &[OutPoint],
        removals: &BTreeMap<Txid, Removal>,
    ) -> Result<Option<Removal>, RpcError> {
        let (orphaned, confirmed): (Vec<_>, Vec<_>) =
            (inputs.iter()).partition(|input| removals.contains_key(&input.txid));
        let spends = self.find_confirmed_spends(&confirmed).await?;
        if (spends.values()).any(|spend| spend.transaction.compute_txid() == txid) {
            return Ok(None);
        }
        let causes = (spends.values().map(|spend| Removal::Replaced(spend.depth))).chain(
            orphaned
                .iter()
                .map(|input: &OutPoint| removals[&input.txid]),
        );
        Ok(Some(causes.fold(Removal::Unconfirmed, Removal::max)))
    }

    /// Returns the transactions of the branches that were once the best chain (`getchaintips`), without
    /// coinbases and those of pruned blocks.
    async fn read_stale_transactions(&self) -> Result<BTreeMap<Txid, Transaction>, RpcError> {
        let mut tips: Vec<BranchTip> = self.call("getchaintips", json!([])).await?;
        // `invalidateblock` makes a branch invalid.
        tips.retain(|tip| matches!(tip.status.as_str(), "valid-fork" | "invalid"));
        tips.sort_by_key(|tip| std::cmp::Reverse(tip.height));
        let (mut transactions, mut read_hashes) = (BTreeMap::new(), BTreeSet::new());
        for tip in tips {
            let mut hash = tip.hash;
            for _ in 0..tip.branchlen {
                if read_hashes.len() == MAX_BLOCK_COUNT || !read_hashes.insert(hash) {
                    break;
                }
                let block = match self.get_block(hash).await {
                    Err(error) if error.get_code().is_some() => break,
                    result => result?,
                };
                hash = block.header.prev_blockhash;
                let spends = block.txdata.into_iter().skip(1);
                transactions.extend(spends.map(|spend| (spend.compute_txid(), spend)));
            }
        }
        Ok(transactions)
    }
}

/// Returns those of `transactions` that are among `txids` or their ancestors, parents first.
fn sort_ancestors(
    txids: &BTreeSet<Txid>,
    mut transactions: BTreeMap<Txid, Transaction>,
) -> Vec<Transaction> {
    let (mut sorted, mut stack) = (Vec::new(), Vec::from_iter(txids.iter().copied()));
    while let Some(&txid) = stack.last() {
        let inputs = transactions
            .get(&txid)
            .into_iter()
            .flat_map(|found| &found.input);
        let mut parents = inputs.map(|input| input.previous_output.txid);
        match parents.find(|parent| transactions.contains_key(parent)) {
            Some(parent) => stack.push(parent),
            None => sorted.extend(stack.pop().and_then(|txid| transactions.remove(&txid))),
        }
    }
    sorted
}
