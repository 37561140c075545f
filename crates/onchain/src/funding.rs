//! Getting a funding transaction confirmed. Its txid is fixed, so a child raises its feerate.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_channel::Side;
use lnquorum_client::{Client, ClientError};
use lnquorum_ledger::{ChainTracker, LedgerView};
use lnquorum_protocol::spend::{
    Account, ClaimCosts, Purpose, SpendRequest, WalletInput, compute_wallet_spend_weight,
};
use lnquorum_protocol::{Channel, FundingTerms, Operation, Slot};
use parking_lot::Mutex;

use crate::coins::Lease;
use crate::fees::FeeTarget;
use crate::mempool::{find_spender, find_transaction};
use crate::tracker::{
    ConflictPolicy, Restoration, SpendOwner, SpendStatus, SpendVersion, SubmitError, TrackedSpend,
};
use crate::wallet::{DUST_LIMIT_SAT, TARGET_BLOCKS};
use crate::{Backend, FundingPlan, OnChainError, Wallet};

/// BOLT 2's number of blocks after which an unfunded channel is forgotten.
pub const FUNDING_TIMEOUT_BLOCKS: u32 = 2016;
/// From this age of a channel on, a funding's missing input counts as spent instead of unconfirmed,
/// because the ledger index forgets old spends.
const UNCONFIRMED_INPUT_TIMEOUT_BLOCKS: u32 = 144;

/// Has the tracker restore a funding while its inputs are reserved and its channel can be funded.
struct FundingOwner {
    backend: Arc<dyn Backend>,
    chain_tracker: ChainTracker,
    leases: Arc<Mutex<HashMap<Txid, Lease>>>,
    plan: FundingPlan,
    slots: Vec<Slot>,
}

impl SpendOwner for FundingOwner {
    fn get_restoration(&self) -> Restoration {
        let is_leased = (self.leases.lock().get(&self.plan.txid))
            .is_some_and(|lease| lease.inputs.len() == self.plan.inputs.len());
        match check_fundable(self.backend.as_ref(), &self.chain_tracker, &self.slots) {
            Ok(()) if is_leased => Restoration::Allowed,
            Err(error) if error.is_unavailable() => Restoration::Deferred,
            _ => Restoration::Denied,
        }
    }
}

/// Refuses to fund a channel that a rotation has retired, or that its peer may have forgotten.
fn check_fundable(
    backend: &dyn Backend,
    chain_tracker: &ChainTracker,
    slots: &[Slot],
) -> Result<(), OnChainError> {
    for &slot in slots {
        if backend.get_cluster().is_retired_slot(slot) {
            return Err(ClientError::RetiredSlot(slot).into());
        }
        let height = (chain_tracker.get_height())
            .ok_or_else(|| OnChainError::Unavailable("the ledger view is stale".into()))?;
        let state = backend.get_known_state(slot);
        if let Some(channel) = state.as_ref().and_then(|state| state.channel.as_ref())
            && height.saturating_sub(channel.setup.open_height) >= FUNDING_TIMEOUT_BLOCKS
        {
            return Err(OnChainError::Refused(format!(
                "the channel is unfunded {FUNDING_TIMEOUT_BLOCKS} blocks after its opening, so its peer may have forgotten it"
            )));
        }
    }
    Ok(())
}

impl FundingPlan {
    fn list_outpoints(&self) -> Vec<OutPoint> {
        Vec::from_iter(self.inputs.iter().map(|input| input.outpoint))
    }

    /// Returns the plan that [`Self::build_operation`] has stored in `channel`.
    pub fn from_channel(channel: &Channel) -> Option<Self> {
        let terms = channel.funding_terms.as_ref()?;
        Some(Self {
            txid: channel.parameters().funding_outpoint.txid,
            inputs: terms.inputs.clone(),
            fee_sat: terms.fee_sat,
        })
    }

    /// Requires that `funding` has the plan's inputs and fee. Otherwise only signing checks that.
    fn check_transaction(&self, funding: &Transaction) -> Result<(), OnChainError> {
        let outpoints = funding.input.iter().map(|input| input.previous_output);
        let input_sat: u128 = self
            .inputs
            .iter()
            .map(|input| u128::from(input.value_sat))
            .sum();
        let output_sat: u128 = funding
            .output
            .iter()
            .map(|output| u128::from(output.value.to_sat()))
            .sum();
        if outpoints.eq(self.inputs.iter().map(|input| input.outpoint))
            && input_sat == output_sat + u128::from(self.fee_sat)
        {
            return Ok(());
        }
        Err(OnChainError::Refused(format!(
            "inputs and fee_sat are not those of funding {}",
            self.txid
        )))
    }

    /// Returns the operation that stores this plan on the voters.
    pub fn build_operation(&self) -> Operation {
        Operation::SetFundingTerms(Arc::new(FundingTerms {
            inputs: self.inputs.clone(),
            fee_sat: self.fee_sat,
            is_broadcast: false,
        }))
    }
}

impl Wallet {
    /// Reserves the inputs of the fundings in the states of `client`. Releases those of a funding
    /// that has timed out, whose channels are all force-closed, or one of whose inputs a block has spent.
    pub fn reserve_certified_fundings(&self, client: &Client) {
        let (mut plans, mut incomplete_txids) = (HashMap::new(), HashSet::new());
        for state in client.list_states() {
            let Some(channel) = &state.channel else {
                continue;
            };
            let parameters = channel.parameters();
            if state.get_next_local_number() == 0 && parameters.funder == Side::Local {
                incomplete_txids.insert(parameters.funding_outpoint.txid);
            } else if let Some(plan) = FundingPlan::from_channel(channel) {
                let (plan, is_needed) = plans.entry(plan.txid).or_insert((plan, false));
                *is_needed = *is_needed || self.needs_inputs(client, state.slot, channel, plan);
            }
        }
        // No device signs an incomplete funding, and a node that still completes it has the lease.
        plans.retain(|txid, _| !incomplete_txids.contains(txid));
        for (plan, is_needed) in plans.values() {
            match is_needed {
                true => _ = self.lease_funding_inputs(plan),
                false => self.cancel_funding(plan),
            }
        }
    }

    fn needs_inputs(
        &self,
        client: &Client,
        slot: Slot,
        channel: &Channel,
        plan: &FundingPlan,
    ) -> bool {
        let age_blocks = (self.chain_tracker.get_height().unwrap_or(0))
            .saturating_sub(channel.setup.open_height);
        let is_cancelled = age_blocks >= FUNDING_TIMEOUT_BLOCKS
            || client.has_close_request(slot)
            || (plan.inputs.iter()).any(|input| self.is_spent_in_block(&input.outpoint))
            || age_blocks >= UNCONFIRMED_INPUT_TIMEOUT_BLOCKS && self.has_missing_input(plan);
        !is_cancelled || self.is_funding_reversible(channel)
    }

    /// Tells whether the funding of `channel` is in a block, but not yet at `confirmation_depth`.
    pub fn is_funding_reversible(&self, channel: &Channel) -> bool {
        (self
            .chain_tracker
            .get_unspent_output(&channel.parameters().funding_outpoint)
            .into_found())
        .is_some_and(|output| output.depth < self.backend.get_limits().confirmation_depth)
    }

    /// Tells whether the ledger index has a confirmed spend of the wallet's `outpoint`.
    pub fn is_spent_in_block(&self, outpoint: &OutPoint) -> bool {
        self.chain_tracker
            .get_account_spend_depth(outpoint)
            .is_found()
    }

    /// Tells whether a complete view of the wallet lacks an input of `plan` as an unspent output.
    pub fn has_missing_input(&self, plan: &FundingPlan) -> bool {
        self.find_missing_output(&plan.list_outpoints()).is_some()
    }

    /// Reads what the ledger has of `plan`.
    pub async fn read_funding_status(&self, plan: &FundingPlan) -> SpendStatus {
        self.tracker
            .read_status(plan.txid, &plan.list_outpoints())
            .await
    }

    /// Passes `plan` to the tracker, and raises its fee to the current estimate. It funds `slot`, which
    /// must hold a certified commitment 0. Call it after each block until it confirms.
    pub async fn broadcast_funding(
        &self,
        plan: &FundingPlan,
        slot: Slot,
    ) -> Result<(), OnChainError> {
        self.broadcast_shared_funding(plan, &[slot], false).await
    }

    /// [`Self::broadcast_funding`] for `slots`, in the order of their outputs. With `keeps_feerate`,
    /// the funding gets a child only if the ledger rejects it alone.
    pub async fn broadcast_shared_funding(
        &self,
        plan: &FundingPlan,
        slots: &[Slot],
        keeps_feerate: bool,
    ) -> Result<(), OnChainError> {
        let is_leased = self.lease_funding_inputs(plan);
        let status = self.read_funding_status(plan).await;
        match status {
            SpendStatus::Unknown(error) => return Err(error.into()),
            SpendStatus::Accepted { depth: 0, .. } => {
                return self.adopt_funding(plan, slots, keeps_feerate).await;
            }
            SpendStatus::Accepted { .. } => return Ok(()),
            _ => check_fundable(self.backend.as_ref(), &self.chain_tracker, slots)?,
        }
        let is_spent_in_block = matches!(
            status,
            SpendStatus::InputSpent { .. } | SpendStatus::Conflict { depth: 1.., .. }
        );
        if !is_leased || is_spent_in_block {
            if let Some(outpoint) = self.find_missing_output(&plan.list_outpoints()) {
                return Err(OnChainError::Refused(format!(
                    "input {outpoint} of the funding is spent or unconfirmed"
                )));
            }
            return Err(OnChainError::Unavailable(
                "another transaction has reserved an input of the funding".into(),
            ));
        }
        if let SpendStatus::Conflict { outpoint, .. } = status {
            return Err(OnChainError::Refused(format!(
                "another transaction in the mempool spends input {outpoint} of the funding"
            )));
        }
        self.check_withdrawal_conflict(&plan.inputs).await?;
        let request = SpendRequest {
            purpose: Purpose::Funding(slots.to_vec()),
            wallet_inputs: plan.inputs.clone(),
            fee_sat: plan.fee_sat,
            account: Account::Wallet,
        };
        let funding = self.backend.sign_spend(request).await?;
        // The signature has certified a charge, so no later error may promise that nothing changed.
        (self.send_funding(plan, slots, &funding).await).map_err(|error| {
            OnChainError::Unavailable(format!(
                "funding {} is signed, but its broadcast failed: {error}",
                plan.txid
            ))
        })
    }

    /// Submits the signed `funding`, with a child if the ledger rejects it alone.
    async fn send_funding(
        &self,
        plan: &FundingPlan,
        slots: &[Slot],
        funding: &Transaction,
    ) -> Result<(), OnChainError> {
        let spend = self.build_funding_spend(plan, slots, funding.clone(), None);
        if let Err(error) = self.tracker.submit_spend(spend, None).await {
            let SubmitError::Ledger(error) = error else {
                return Err(error.into());
            };
            let error = OnChainError::from(error);
            // The mempool's lowest feerate may have risen above the plan's.
            match self.bump_funding(plan, slots, funding, false).await {
                Ok(true) => {}
                // Without a verdict on the funding, the ledger may have relayed it.
                Err(bump_error) if !error.is_unavailable() => return Err(bump_error),
                _ => return Err(error),
            }
        }
        Ok(())
    }

    /// Tracks the mempool's funding with its child, which is a new one if it pays less than the estimate.
    async fn adopt_funding(
        &self,
        plan: &FundingPlan,
        slots: &[Slot],
        keeps_feerate: bool,
    ) -> Result<(), OnChainError> {
        let rpc = self.chain_tracker.get_rpc();
        let funding = rpc.get_transaction(plan.txid).await?;
        plan.check_transaction(&funding)?;
        let result = match keeps_feerate {
            true => Ok(false),
            false => self.bump_funding(plan, slots, &funding, true).await,
        };
        if !matches!(result, Ok(true)) {
            let change = OutPoint::new(plan.txid, funding.output.len().saturating_sub(1) as u32);
            let child = match find_spender(rpc, change).await {
                Some(txid) => find_transaction(rpc, txid).await,
                None => None,
            };
            (self
                .tracker
                .adopt_spend(self.build_funding_spend(plan, slots, funding, child)))
            .await;
        }
        // No failure of the child is final: the funding can confirm, or just has.
        result.map(drop).map_err(|error| {
            OnChainError::Unavailable(format!(
                "the ledger has accepted funding {}, but its fee bump failed: {error}",
                plan.txid
            ))
        })
    }

    fn build_funding_spend(
        &self,
        plan: &FundingPlan,
        slots: &[Slot],
        transaction: Transaction,
        child: Option<Transaction>,
    ) -> TrackedSpend {
        let owner = FundingOwner {
            backend: self.backend.clone(),
            chain_tracker: self.chain_tracker.clone(),
            leases: self.funding_leases.clone(),
            plan: plan.clone(),
            slots: slots.to_vec(),
        };
        let version = SpendVersion { transaction, child };
        TrackedSpend::new(version, ConflictPolicy::Yield, Arc::new(owner))
    }

    /// Broadcasts `funding` with a child if it pays less than the estimate, and tells whether it did.
    async fn bump_funding(
        &self,
        plan: &FundingPlan,
        slots: &[Slot],
        funding: &Transaction,
        is_in_mempool: bool,
    ) -> Result<bool, OnChainError> {
        let (rpc, limits) = (self.chain_tracker.get_rpc(), self.backend.get_limits());
        let (Some((vout, output)), Some(&slot)) =
            ((0..).zip(&funding.output).last(), slots.first())
        else {
            return Ok(false);
        };
        let change = WalletInput {
            outpoint: OutPoint::new(plan.txid, vout),
            value_sat: output.value.to_sat(),
        };
        let min_change_sat = limits.get_watchtower_reserve_sat().max(DUST_LIMIT_SAT);
        let mut terms = ClaimCosts {
            weight: compute_wallet_spend_weight(1, 1),
            parent_weight: funding.weight().to_wu(),
            parent_fee_sat: plan.fee_sat,
            max_fee_sat: (limits.compute_max_funding_child_fee_sat(&change))
                .min(change.value_sat.saturating_sub(min_change_sat)),
        };
        let mut original = None;
        let child = rpc
            .get_mempool_spenders(&[change.outpoint])
            .await?
            .pop()
            .flatten();
        if let Some(child) = child {
            // A child with two outputs is no earlier bump, and must not be replaced.
            if rpc.get_transaction(child).await?.output.len() > 1 {
                return Ok(false);
            }
            original = Some(rpc.get_mempool_entry(child).await?);
        }
        if is_in_mempool {
            let entry = rpc.get_mempool_entry(plan.txid).await?;
            terms.parent_weight = 4 * entry.ancestor_vsize;
            terms.parent_fee_sat = entry.fees.ancestor.to_sat();
            original = original.or(Some(entry));
        }
        let estimate = (rpc.get_fee_estimate(TARGET_BLOCKS).await?).get_lower_bound();
        let is_sufficient =
            terms.parent_fee_sat * 1000 >= estimate.to_sat_per_kwu() * terms.parent_weight;
        let fee_sat = FeeTarget::new(estimate, original.as_ref(), None)
            .filter(|_| !is_sufficient)
            .map(|target| {
                if child.is_some() {
                    target
                } else {
                    target.without_eviction()
                }
            })
            .and_then(|target| target.compute_claim_fee_sat(&terms, 0));
        let Some(fee_sat) = fee_sat else {
            return Ok(false);
        };
        // A stored plan of format 4 can have reserved the change. It is bumped in turn.
        let mut lease = self.get_coins(Account::Wallet).lease_inputs([change]);
        if lease.inputs.is_empty() {
            return Ok(false);
        }
        let request = SpendRequest {
            purpose: Purpose::FundingBump(slot),
            wallet_inputs: vec![change],
            fee_sat,
            account: Account::Wallet,
        };
        let bump = self.backend.sign_spend(request).await?;
        let txid = bump.compute_txid();
        let spend = self.build_funding_spend(plan, slots, funding.clone(), Some(bump));
        self.tracker.submit_spend(spend, None).await?;
        tracing::info!(slot, %txid, fee_sat, "raised a funding transaction's fee");
        lease.record_spend();
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::absolute::LockTime;
    use bitcoin::transaction::Version;
    use bitcoin::{Amount, ScriptBuf, TxIn, TxOut};

    use super::*;

    #[test]
    fn plan_must_have_the_inputs_and_the_fee_of_its_transaction() {
        let build_outpoint = |vout| OutPoint {
            vout,
            ..OutPoint::null()
        };
        let funding = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: [0, 1]
                .map(|vout| TxIn {
                    previous_output: build_outpoint(vout),
                    ..TxIn::default()
                })
                .into(),
            output: vec![TxOut {
                value: Amount::from_sat(1_900),
                script_pubkey: ScriptBuf::new(),
            }],
        };
        let is_accepted = |inputs: &[(u32, u64)], fee_sat| {
            let inputs = inputs.iter().map(|&(vout, value_sat)| WalletInput {
                outpoint: build_outpoint(vout),
                value_sat,
            });
            let plan = FundingPlan {
                txid: funding.compute_txid(),
                inputs: inputs.collect(),
                fee_sat,
            };
            plan.check_transaction(&funding).is_ok()
        };
        assert!(is_accepted(&[(0, 1_000), (1, 1_000)], 100));
        assert!(!is_accepted(&[(0, 1_000), (1, 1_000)], 99));
        assert!(!is_accepted(&[(0, 2_000)], 100));
        assert!(!is_accepted(&[(0, 1_000), (2, 1_000)], 100));
        assert!(!is_accepted(&[(0, 1_000), (1, 1_000), (2, 0)], 100));
        assert!(!is_accepted(&[(0, u64::MAX), (1, 2_001)], 100));
    }
}
