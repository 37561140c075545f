//! Signing and broadcasting the transactions of an approved withdrawal.

use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use lnquorum_ledger::{ConfirmedSpend, RpcError, error_code};
use lnquorum_protocol::spend::{ClaimCosts, Purpose, SpendRequest};
use lnquorum_protocol::{Act, Approval, Withdrawal, WithdrawalPart};

use crate::coins::Lease;
use crate::fees::FeeTarget;
use crate::wallet::TARGET_BLOCKS;
use crate::{OnChainError, Wallet};

/// Why a withdrawal is not completely in the mempool.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WithdrawalError {
    /// The approval allows another act.
    #[error("the approval is not that of a withdrawal of this release")]
    WrongAct,
    /// One of its transactions can never confirm, and the outcome of each is at `confirmation_depth`.
    #[error(
        "another transaction spends input {outpoint} of the withdrawal, which has paid {paid_sat} sat; propose the rest again"
    )]
    Conflict {
        /// The input.
        outpoint: OutPoint,
        /// What its confirmed transactions have paid to the destination.
        paid_sat: u64,
    },
    /// One of its transactions has a conflict, but the outcome of it or of another is not final.
    #[error(
        "another transaction spends input {0} of the withdrawal; whatever any run has broadcast can still confirm, and a repetition prints what was paid once that is final"
    )]
    PendingConflict(OutPoint),
    /// The ledger lacks a transaction that the devices no longer sign. An earlier call may have broadcast it.
    #[error(
        "the approval has expired and the ledger lacks a transaction of it, but one that was broadcast earlier can still confirm; use `approval propose renewal FILE`, which pays nothing twice"
    )]
    Expired,
    /// The ledger did not say which of the transactions it has.
    #[error("the withdrawal's state is unknown; repeat the command, which pays nothing twice: {0}")]
    Unknown(RpcError),
    /// A funding or a concurrent call, which can be one for the same withdrawal, uses one of the inputs.
    #[error(
        "a funding or a concurrent transaction uses an input of the withdrawal; repeat the command, which pays nothing twice"
    )]
    Reserved,
    /// This call broadcast no transaction. An earlier one may have, and a miner can keep what the
    /// mempool has evicted.
    #[error(
        "{0}; a transaction that an earlier run broadcast can still confirm, so repeat the command or use `approval propose renewal FILE`, which pay nothing twice"
    )]
    Failed(OnChainError),
    /// The ledger has some transactions, or may have accepted one without answering.
    #[error(
        "the ledger has at least {accepted_count} of the withdrawal's {part_count} transactions; repeat the command, which pays nothing twice: {cause}"
    )]
    Incomplete {
        /// The transactions that the ledger is known to have.
        accepted_count: usize,
        /// All transactions.
        part_count: usize,
        /// Why the next one failed.
        cause: Box<Self>,
    },
}

impl From<OnChainError> for WithdrawalError {
    fn from(error: OnChainError) -> Self {
        Self::Failed(error)
    }
}

impl From<RpcError> for WithdrawalError {
    fn from(error: RpcError) -> Self {
        Self::Failed(error.into())
    }
}

/// A withdrawal of which the ledger has every transaction.
#[derive(Clone, Debug)]
pub struct WithdrawalReceipt {
    /// One id for each part of the approval.
    pub txids: Vec<Txid>,
    /// Whether blocks have all of them.
    pub is_confirmed: bool,
}

/// What the ledger has of one [`WithdrawalPart`].
#[derive(Clone, Copy, PartialEq)]
enum PartStatus {
    Unspent,
    InMempool(Txid),
    Confirmed {
        txid: Txid,
        paid_sat: u64,
        depth: u32,
    },
    /// Another transaction spends the input `outpoint`; `depth` is 0 in the mempool.
    Conflict {
        outpoint: OutPoint,
        depth: u32,
    },
}

impl Wallet {
    /// Signs and broadcasts the transactions that `approval` allows. One that the mempool has is
    /// replaced once the estimate is above its feerate, within the approval's fee. If the approval has
    /// expired at the Unix time `now_s`, this only reads the ledger.
    pub async fn withdraw(
        &self,
        approval: Approval,
        now_s: u64,
    ) -> Result<WithdrawalReceipt, WithdrawalError> {
        let Act::Withdraw(withdrawal) = &approval.proposal.act else {
            return Err(WithdrawalError::WrongAct);
        };
        let mut statuses =
            (self.read_part_statuses(withdrawal).await).map_err(WithdrawalError::Unknown)?;
        if statuses.is_empty() {
            return Err(WithdrawalError::WrongAct);
        }
        let confirmation_depth = self.backend.get_limits().confirmation_depth;
        // Once the ledger has a part, the others are broadcast despite a conflict, which makes them final.
        if !(statuses.iter()).any(|status| {
            matches!(
                status,
                PartStatus::InMempool(_) | PartStatus::Confirmed { .. }
            )
        }) {
            check_conflicts(&statuses, confirmation_depth)?;
        }
        let mut has_effect = false;
        let result = if now_s < approval.proposal.expires_at_s {
            (self.advance_parts(&approval, withdrawal, &mut statuses, &mut has_effect)).await
        } else if statuses.contains(&PartStatus::Unspent) {
            return Err(WithdrawalError::Expired);
        } else {
            Ok(())
        };
        check_conflicts(&statuses, confirmation_depth)?;
        let txids = Vec::from_iter(statuses.iter().filter_map(|status| match status {
            PartStatus::InMempool(txid) | PartStatus::Confirmed { txid, .. } => Some(*txid),
            _ => None,
        }));
        match result {
            Ok(()) => Ok(WithdrawalReceipt {
                txids,
                is_confirmed: (statuses.iter())
                    .all(|status| matches!(status, PartStatus::Confirmed { .. })),
            }),
            Err(cause) if has_effect || !txids.is_empty() => Err(WithdrawalError::Incomplete {
                accepted_count: txids.len(),
                part_count: statuses.len(),
                cause: Box::new(cause),
            }),
            Err(cause) => Err(cause),
        }
    }

    /// Signs every transaction before the first broadcast, so that a refusal pays nothing.
    /// Sets `has_effect` if the ledger may have accepted a transaction without saying so.
    async fn advance_parts(
        &self,
        approval: &Approval,
        withdrawal: &Withdrawal,
        statuses: &mut [PartStatus],
        has_effect: &mut bool,
    ) -> Result<(), WithdrawalError> {
        let rpc = self.follower.get_rpc();
        let estimate = rpc.estimate_feerate(TARGET_BLOCKS).await?;
        let mut signed = Vec::new();
        for (part, status) in withdrawal.parts.iter().zip(statuses) {
            let replaced = match *status {
                PartStatus::Unspent => None,
                // A replacement would evict our own spend of the change.
                PartStatus::InMempool(txid)
                    if rpc.get_mempool_spenders(&[OutPoint::new(txid, 1)]).await? == [None] =>
                {
                    Some(txid)
                }
                _ => continue,
            };
            let result = self.sign_part(approval, part, estimate, replaced).await?;
            signed.extend(result.map(|result| (status, replaced, result)));
        }
        for (status, replaced, (transaction, mut lease)) in signed {
            if (self.find_mempool_conflict(&transaction, replaced).await?).is_some() {
                return Err(WithdrawalError::Reserved);
            }
            if let Err(error) = rpc.send_transaction(&transaction).await {
                // Inputs are also missing once another version of this transaction has confirmed.
                *has_effect = error.get_code() != Some(error_code::REJECTED);
                return Err(error.into());
            }
            *status = PartStatus::InMempool(transaction.compute_txid());
            match transaction.output.len() {
                1 => lease.record_spend(),
                _ => lease.record_broadcast(&transaction),
            }
        }
        Ok(())
    }

    /// Returns `None` if the mempool's transaction `replaced` pays enough, or all that is allowed.
    async fn sign_part(
        &self,
        approval: &Approval,
        part: &WithdrawalPart,
        estimate: FeeRate,
        replaced: Option<Txid>,
    ) -> Result<Option<(Transaction, Lease)>, WithdrawalError> {
        let original = match replaced {
            Some(txid) => Some(self.follower.get_rpc().get_mempool_entry(txid).await?),
            None => None,
        };
        let terms = ClaimCosts {
            weight: part.compute_weight(),
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: part.max_fee_sat,
        };
        let target = FeeTarget::new(estimate, original.as_ref(), None);
        let Some(fee_sat) = target.and_then(|target| target.compute_claim_fee_sat(&terms, 0))
        else {
            return Ok(None);
        };
        let lease = (self.get_coins(part.account)).lease_inputs(part.inputs.iter().copied());
        // A funding cannot use the inputs that `replaced` spends, so it does not block a fee bump.
        let funding_inputs = replaced
            .map(|_| self.list_funding_inputs())
            .unwrap_or_default();
        if !(part.inputs.iter()).all(|input| {
            lease.inputs.contains(input) || funding_inputs.contains_key(&input.outpoint)
        }) {
            return Err(WithdrawalError::Reserved);
        }
        let request = SpendRequest {
            purpose: Purpose::Withdrawal(Box::new(approval.clone())),
            wallet_inputs: part.inputs.clone(),
            fee_sat,
            account: part.account,
        };
        Ok(Some((self.backend.sign_spend(request).await?, lease)))
    }

    /// The mempool is asked first, so a spend that confirms between the calls is seen by one of them.
    async fn read_part_statuses(
        &self,
        withdrawal: &Withdrawal,
    ) -> Result<Vec<PartStatus>, RpcError> {
        let rpc = self.follower.get_rpc();
        let (mut mempool_spends, mut searched_outpoints) = (Vec::new(), Vec::new());
        for part in &withdrawal.parts {
            let outpoints = Vec::from_iter(part.inputs.iter().map(|input| input.outpoint));
            let spenders = rpc.get_mempool_spenders(&outpoints).await?;
            let mut spends = outpoints.iter().zip(spenders);
            match spends.find_map(|(outpoint, txid)| Some((*outpoint, txid?))) {
                Some((outpoint, txid)) => {
                    let transaction = rpc.get_transaction(txid).await?.into();
                    mempool_spends.push((
                        outpoint,
                        ConfirmedSpend {
                            transaction,
                            depth: 0,
                        },
                    ));
                }
                None => searched_outpoints.extend(outpoints),
            }
        }
        let mut spends = rpc.find_confirmed_spends(&searched_outpoints).await?;
        spends.extend(mempool_spends);
        let get_status = |part: &WithdrawalPart| {
            let spend =
                (part.inputs.iter()).find_map(|input| spends.get_key_value(&input.outpoint));
            let Some((&outpoint, spend)) = spend else {
                return PartStatus::Unspent;
            };
            let (txid, depth) = (spend.transaction.compute_txid(), spend.depth);
            match get_paid_sat(withdrawal, part, &spend.transaction) {
                None => PartStatus::Conflict { outpoint, depth },
                Some(_) if depth == 0 => PartStatus::InMempool(txid),
                Some(paid_sat) => PartStatus::Confirmed {
                    txid,
                    paid_sat,
                    depth,
                },
            }
        };
        Ok(withdrawal.parts.iter().map(get_status).collect())
    }
}

/// Returns what `transaction` pays to the destination, if it is `part` of this very `withdrawal`.
fn get_paid_sat(
    withdrawal: &Withdrawal,
    part: &WithdrawalPart,
    transaction: &Transaction,
) -> Option<u64> {
    let output = transaction.output.first()?;
    let inputs = transaction.input.iter().map(|input| input.previous_output);
    (transaction.lock_time.to_consensus_u32() == withdrawal.lock_time
        && inputs.eq(part.inputs.iter().map(|input| input.outpoint))
        && output.script_pubkey == withdrawal.script_pubkey
        && (part.amount_sat).is_none_or(|amount_sat| amount_sat == output.value.to_sat()))
    .then_some(output.value.to_sat())
}

/// An unspent part is not final either, because a miner may have a transaction that this mempool evicted.
fn check_conflicts(
    statuses: &[PartStatus],
    confirmation_depth: u32,
) -> Result<(), WithdrawalError> {
    let (mut conflict, mut is_pending, mut total_sat) = (None, false, 0);
    for status in statuses {
        let depth = match *status {
            PartStatus::Unspent | PartStatus::InMempool(_) => 0,
            PartStatus::Confirmed {
                paid_sat, depth, ..
            } => {
                total_sat = paid_sat.saturating_add(total_sat);
                depth
            }
            PartStatus::Conflict { outpoint, depth } => {
                conflict = Some(outpoint);
                depth
            }
        };
        is_pending |= depth < confirmation_depth;
    }
    match conflict {
        None => Ok(()),
        Some(outpoint) if is_pending => Err(WithdrawalError::PendingConflict(outpoint)),
        Some(outpoint) => Err(WithdrawalError::Conflict {
            outpoint,
            paid_sat: total_sat,
        }),
    }
}
