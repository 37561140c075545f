//! Signing and broadcasting the transactions of an approved withdrawal.

use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use lnquorum_ledger::{RpcError, error_code};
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
    /// No input is left.
    #[error(
        "the inputs of the withdrawal are already spent, by itself or by another transaction; check the destination before you propose it again"
    )]
    Spent,
    /// One of its transactions can never confirm.
    #[error(
        "another transaction spends input {0} of the withdrawal; check what the destination has received, and propose the rest again"
    )]
    Conflict(OutPoint),
    /// This process is building another transaction with one of the inputs.
    #[error("another transaction has reserved an input of the withdrawal")]
    Reserved,
    /// No transaction was broadcast.
    #[error(transparent)]
    Failed(#[from] OnChainError),
    /// Some transactions are in the mempool, or the ledger may have accepted one without answering.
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

impl From<RpcError> for WithdrawalError {
    fn from(error: RpcError) -> Self {
        Self::Failed(error.into())
    }
}

/// What the ledger has of one [`WithdrawalPart`].
#[derive(Clone, Copy)]
enum PartStatus {
    Unspent,
    InMempool(Txid),
    /// Confirmed transactions spend all its inputs.
    Spent,
    /// Another transaction spends this input.
    Conflict(OutPoint),
}

impl Wallet {
    /// Signs and broadcasts the transactions that `approval` allows. One that the mempool has is
    /// replaced once the estimate is above its feerate, within the approval's fee. Returns each
    /// one's id, or `None` if confirmed transactions have spent all its inputs.
    pub async fn withdraw(&self, approval: Approval) -> Result<Vec<Option<Txid>>, WithdrawalError> {
        let Act::Withdraw(withdrawal) = &approval.proposal.act else {
            return Err(WithdrawalError::WrongAct);
        };
        let mut statuses = Vec::new();
        for part in &withdrawal.parts {
            statuses.push(self.read_part_status(withdrawal, part).await?);
        }
        let mut has_effect = false;
        let result = self
            .advance_parts(&approval, withdrawal, &mut statuses, &mut has_effect)
            .await;
        let txids = Vec::from_iter(statuses.iter().map(|status| match status {
            PartStatus::InMempool(txid) => Some(*txid),
            _ => None,
        }));
        let accepted_count = txids.iter().flatten().count();
        match result {
            Ok(()) if accepted_count == 0 => Err(WithdrawalError::Spent),
            Ok(()) => Ok(txids),
            Err(cause) if has_effect || accepted_count > 0 => Err(WithdrawalError::Incomplete {
                accepted_count,
                part_count: txids.len(),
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
                PartStatus::InMempool(txid) => Some(txid),
                PartStatus::Spent => continue,
                PartStatus::Conflict(outpoint) => return Err(WithdrawalError::Conflict(outpoint)),
            };
            let result = self.sign_part(approval, part, estimate, replaced).await?;
            signed.extend(result.map(|result| (part, status, result)));
        }
        for (part, status, (transaction, lease)) in signed {
            if let Err(error) = rpc.send_transaction(&transaction).await {
                *has_effect = !matches!(
                    error.get_code(),
                    Some(error_code::REJECTED | error_code::MISSING_INPUTS)
                );
                return Err(error.into());
            }
            *status = PartStatus::InMempool(transaction.compute_txid());
            if part.amount_sat.is_some() && transaction.output.len() > 1 {
                lease.record_broadcast(&transaction, false);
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
        if lease.inputs.len() < part.inputs.len() {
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
    async fn read_part_status(
        &self,
        withdrawal: &Withdrawal,
        part: &WithdrawalPart,
    ) -> Result<PartStatus, RpcError> {
        let rpc = self.follower.get_rpc();
        let outpoints = Vec::from_iter(part.inputs.iter().map(|input| input.outpoint));
        let spenders = rpc.get_mempool_spenders(&outpoints).await?;
        let mut spends = outpoints.iter().zip(spenders);
        if let Some((outpoint, txid)) = spends.find_map(|(outpoint, txid)| Some((outpoint, txid?)))
        {
            let transaction = rpc.get_transaction(txid).await?;
            let inputs = transaction.input.iter().map(|input| &input.previous_output);
            let is_payment = transaction.output.first().is_some_and(|output| {
                output.script_pubkey == withdrawal.script_pubkey
                    && (part.amount_sat)
                        .is_none_or(|amount_sat| amount_sat == output.value.to_sat())
            });
            return Ok(match is_payment && inputs.eq(&outpoints) {
                true => PartStatus::InMempool(txid),
                false => PartStatus::Conflict(*outpoint),
            });
        }
        let outputs = rpc.get_unspent_outputs(&outpoints).await?;
        Ok(match outputs.iter().position(Option::is_none) {
            None => PartStatus::Unspent,
            Some(_) if outputs.iter().all(Option::is_none) => PartStatus::Spent,
            Some(index) => PartStatus::Conflict(outpoints[index]),
        })
    }
}
