//! Signing and broadcasting the transactions of an approved withdrawal.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_ledger::{FeeEstimate, LedgerView, Removal, RpcError, error_code};
use lnquorum_protocol::spend::{Account, ClaimCosts, Purpose, SpendRequest};
use lnquorum_protocol::{AdminOperation, Approval, Rule, Withdrawal, WithdrawalPart};

use crate::coins::Lease;
use crate::fees::FeeTarget;
use crate::mempool::find_transaction;
use crate::tracker::{ChainSnapshot, SpendStatus, SubmitError};
use crate::wallet::{DUST_LIMIT_SAT, TARGET_BLOCKS};
use crate::{OnChainError, Wallet};

/// The condition of [`WithdrawalError::Conflict`], which is the only final failure.
const FINALITY_CONDITION: &str = "it has failed permanently only once other transactions at `confirmation_depth` spend an input of each unpaid part, so do not propose the amount again before a repetition reports that";

/// Why a withdrawal is not completely in the mempool.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WithdrawalError {
    /// The approval allows another admin operation.
    #[error("the approval is not that of a withdrawal of this release")]
    WrongAdminOperation,
    /// One of its transactions can never confirm, and the outcome of each is at `confirmation_depth`.
    #[error(
        "{input}, which has paid {paid_sat} sat; {}",
        format_conflict_remedy(*transferred_sat)
    )]
    Conflict {
        /// The input.
        input: LostInput,
        /// What its confirmed transactions have paid to the destination.
        paid_sat: u64,
        /// The unpaid amount that its confirmed transfers have moved from the fee reserve to the wallet.
        transferred_sat: u64,
    },
    /// One of its transactions has a conflict, but the outcome of it or of another is not final.
    #[error(
        "{0}; whatever any run has broadcast can still confirm, and a repetition prints what was paid once that is final"
    )]
    PendingConflict(LostInput),
    /// The ledger lacks a transaction that the devices no longer sign. An earlier call may have broadcast it.
    #[error(
        "the approval has expired and the ledger lacks a transaction of it, but one that was broadcast earlier can still confirm; use `approval propose renewal FILE`, which pays nothing twice; {FINALITY_CONDITION}"
    )]
    Expired,
    /// The mempool has a transfer from the fee reserve, whose payout needs its confirmation.
    #[error(
        "transaction {0} moves the amount from the fee reserve to the wallet; once it confirms, repeat the command to pay the recipient"
    )]
    PendingTransfer(Txid),
    /// The ledger did not say which of the transactions it has.
    #[error("the withdrawal's state is unknown; repeat the command, which pays nothing twice: {0}")]
    Unknown(RpcError),
    /// The funding with this id has reserved one of the inputs.
    #[error(
        "the unconfirmed funding {0} has reserved an input of the withdrawal; `channel close --force` releases it if the ledger refuses that funding; a repetition pays nothing twice"
    )]
    ReservedByFunding(Txid),
    /// The evicted withdrawal with this id spends one of the inputs, and the tracker restores it.
    #[error(
        "the unconfirmed withdrawal {0} has reserved an input of this one; repeat it to raise its fee, or cancel it with a withdrawal to the fee reserve's address; a repetition pays nothing twice"
    )]
    ReservedByWithdrawal(Txid),
    /// A concurrent call, which can be one for the same withdrawal, uses one of the inputs.
    #[error(
        "a concurrent transaction uses an input of the withdrawal; repeat the command, which pays nothing twice"
    )]
    Reserved,
    /// The devices or the ledger refused this call. That is not final: any other call can use the
    /// approval until it expires, and a miner can keep what the mempool has evicted.
    #[error(
        "{0}; the approval is still valid, and a transaction of any run can still confirm; repeat the command, which pays nothing twice; {FINALITY_CONDITION}"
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

/// An input of a withdrawal that its transaction cannot spend.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum LostInput {
    /// It has another spend.
    #[error("another transaction spends input {0} of the withdrawal")]
    Spent(OutPoint),
    /// A reorganization has removed its transaction, with which a block now conflicts.
    #[error(
        "after a reorganization, another transaction replaces the one that created input {0} of the withdrawal"
    )]
    Replaced(OutPoint),
}

fn format_conflict_remedy(transferred_sat: u64) -> String {
    match transferred_sat {
        0 => "propose the rest again".into(),
        _ => format!(
            "{transferred_sat} sat of the rest have moved from the fee reserve to the wallet, so propose those WITHOUT --fee-reserve, and only any remainder with it"
        ),
    }
}

impl WithdrawalError {
    /// Returns the policy rule that refused a transaction, if one did.
    pub fn find_rule(&self) -> Option<Rule> {
        match self {
            Self::Failed(error) => error.find_rule(),
            Self::Incomplete { cause, .. } => cause.find_rule(),
            _ => None,
        }
    }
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
    /// The ledger has its transfer to the wallet.
    Transferred {
        txid: Txid,
        fee_sat: u64,
        is_confirmed: bool,
    },
    Confirmed {
        txid: Txid,
        paid_sat: u64,
        depth: u32,
    },
    /// `depth` is that of the other transaction, and 0 in the mempool.
    Conflict {
        input: LostInput,
        depth: u32,
    },
}

impl Wallet {
    /// Signs and broadcasts the transactions that `approval` allows. One that the mempool has is
    /// replaced once the estimate is above its feerate, within the approval's fee. If the approval has
    /// expired at the Unix time `now_s`, this signs nothing. The tracker takes over what the mempool has.
    pub async fn withdraw(
        &self,
        approval: Approval,
        now_s: u64,
    ) -> Result<WithdrawalReceipt, WithdrawalError> {
        let AdminOperation::Withdraw(withdrawal) = &approval.proposal.admin_operation else {
            return Err(WithdrawalError::WrongAdminOperation);
        };
        let (withdrawal, mut transfer_fees_sat) = (&mut withdrawal.clone(), BTreeMap::new());
        let mut statuses = (self
            .follow_transfers(withdrawal, &mut transfer_fees_sat)
            .await)
            .map_err(WithdrawalError::Unknown)?;
        if statuses.is_empty() {
            return Err(WithdrawalError::WrongAdminOperation);
        }
        let confirmation_depth = self.backend.get_limits().confirmation_depth;
        let transferred_sat = ((0..).zip(withdrawal.parts.iter().zip(&statuses)))
            .filter(|(part_index, (_, status))| {
                transfer_fees_sat.contains_key(part_index)
                    && matches!(status, PartStatus::Conflict { .. })
            })
            .filter_map(|(_, (part, _))| part.amount_sat)
            .fold(0, u64::saturating_add);
        // Once the ledger has a part, the others are broadcast despite a conflict, which makes them final.
        if transfer_fees_sat.is_empty()
            && !(statuses.iter()).any(|status| {
                matches!(
                    status,
                    PartStatus::InMempool(_)
                        | PartStatus::Transferred { .. }
                        | PartStatus::Confirmed { .. }
                )
            })
        {
            check_conflicts(&statuses, transferred_sat, confirmation_depth)?;
        }
        let (mut has_effect, found_statuses) = (false, statuses.clone());
        let result = if now_s < approval.proposal.expires_at_s {
            (self.advance_parts(
                &approval,
                withdrawal,
                &transfer_fees_sat,
                &mut statuses,
                &mut has_effect,
            ))
            .await
        } else if statuses.contains(&PartStatus::Unspent) {
            return Err(WithdrawalError::Expired);
        } else {
            Ok(())
        };
        // An earlier call may have ended between its broadcast and its writes.
        let unchanged = (withdrawal
            .parts
            .iter()
            .zip(statuses.iter().zip(found_statuses)))
        .filter(|(_, (status, found))| *status == found)
        .map(|(part, (_, found))| (part.account, found));
        let result = result.and(self.store_mempool_parts(unchanged.collect()).await);
        check_conflicts(&statuses, transferred_sat, confirmation_depth)?;
        let txids = Vec::from_iter(statuses.iter().filter_map(|status| match status {
            PartStatus::InMempool(txid) | PartStatus::Confirmed { txid, .. } => Some(*txid),
            _ => None,
        }));
        let transfer_txid = statuses.iter().find_map(|status| match status {
            PartStatus::Transferred { txid, .. } => Some(*txid),
            _ => None,
        });
        if let (Ok(()), Some(txid)) = (&result, transfer_txid) {
            return Err(WithdrawalError::PendingTransfer(txid));
        }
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
        transfer_fees_sat: &BTreeMap<u32, u64>,
        statuses: &mut [PartStatus],
        has_effect: &mut bool,
    ) -> Result<(), WithdrawalError> {
        let rpc = self.chain_tracker.get_rpc();
        let estimate = rpc.get_fee_estimate(TARGET_BLOCKS).await?;
        self.load_withdrawals().await?;
        let mut signed = Vec::new();
        for (part_index, (part, status)) in (0..).zip(withdrawal.parts.iter().zip(statuses)) {
            let replaced = match *status {
                PartStatus::Unspent => None,
                // A replacement would evict our own spend of the change.
                PartStatus::InMempool(txid) | PartStatus::Transferred { txid, .. }
                    if rpc.get_mempool_spenders(&[OutPoint::new(txid, 1)]).await? == [None] =>
                {
                    Some(txid)
                }
                _ => continue,
            };
            let approval = Box::new(approval.clone());
            let purpose = match transfer_fees_sat.get(&part_index) {
                Some(&transfer_fee_sat) => Purpose::WithdrawalPayout {
                    approval,
                    part_index,
                    transfer_fee_sat,
                },
                None => Purpose::Withdrawal(approval),
            };
            let transfer = withdrawal.find_transfer(part, self.backend.get_cluster());
            let result = self
                .sign_part(
                    purpose,
                    transfer.as_ref().unwrap_or(part),
                    estimate,
                    replaced,
                )
                .await?;
            // The lease of `result` now keeps a concurrent withdrawal from these inputs.
            if replaced.is_none() {
                self.check_unreserved(withdrawal, part)?;
            }
            signed.extend(result.map(|result| (part, status, replaced, result)));
        }
        for (part, status, replaced, (transaction, mut lease)) in signed {
            let spend = self.build_withdrawal_spend(part.account, transaction.clone());
            match self.tracker.submit_spend(spend, replaced).await {
                Ok(_) => {}
                Err(SubmitError::Conflict(_)) => return Err(WithdrawalError::Reserved),
                Err(SubmitError::UnreadMempool(error)) => return Err(error.into()),
                Err(SubmitError::Ledger(error)) => {
                    // Inputs are also missing once another version of this transaction has confirmed.
                    *has_effect = error.get_code() != Some(error_code::REJECTED);
                    return Err(error.into());
                }
            }
            *status = (self.find_transfer_status(withdrawal, part, &transaction, 0))
                .unwrap_or(PartStatus::InMempool(transaction.compute_txid()));
            match transaction.output.len() {
                1 => lease.record_spend(),
                _ => lease.record_broadcast(&transaction),
            }
            self.store_withdrawal(part.account, &transaction).await?;
        }
        Ok(())
    }

    async fn store_mempool_parts(
        &self,
        parts: Vec<(Account, PartStatus)>,
    ) -> Result<(), WithdrawalError> {
        for (account, status) in parts {
            if let PartStatus::InMempool(txid)
            | PartStatus::Transferred {
                txid,
                is_confirmed: false,
                ..
            } = status
                && let Some(transaction) =
                    find_transaction(self.chain_tracker.get_rpc(), txid).await
            {
                self.store_withdrawal(account, &transaction).await?;
            }
        }
        Ok(())
    }

    /// Refuses to cancel an evicted withdrawal, unless `withdrawal` pays the fee reserve for that purpose.
    fn check_unreserved(
        &self,
        withdrawal: &Withdrawal,
        part: &WithdrawalPart,
    ) -> Result<(), WithdrawalError> {
        let reserved = self.list_withdrawal_inputs(Some(withdrawal.lock_time));
        let reserve_script = &self.get_coins(Account::FeeReserve).script;
        match (part.inputs.iter()).find_map(|input| reserved.get(&input.outpoint)) {
            Some(&txid) if withdrawal.script_pubkey != *reserve_script => {
                Err(WithdrawalError::ReservedByWithdrawal(txid))
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` if the mempool's transaction `replaced` pays enough, or all that is allowed.
    async fn sign_part(
        &self,
        purpose: Purpose,
        part: &WithdrawalPart,
        estimate: FeeEstimate,
        replaced: Option<Txid>,
    ) -> Result<Option<(Transaction, Lease)>, WithdrawalError> {
        let original = match replaced {
            Some(txid) => Some(self.chain_tracker.get_rpc().get_mempool_entry(txid).await?),
            None => None,
        };
        let terms = ClaimCosts {
            weight: part.compute_weight(),
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: part.max_fee_sat,
        };
        let feerate = match replaced {
            Some(_) => estimate.get_lower_bound(),
            None => estimate.get_feerate(),
        };
        let target = FeeTarget::new(feerate, original.as_ref(), None);
        let Some(fee_sat) = target.and_then(|target| target.compute_claim_fee_sat(&terms, 0))
        else {
            return Ok(None);
        };
        let lease = (self.get_coins(part.account)).lease_inputs(part.inputs.iter().copied());
        // A funding cannot use the inputs that `replaced` spends, so it does not block a fee bump.
        let funding_inputs = self.list_funding_inputs();
        for input in (part.inputs.iter()).filter(|input| !lease.inputs.contains(input)) {
            match funding_inputs.get(&input.outpoint) {
                Some(_) if replaced.is_some() => {}
                Some(&txid) => return Err(WithdrawalError::ReservedByFunding(txid)),
                None => return Err(WithdrawalError::Reserved),
            }
        }
        // A payout's change is what it leaves of its fee limit, which must not be dust.
        let has_dust = matches!(purpose, Purpose::WithdrawalPayout { .. })
            && part.max_fee_sat - fee_sat < DUST_LIMIT_SAT;
        let fee_sat = if has_dust { part.max_fee_sat } else { fee_sat };
        let request = SpendRequest {
            purpose,
            wallet_inputs: part.inputs.clone(),
            fee_sat,
            account: part.account,
        };
        Ok(Some((self.backend.sign_spend(request).await?, lease)))
    }

    /// Replaces each part of `withdrawal` whose transfer is confirmed with its payout, and adds that
    /// transfer's fee to `transfer_fees_sat` by the part's index. Returns the statuses of the new parts.
    async fn follow_transfers(
        &self,
        withdrawal: &mut Withdrawal,
        transfer_fees_sat: &mut BTreeMap<u32, u64>,
    ) -> Result<Vec<PartStatus>, RpcError> {
        loop {
            let (statuses, payout_count) = (
                self.read_part_statuses(withdrawal).await?,
                transfer_fees_sat.len(),
            );
            for (part_index, (part, status)) in
                (0..).zip(withdrawal.parts.iter_mut().zip(&statuses))
            {
                if let PartStatus::Transferred {
                    txid,
                    fee_sat,
                    is_confirmed: true,
                } = *status
                    && let Some(payout) = part.build_payout(txid)
                {
                    *part = payout;
                    transfer_fees_sat.insert(part_index, fee_sat);
                }
            }
            if transfer_fees_sat.len() == payout_count {
                return Ok(statuses);
            }
        }
    }

    /// Returns `None` unless `transaction`, with `depth` confirmations, is the transfer of `part`.
    fn find_transfer_status(
        &self,
        withdrawal: &Withdrawal,
        part: &WithdrawalPart,
        transaction: &Transaction,
        depth: u32,
    ) -> Option<PartStatus> {
        let transfer = withdrawal.find_transfer(part, self.backend.get_cluster())?;
        let to_wallet = Withdrawal {
            script_pubkey: self.get_script().into(),
            parts: Vec::new(),
            ..*withdrawal
        };
        get_paid_sat(&to_wallet, &transfer, transaction)?;
        let values_sat = transaction
            .output
            .iter()
            .map(|output| output.value.to_sat());
        Some(PartStatus::Transferred {
            txid: transaction.compute_txid(),
            fee_sat: values_sat.fold(part.sum_inputs_sat(), u64::saturating_sub),
            is_confirmed: depth > 0,
        })
    }

    /// Returns the transactions of `inputs` that a reorganization has removed, and broadcasts those again
    /// that can still confirm. After a failure, such an input counts as unspent.
    async fn restore_removed_parents(&self, inputs: &[OutPoint]) -> BTreeMap<Txid, Removal> {
        let unknown = inputs.iter().filter(|outpoint| {
            !self.chain_tracker.get_unspent_output(outpoint).is_found()
                && !self
                    .chain_tracker
                    .get_account_spend_depth(outpoint)
                    .is_found()
        });
        let txids = BTreeSet::from_iter(unknown.map(|outpoint| outpoint.txid));
        if txids.is_empty() {
            return BTreeMap::new();
        }
        let removals = self
            .chain_tracker
            .get_rpc()
            .restore_removed_transactions(&txids);
        removals.await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot search the stale blocks for a withdrawal's inputs");
            BTreeMap::new()
        })
    }

    /// Also passes the parts that the mempool has to the tracker, which may be of a new process.
    async fn read_part_statuses(
        &self,
        withdrawal: &Withdrawal,
    ) -> Result<Vec<PartStatus>, RpcError> {
        let input_lists = Vec::from_iter(
            withdrawal
                .parts
                .iter()
                .map(|part| Vec::from_iter(part.inputs.iter().map(|input| input.outpoint))),
        );
        let removals = self.restore_removed_parents(&input_lists.concat()).await;
        let is_orphaned = |outpoint: &OutPoint| removals.contains_key(&outpoint.txid);
        let snapshot =
            ChainSnapshot::search_spends(self.chain_tracker.get_rpc(), &input_lists, is_orphaned)
                .await?;
        let mut statuses = Vec::new();
        for (part, outpoints) in withdrawal.parts.iter().zip(&input_lists) {
            let find_status = |txid, depth| {
                let transaction = snapshot.transactions.get(&txid)?;
                (self.find_transfer_status(withdrawal, part, transaction, depth)).or_else(|| {
                    let paid_sat = get_paid_sat(withdrawal, part, transaction)?;
                    Some(match depth {
                        0 => PartStatus::InMempool(txid),
                        _ => PartStatus::Confirmed {
                            txid,
                            paid_sat,
                            depth,
                        },
                    })
                })
            };
            let status = snapshot.compute_status(outpoints, |txid| find_status(txid, 0).is_some());
            if let SpendStatus::Accepted { txid, depth: 0 } = status {
                let transaction = Transaction::clone(&snapshot.transactions[&txid]);
                let spend = self.build_withdrawal_spend(part.account, transaction);
                self.tracker.adopt_spend(spend).await;
            }
            let replacement = (outpoints.iter())
                .filter_map(|outpoint| match removals.get(&outpoint.txid)? {
                    Removal::Replaced(depth) => Some((*depth, *outpoint)),
                    Removal::Unconfirmed => None,
                })
                .max();
            statuses.extend(match status {
                SpendStatus::Unknown(error) => return Err(error),
                _ if let Some((depth, outpoint)) = replacement => {
                    let input = LostInput::Replaced(outpoint);
                    Some(PartStatus::Conflict { input, depth })
                }
                SpendStatus::Absent | SpendStatus::NotInMempool => Some(PartStatus::Unspent),
                SpendStatus::Accepted { txid, depth } => find_status(txid, depth),
                SpendStatus::Conflict { outpoint, depth }
                | SpendStatus::InputSpent { outpoint, depth } => {
                    let input = LostInput::Spent(outpoint);
                    Some(PartStatus::Conflict { input, depth })
                }
            });
        }
        Ok(statuses)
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
    transferred_sat: u64,
    confirmation_depth: u32,
) -> Result<(), WithdrawalError> {
    let (mut conflict, mut is_pending, mut total_sat) = (None, false, 0);
    for status in statuses {
        let depth = match *status {
            PartStatus::Unspent | PartStatus::InMempool(_) | PartStatus::Transferred { .. } => 0,
            PartStatus::Confirmed {
                paid_sat, depth, ..
            } => {
                total_sat = paid_sat.saturating_add(total_sat);
                depth
            }
            PartStatus::Conflict { input, depth } => {
                conflict = Some(input);
                depth
            }
        };
        is_pending |= depth < confirmation_depth;
    }
    match conflict {
        None => Ok(()),
        Some(input) if is_pending => Err(WithdrawalError::PendingConflict(input)),
        Some(input) => Err(WithdrawalError::Conflict {
            input,
            paid_sat: total_sat,
            transferred_sat,
        }),
    }
}
