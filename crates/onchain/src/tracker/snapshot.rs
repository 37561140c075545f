//! What the ledger shows of some inputs. A failed read is never reported as an unspent input.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_ledger::{ChainTracker, ConfirmedSpend, LedgerView, RpcClient, RpcError};

/// What is known of the spend of one input.
#[derive(Clone, Debug)]
pub(super) enum InputState {
    /// The read of the mempool failed, and no block is known to spend it.
    Unknown(RpcError),
    /// The mempool does not spend it, but the view of the blocks is stale or incomplete.
    NotInMempool,
    /// Neither the mempool nor a known block spends it.
    Unspent,
    /// `depth` is 0 in the mempool. The ledger index has no `txid` for the spend of a wallet output.
    Spent { txid: Option<Txid>, depth: u32 },
}

/// The state of a transaction, of which several versions with the same inputs can exist.
#[derive(Clone, Debug)]
pub enum SpendStatus {
    /// The read of the mempool failed, and no block is known to spend an input.
    Unknown(RpcError),
    /// The mempool spends no input, but the view of the blocks is stale or incomplete.
    NotInMempool,
    /// No input has a spend.
    Absent,
    /// The ledger has one of its versions.
    Accepted {
        /// That version.
        txid: Txid,
        /// Its confirmations, 0 in the mempool.
        depth: u32,
    },
    /// Another transaction spends an input.
    Conflict {
        /// The input with the deepest spend.
        outpoint: OutPoint,
        /// The confirmations of that spend, 0 in the mempool.
        depth: u32,
    },
    /// A block spends an input, and the ledger index does not tell by which transaction.
    InputSpent {
        /// The input with the deepest spend.
        outpoint: OutPoint,
        /// The confirmations of that spend.
        depth: u32,
    },
}

/// The states of some inputs. The mempool is read first, so that a spend that confirms between the
/// reads is in one of them.
#[derive(Debug, Default)]
pub(crate) struct ChainSnapshot {
    pub(super) inputs: BTreeMap<OutPoint, InputState>,
    /// The spending transactions. Only [`Self::search_spends`] reads them.
    pub transactions: BTreeMap<Txid, Arc<Transaction>>,
}

impl ChainSnapshot {
    /// Reads the mempool and the index of `chain_tracker`, which has only recent spends of wallet outputs.
    pub async fn read_index(chain_tracker: &ChainTracker, outpoints: &[OutPoint]) -> Self {
        let spenders = chain_tracker
            .get_rpc()
            .get_mempool_spenders(outpoints)
            .await;
        let read_state = |index: usize, outpoint: &OutPoint| {
            let spender = spenders.as_ref().map(|spenders| spenders[index]);
            let (txid, depth) = if let Ok(txid @ Some(_)) = spender {
                (txid, 0)
            } else if let Some(spend) = chain_tracker.get_spend(outpoint).into_found() {
                (Some(spend.transaction.compute_txid()), spend.depth)
            } else if let Some(depth) = chain_tracker.get_account_spend_depth(outpoint).into_found()
            {
                (None, depth)
            } else {
                return match spender {
                    Err(error) => InputState::Unknown(error.clone()),
                    Ok(_) if is_indexed(chain_tracker, outpoint) => InputState::Unspent,
                    Ok(_) => InputState::NotInMempool,
                };
            };
            InputState::Spent { txid, depth }
        };
        let inputs = (outpoints.iter().enumerate())
            .map(|(index, outpoint)| (*outpoint, read_state(index, outpoint)));
        Self {
            inputs: inputs.collect(),
            transactions: BTreeMap::new(),
        }
    }

    /// Finds the spends of the inputs of some transactions, however old. It reads the blocks back to
    /// the oldest spend, except for a transaction of which the mempool spends an input. No block has
    /// an output that `is_orphaned` selects.
    pub async fn search_spends(
        rpc: &RpcClient,
        input_lists: &[Vec<OutPoint>],
        is_orphaned: impl Fn(&OutPoint) -> bool,
    ) -> Result<Self, RpcError> {
        let (mut snapshot, mut searched_outpoints) = (Self::default(), Vec::new());
        for outpoints in input_lists {
            let spenders = rpc.get_mempool_spenders(outpoints).await?;
            let mut spends = outpoints.iter().zip(spenders);
            match spends.find_map(|(outpoint, txid)| Some((*outpoint, txid?))) {
                Some((outpoint, txid)) => {
                    snapshot.insert_spend(outpoint, rpc.get_transaction(txid).await?.into(), 0);
                }
                None => searched_outpoints.extend(outpoints),
            }
        }
        let mut confirmed_outpoints = searched_outpoints.clone();
        confirmed_outpoints.retain(|outpoint| !is_orphaned(outpoint));
        let mut spends = rpc.find_confirmed_spends(&confirmed_outpoints).await?;
        for outpoint in searched_outpoints {
            match spends.remove(&outpoint) {
                Some(ConfirmedSpend { transaction, depth }) => {
                    snapshot.insert_spend(outpoint, transaction, depth);
                }
                None => drop(snapshot.inputs.insert(outpoint, InputState::Unspent)),
            }
        }
        Ok(snapshot)
    }

    fn insert_spend(&mut self, outpoint: OutPoint, transaction: Arc<Transaction>, depth: u32) {
        let txid = transaction.compute_txid();
        self.transactions.insert(txid, transaction);
        let txid = Some(txid);
        (self.inputs).insert(outpoint, InputState::Spent { txid, depth });
    }

    /// Returns the status of the transaction that spends `outpoints`, and whose versions `is_version` selects.
    pub fn compute_status(
        &self,
        outpoints: &[OutPoint],
        is_version: impl Fn(Txid) -> bool,
    ) -> SpendStatus {
        let (mut status, mut max_depth) = (SpendStatus::Absent, None);
        for &outpoint in outpoints {
            match self.inputs.get(&outpoint) {
                Some(&InputState::Spent { txid, depth }) => {
                    if let Some(txid) = txid.filter(|txid| is_version(*txid)) {
                        return SpendStatus::Accepted { txid, depth };
                    }
                    if Some(depth) > max_depth {
                        max_depth = Some(depth);
                        status = match txid {
                            Some(_) => SpendStatus::Conflict { outpoint, depth },
                            None => SpendStatus::InputSpent { outpoint, depth },
                        };
                    }
                }
                Some(InputState::Unknown(error)) if max_depth.is_none() => {
                    status = SpendStatus::Unknown(error.clone());
                }
                Some(InputState::NotInMempool) | None if matches!(status, SpendStatus::Absent) => {
                    status = SpendStatus::NotInMempool;
                }
                _ => {}
            }
        }
        status
    }

    /// Returns an input whose spend in the mempool is not one that `is_replaceable` selects.
    pub(super) fn find_mempool_conflict(
        &self,
        is_replaceable: impl Fn(Txid) -> bool,
    ) -> Result<Option<OutPoint>, RpcError> {
        for (outpoint, state) in &self.inputs {
            match state {
                InputState::Unknown(error) => return Err(error.clone()),
                InputState::Spent { txid, depth: 0 } if !txid.is_some_and(&is_replaceable) => {
                    return Ok(Some(*outpoint));
                }
                _ => {}
            }
        }
        Ok(None)
    }
}

/// Tells whether `chain_tracker` would have a recent spend of `outpoint`, a wallet output or a watched one.
fn is_indexed(chain_tracker: &ChainTracker, outpoint: &OutPoint) -> bool {
    chain_tracker.get_height().is_some()
        && chain_tracker.get_search_stage(outpoint).is_none()
        && (chain_tracker.is_history_known(outpoint) || chain_tracker.is_balance_known())
}
