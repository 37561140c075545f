//! The threshold wallet: funding transactions, withdrawals and the drain of a recovery.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::{Script, TxOut, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_chain::{Follower, LedgerView};
use lnquorum_channel::borsh_adapter;
use lnquorum_protocol::spend::{
    Account, ClaimTerms, MAX_SPEND_INPUT_COUNT, Purpose, SpendRequest, WALLET_INPUT_WEIGHT,
    WalletInput, build_funding_transaction, compute_wallet_spend_weight,
};
use lnquorum_protocol::{Act, Approval, Withdrawal};
use parking_lot::Mutex;

use crate::coins::{Coins, Lease, Unconfirmed};
use crate::fees::{FeeTarget, compute_fee_sat};
use crate::reserve::FeeReserve;
use crate::{Backend, OnChainError};

/// The smallest taproot output that the mempool accepts.
pub(super) const DUST_LIMIT_SAT: u64 = 330;
/// The confirmation target of the wallet's own transactions.
pub(super) const TARGET_BLOCKS: u32 = 6;

/// The inputs and the fee of a funding transaction that is not signed yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FundingPlan {
    /// The transaction's id. Output `i` is the `i`-th funding output.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub txid: Txid,
    /// The wallet outputs that it spends.
    pub inputs: Vec<WalletInput>,
    /// Its fee.
    pub fee_sat: u64,
}

/// The cluster's on-chain wallet. It has one script for each account, and no state outside the ledger.
pub struct Wallet {
    pub(super) backend: Arc<dyn Backend>,
    pub(super) follower: Follower,
    coins: Arc<Coins>,
    pub(super) reserve: FeeReserve,
    pub(super) funding_leases: Mutex<HashMap<Txid, Lease>>,
}

impl Wallet {
    pub(super) fn new(backend: Arc<dyn Backend>, follower: Follower) -> Self {
        let [coins, reserve_coins] = Account::ALL.map(|account| {
            Coins::new(
                follower.clone(),
                backend.get_cluster().get_script(account).clone(),
            )
        });
        Self {
            backend,
            coins,
            reserve: FeeReserve::new(reserve_coins, follower.clone()),
            follower,
            funding_leases: Mutex::default(),
        }
    }

    /// Returns the script of every deposit, change and sweep.
    pub fn get_script(&self) -> &Script {
        &self.coins.script
    }

    /// Returns the total of the confirmed outputs of `account` that no confirmed transaction spends.
    pub fn get_balance_sat(&self, account: Account) -> u64 {
        self.follower
            .get_balance_sat(&self.get_coins(account).script)
    }

    pub(super) fn get_coins(&self, account: Account) -> &Arc<Coins> {
        match account {
            Account::Wallet => &self.coins,
            Account::FeeReserve => &self.reserve.coins,
        }
    }

    /// Plans a transaction that pays `funding_outputs`, and reserves its inputs until
    /// [`Self::broadcast_funding`] succeeds or [`Self::cancel_funding`] is called.
    pub async fn plan_funding(
        &self,
        funding_outputs: Vec<TxOut>,
    ) -> Result<FundingPlan, OnChainError> {
        let limits = self.backend.get_limits();
        let output_count = funding_outputs.len();
        let amount_sat = funding_outputs.iter().fold(0u64, |total, output| {
            total.saturating_add(output.value.to_sat())
        });
        let required_sat = amount_sat.saturating_add(limits.anchor_reserve_sat.max(DUST_LIMIT_SAT));
        let max_fee_sat = limits
            .max_funding_fee_sat
            .saturating_mul(output_count as u64);
        let mut lease = self.coins.lease_inputs([]);
        let fee_sat = self
            .select_inputs(&mut lease, required_sat, output_count + 1, max_fee_sat)
            .await?;
        let transaction = build_funding_transaction(
            self.backend.get_cluster(),
            funding_outputs,
            &lease.inputs,
            fee_sat,
        )?;
        let plan = FundingPlan {
            txid: transaction.compute_txid(),
            inputs: lease.inputs.clone(),
            fee_sat,
        };
        self.funding_leases.lock().insert(plan.txid, lease);
        Ok(plan)
    }

    /// Reserves the inputs of a plan from before a restart.
    pub fn restore_funding(&self, plan: &FundingPlan) {
        self.funding_leases
            .lock()
            .entry(plan.txid)
            .or_insert_with(|| self.coins.lease_inputs(plan.inputs.iter().copied()));
    }

    /// Releases the inputs of a plan that will not be broadcast.
    pub fn cancel_funding(&self, plan: &FundingPlan) {
        self.funding_leases.lock().remove(&plan.txid);
    }

    /// Signs and broadcasts the withdrawal that `approval` allows. If the mempool has it, it is
    /// replaced once the estimate is above its feerate, within the approval's fee.
    pub async fn withdraw(&self, approval: Approval) -> Result<Txid, OnChainError> {
        let Act::Withdraw(withdrawal) = &approval.proposal.act else {
            return Err(OnChainError::Refused(
                "the approval is not that of a withdrawal".into(),
            ));
        };
        let outpoint = withdrawal.required_input;
        let required = self
            .follower
            .get_unspent_output(&outpoint)
            .and_then(|confirmed| {
                let is_owner = |account: &Account| {
                    self.get_coins(*account).script == confirmed.output.script_pubkey
                };
                Some((Account::ALL.into_iter().find(is_owner)?, confirmed))
            });
        let (account, required) = required.ok_or_else(|| {
            OnChainError::Refused(format!(
                "required_input {outpoint} is not an unspent wallet output"
            ))
        })?;
        let (rpc, coins) = (self.follower.get_rpc(), self.get_coins(account));
        let replaced = rpc.get_mempool_spenders(&[outpoint]).await?.pop().flatten();
        let mut lease = match replaced {
            Some(txid) => coins.lease_inputs_of(txid).await?,
            None => coins.lease_inputs([WalletInput {
                outpoint,
                value_sat: required.output.value.to_sat(),
            }]),
        };
        if lease.inputs.is_empty() {
            return Err(OnChainError::Unavailable(format!(
                "another transaction has reserved required_input {outpoint}"
            )));
        }
        let required_sat = withdrawal.amount_sat.saturating_add(DUST_LIMIT_SAT);
        let mut fee_sat = self
            .select_inputs(&mut lease, required_sat, 2, withdrawal.max_fee_sat)
            .await?;
        if let Some(txid) = replaced {
            let spare_sat = lease.sum_values_sat() - required_sat;
            match self
                .compute_replacement_fee_sat(txid, withdrawal, lease.inputs.len(), spare_sat)
                .await?
            {
                Some(replacement_fee_sat) => fee_sat = replacement_fee_sat,
                None => return Ok(txid),
            }
        }
        let request = SpendRequest {
            purpose: Purpose::Withdrawal(Box::new(approval)),
            wallet_inputs: lease.inputs.clone(),
            fee_sat,
            account,
        };
        let transaction = self.backend.sign_spend(request).await?;
        self.follower
            .get_rpc()
            .send_transaction(&transaction)
            .await?;
        lease.record_broadcast(&transaction, false);
        Ok(transaction.compute_txid())
    }

    /// Returns the fee, at most `spare_sat`, that replaces the mempool's `txid` of `withdrawal`, or
    /// `None` if that pays enough or all that is allowed.
    async fn compute_replacement_fee_sat(
        &self,
        txid: Txid,
        withdrawal: &Withdrawal,
        input_count: usize,
        spare_sat: u64,
    ) -> Result<Option<u64>, OnChainError> {
        let rpc = self.follower.get_rpc();
        let is_payment = |output: &TxOut| {
            (&output.script_pubkey, output.value.to_sat())
                == (&withdrawal.script_pubkey, withdrawal.amount_sat)
        };
        if !rpc
            .get_transaction(txid)
            .await?
            .output
            .first()
            .is_some_and(is_payment)
        {
            return Err(OnChainError::Refused(format!(
                "transaction {txid} spends required_input {}",
                withdrawal.required_input
            )));
        }
        let terms = ClaimTerms {
            weight: compute_wallet_spend_weight(input_count, 2),
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: withdrawal.max_fee_sat.min(spare_sat),
        };
        let estimate = rpc.estimate_feerate(TARGET_BLOCKS).await?;
        let target = FeeTarget::new(estimate, Some(&rpc.get_mempool_entry(txid).await?), 0, None);
        Ok(target.and_then(|target| target.compute_claim_fee_sat(&terms, 0)))
    }

    /// Pays every confirmed output that is worth its fee and has no spend in the mempool to the
    /// destination of the active recovery plan. Call it once no channel needs the wallet for fees.
    pub async fn drain(&self) -> Result<Vec<Txid>, OnChainError> {
        let mut txids = self.drain_account(Account::Wallet).await?;
        txids.extend(self.drain_account(Account::FeeReserve).await?);
        Ok(txids)
    }

    async fn drain_account(&self, account: Account) -> Result<Vec<Txid>, OnChainError> {
        let coins = self.get_coins(account);
        let rpc = self.follower.get_rpc();
        let feerate = rpc.estimate_feerate(TARGET_BLOCKS).await?;
        let mut outputs = coins.list_outputs();
        outputs.retain(|(_, value)| value.to_sat() > compute_fee_sat(feerate, WALLET_INPUT_WEIGHT));
        let mut txids = Vec::new();
        for chunk in outputs.chunks(MAX_SPEND_INPUT_COUNT) {
            let spenders = rpc
                .get_mempool_spenders(&Vec::from_iter(chunk.iter().map(|(outpoint, _)| *outpoint)))
                .await?;
            let unspent = chunk
                .iter()
                .zip(spenders)
                .filter(|(_, spender)| spender.is_none());
            let lease = coins.lease_inputs(unspent.map(|(&(outpoint, value), _)| WalletInput {
                outpoint,
                value_sat: value.to_sat(),
            }));
            let fee_sat =
                compute_fee_sat(feerate, compute_wallet_spend_weight(lease.inputs.len(), 1));
            if lease.sum_values_sat() >= fee_sat + DUST_LIMIT_SAT {
                let request = SpendRequest {
                    purpose: Purpose::Drain,
                    wallet_inputs: lease.inputs.clone(),
                    fee_sat,
                    account,
                };
                let transaction = self.backend.sign_spend(request).await?;
                rpc.send_transaction(&transaction).await?;
                txids.push(transaction.compute_txid());
            }
        }
        Ok(txids)
    }

    /// Extends `lease` to cover `required_sat` and the fee, and returns the fee.
    async fn select_inputs(
        &self,
        lease: &mut Lease,
        required_sat: u64,
        output_count: usize,
        max_fee_sat: u64,
    ) -> Result<u64, OnChainError> {
        let feerate = self
            .follower
            .get_rpc()
            .estimate_feerate(TARGET_BLOCKS)
            .await?;
        let compute_fee = |input_count| {
            compute_fee_sat(
                feerate,
                compute_wallet_spend_weight(input_count, output_count),
            )
            .min(max_fee_sat)
        };
        lease
            .select_inputs(Unconfirmed::Stable, |input_count| {
                required_sat.saturating_add(compute_fee(input_count))
            })
            .await?;
        Ok(compute_fee(lease.inputs.len()))
    }
}
