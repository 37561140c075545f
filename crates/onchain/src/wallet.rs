//! The threshold wallet: its accounts, and the plans of funding transactions.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use bitcoin::absolute::LockTime;
use bitcoin::{FeeRate, OutPoint, Script, Transaction, TxOut, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;
use lnquorum_ledger::{ChainTracker, LedgerView};
use lnquorum_protocol::spend::{
    Account, WalletInput, build_funding_transaction, compute_wallet_spend_weight,
};
use lnquorum_protocol::{Refusal, Rule};
use parking_lot::Mutex;

use crate::change_split::OutputShortage;
use crate::coins::{Coins, Lease, MAX_SELECTED_COUNT, Unconfirmed};
use crate::daily_fees::DailyFees;
use crate::fees::compute_fee_sat;
use crate::tracker::Tracker;
use crate::withdrawal_files::WithdrawalFiles;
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

/// The cluster's on-chain wallet. It has one script for each account, and stores only unconfirmed withdrawals.
pub struct Wallet {
    pub(super) backend: Arc<dyn Backend>,
    pub(super) chain_tracker: ChainTracker,
    pub(super) tracker: Tracker,
    coins: Arc<Coins>,
    /// In the order of [`Account::ALL`].
    account_coins: [Arc<Coins>; Account::ALL.len()],
    pub(super) daily_fees: DailyFees,
    pub(super) output_shortage: Mutex<OutputShortage>,
    pub(super) funding_leases: Arc<Mutex<HashMap<Txid, Lease>>>,
    pub(super) withdrawal_files: OnceLock<WithdrawalFiles>,
}

impl Wallet {
    pub(super) fn new(backend: Arc<dyn Backend>, chain_tracker: ChainTracker) -> Self {
        let account_coins = Account::ALL.map(|account| {
            Coins::new(
                chain_tracker.clone(),
                backend.get_cluster().get_script(account).clone(),
            )
        });
        Self {
            tracker: Tracker::new(chain_tracker.clone(), {
                let backend = backend.clone();
                move || backend.get_limits().confirmation_depth
            }),
            backend,
            coins: account_coins[Account::Wallet as usize].clone(),
            daily_fees: DailyFees::default(),
            account_coins,
            chain_tracker,
            output_shortage: Mutex::default(),
            funding_leases: Arc::default(),
            withdrawal_files: OnceLock::new(),
        }
    }

    /// Returns the script of every deposit, change and sweep.
    pub fn get_script(&self) -> &Script {
        &self.coins.script
    }

    /// Returns the total of the confirmed outputs of `account` that no confirmed transaction spends.
    pub fn get_balance_sat(&self, account: Account) -> u64 {
        self.chain_tracker
            .get_balance_sat(&self.get_coins(account).script)
    }

    pub(super) fn get_coins(&self, account: Account) -> &Arc<Coins> {
        &self.account_coins[account as usize]
    }

    /// Tells whether `transaction` only moves confirmed outputs within the fee reserve. A withdrawal to the
    /// reserve's own address has a lock time.
    pub(super) fn is_maintenance(&self, transaction: &Transaction) -> bool {
        let scripts = Account::RESERVE.map(|account| &self.get_coins(account).script);
        let is_reserve = |output: &TxOut| scripts.contains(&&output.script_pubkey);
        transaction.lock_time == LockTime::ZERO
            && transaction.output.iter().all(is_reserve)
            && transaction.input.iter().all(|input| {
                (self
                    .chain_tracker
                    .get_unspent_output(&input.previous_output)
                    .into_found())
                .is_some_and(|unspent| is_reserve(&unspent.output))
            })
    }

    /// Plans a transaction that pays `funding_outputs` from confirmed outputs, and reserves those
    /// until [`Self::cancel_funding`]. The mempool cannot protect them, because it may evict it.
    /// Without `feerate` it pays the estimate, up to the devices' limit.
    pub async fn plan_funding(
        &self,
        funding_outputs: Vec<TxOut>,
        feerate: Option<FeeRate>,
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
        self.load_withdrawals().await?;
        let mut lease = self.coins.lease_inputs([]);
        lease.excluded_outpoints = self.list_withdrawal_inputs(None).into_keys().collect();
        let fee_sat = self
            .select_inputs(
                &mut lease,
                required_sat,
                output_count + 1,
                feerate,
                max_fee_sat,
            )
            .await
            .map_err(|error| self.explain_shortage(error))?;
        Rule::Funding
            .require_at_most("fee_sat", fee_sat, max_fee_sat)
            .map_err(Refusal::from)?;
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

    /// Reserves the inputs of `plan`, and tells whether no other transaction holds one of them.
    pub(super) fn lease_funding_inputs(&self, plan: &FundingPlan) -> bool {
        let mut leases = self.funding_leases.lock();
        let lease = (leases.entry(plan.txid)).or_insert_with(|| self.coins.lease_inputs([]));
        let mut added = self.coins.lease_inputs(plan.inputs.iter().copied());
        lease.inputs.append(&mut added.inputs);
        plan.inputs.iter().all(|input| lease.inputs.contains(input))
    }

    /// Returns the funding transaction that has reserved each outpoint.
    pub fn list_funding_inputs(&self) -> HashMap<OutPoint, Txid> {
        let leases = self.funding_leases.lock();
        let inputs = (leases.iter())
            .flat_map(|(txid, lease)| lease.inputs.iter().map(|input| (input.outpoint, *txid)));
        inputs.collect()
    }

    /// Returns one of `outpoints` that a complete view of the wallet lacks as an unspent output.
    pub fn find_missing_output(&self, outpoints: &[OutPoint]) -> Option<OutPoint> {
        outpoints.iter().copied().find(|outpoint| {
            self.chain_tracker.is_balance_known()
                && self
                    .chain_tracker
                    .get_unspent_output(outpoint)
                    .into_found()
                    .is_none()
        })
    }

    /// Releases the inputs of funding `txid`, except `outpoints`.
    pub fn retain_funding_inputs(&self, txid: Txid, outpoints: &[OutPoint]) {
        let mut leases = self.funding_leases.lock();
        let Some(mut released) = leases.remove(&txid) else {
            return;
        };
        let mut retained = self.coins.lease_inputs([]);
        (retained.inputs, released.inputs) = (released.inputs.iter().copied())
            .partition(|input| outpoints.contains(&input.outpoint));
        if !retained.inputs.is_empty() {
            leases.insert(txid, retained);
        }
    }

    /// Releases the inputs of a plan that has confirmed, or will not be broadcast again.
    pub fn cancel_funding(&self, plan: &FundingPlan) {
        self.funding_leases.lock().remove(&plan.txid);
    }

    /// Replaces [`OnChainError::InsufficientFunds`] if the wallet's balance suffices.
    fn explain_shortage(&self, error: OnChainError) -> OnChainError {
        let balance_sat = self.get_balance_sat(Account::Wallet);
        match error {
            OnChainError::InsufficientFunds { .. } if !self.chain_tracker.is_balance_known() => {
                OnChainError::Unavailable("the scan for the wallet's outputs has not ended".into())
            }
            OnChainError::InsufficientFunds { required_sat } if required_sat <= balance_sat => {
                OnChainError::Refused(format!(
                    "the funding needs {required_sat} sat and the wallet has {balance_sat} sat, but in no usable outputs: a funding spends at most {MAX_SELECTED_COUNT} confirmed outputs that no unconfirmed transaction uses; repeat it once the earlier fundings and withdrawals have confirmed, or open many channels at once with `channel open --batch`"
                ))
            }
            error => error,
        }
    }

    /// Extends `lease` to cover `required_sat` and the fee, and returns the fee. `max_fee_sat` caps
    /// only an estimate.
    async fn select_inputs(
        &self,
        lease: &mut Lease,
        required_sat: u64,
        output_count: usize,
        feerate: Option<FeeRate>,
        max_fee_sat: u64,
    ) -> Result<u64, OnChainError> {
        let (feerate, max_fee_sat) = match feerate {
            Some(feerate) => (feerate, u64::MAX),
            None => (
                self.chain_tracker
                    .get_rpc()
                    .estimate_feerate(TARGET_BLOCKS)
                    .await?,
                max_fee_sat,
            ),
        };
        let compute_fee = |input_count| {
            compute_fee_sat(
                feerate,
                compute_wallet_spend_weight(input_count, output_count),
            )
            .min(max_fee_sat)
        };
        lease
            .select_inputs(Unconfirmed::NeverWithLedgerCheck, |input_count| {
                required_sat.saturating_add(compute_fee(input_count))
            })
            .await?;
        Ok(compute_fee(lease.inputs.len()))
    }
}
