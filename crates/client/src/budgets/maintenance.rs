//! The work after each block: publishes the plan of the fee outputs, retires outputs, requests budgets
//! for the HTLCs that an upgrade has left without any, and drops their expired allowances.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lnquorum_protocol::fee_outputs::FeeOutputPlan;
use lnquorum_protocol::spend::WalletInput;
use lnquorum_protocol::{
    AllowanceUpdate, Budget, BudgetPurpose, FeeOutput, IncomingHtlcId, MAX_BUDGET_COUNT,
    MAX_RETIREMENT_OUTPUT_COUNT, Operation, PAYMENT_SLOT, Slot, SlotState, needs_budget,
};
use tokio::task::consume_budget;
use tokio::time::sleep;

use super::requests::{BudgetNeed, ProposedRequests, QuotaCheck};
use super::{BudgetIndex, iter_incoming};
use crate::Client;
use crate::error::Result;
use crate::steps::driver::StepDriver;
use crate::steps::own_steps::build_empty_operation;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The most retirements in one step.
const MAX_STEP_RETIREMENT_COUNT: usize = 64;
/// The slots whose missing budgets are requested at one time.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
/// No voter admits a budget that expires beyond this multiple of its `max_expiry_distance_blocks`.
const CONFLICT_DISTANCE_FACTOR: u32 = 3;
/// How long after its expiry an allowance stays. A voter votes for its removal only from that expiry on.
const ALLOWANCE_RETENTION_BLOCKS: u32 = 144;

/// The ledger's height and the settings version.
type PassVersion = (u32, u32);

impl Client {
    /// Bars stalled HTLCs, and makes a pass after each block. It never returns.
    pub(crate) async fn run_budget_upkeep(&self) {
        let monitor_stalls = async {
            loop {
                sleep(POLL_INTERVAL).await;
                self.with_index(|index| self.bar_stalled_htlcs(index)).ok();
            }
        };
        tokio::join!(
            monitor_stalls,
            self.run_slot_passes(),
            self.run_plan_passes()
        );
    }

    /// Waits for a version other than `previous`, or for the end of an outage, with a current ledger view.
    async fn wait_for_pass(&self, mut previous: Option<PassVersion>) -> PassVersion {
        loop {
            sleep(POLL_INTERVAL).await;
            if !self.is_available() || self.is_suspended() {
                previous = None;
            } else if let Ok(Some(height)) = self.with_index(|index| self.refresh_outputs(index))
                && let version = (height, self.get_settings().version)
                && Some(version) != previous
            {
                return version;
            }
        }
    }

    async fn run_slot_passes(&self) {
        let mut version = self.wait_for_pass(None).await;
        let mut unbacked_slots = Vec::from_iter(self.list_states().iter().map(|state| state.slot));
        loop {
            let max_distance_blocks =
                CONFLICT_DISTANCE_FACTOR * self.get_settings().limits.max_expiry_distance_blocks;
            let height = self.get_highest_height().unwrap_or(version.0);
            let slots = self.with_index(|index| {
                index.unbudgeted.remove_expired(height, max_distance_blocks);
                index.allocator.list_slots()
            });
            for slot in slots.unwrap_or_default() {
                self.retry_slot(slot);
                self.clear_proposals(slot);
                consume_budget().await;
            }
            unbacked_slots.retain(|&slot| {
                (self.get_state(slot)).is_some_and(|state| !self.list_unbacked(&state).is_empty())
            });
            let slots = futures::stream::iter(unbacked_slots.clone());
            (slots.for_each_concurrent(MAX_CONCURRENT_REQUEST_COUNT, async |slot| {
                let list_needs = |state: &SlotState| self.list_unbacked(state);
                if let Err(error) = self
                    .request_budgets(slot, list_needs, QuotaCheck::Skip)
                    .await
                {
                    tracing::info!(slot, "an HTLC in flight has no budget yet: {error}");
                }
            }))
            .await;
            version = self.wait_for_pass(Some(version)).await;
        }
    }

    /// Lists the needs of the forwards and received payments in `state` that format 5 accepted, and for
    /// which no budgets are requested.
    fn list_unbacked(&self, state: &SlotState) -> Vec<BudgetNeed> {
        let Some(channel) = state.channel.as_ref().filter(|_| !self.is_closing(state)) else {
            return Vec::new();
        };
        let (table, slot) = (self.get_allowance_table(), state.slot);
        let height = self.shared.options.ledger.get_height().unwrap_or(0);
        let needs = iter_incoming(channel).filter_map(|live| {
            let (htlc, htlc_id) = (&live.htlc, live.htlc.id);
            (live.may_need_reserve() && htlc.cltv_expiry >= height).then_some(())?;
            let Some(circuit) = live.get_circuit() else {
                // The allowance is the only record that the caller may have released the preimage.
                let has_allowance = (table
                    .list_htlc_allowances(IncomingHtlcId { slot, htlc_id })
                    .next())
                .is_some_and(|_| channel.is_irrevocable(live));
                return (needs_budget(htlc.amount_msat) && (live.is_fulfilled() || has_allowance))
                    .then(|| self.describe_need(channel, htlc, None));
            };
            let outgoing = self.get_state(circuit.slot)?;
            let outgoing = outgoing.channel.as_ref()?;
            let need = self.describe_need(channel, htlc, Some(circuit));
            (needs_budget(circuit.amount_msat) && !outgoing.offer_ids.is_unused(circuit.offer_id))
                .then(|| BudgetNeed {
                    circuit: outgoing
                        .find_offered_htlc(circuit.offer_id)
                        .map(|_| circuit),
                    ..need
                })
        });
        needs.filter(|need| !need.is_requested(state)).collect()
    }

    /// Starts a step without effect if an abandoned step of `slot` names outputs. Voters keep that step,
    /// and withhold statements for its outputs, until its sequence number has a certificate.
    fn clear_proposals(&self, slot: Slot) {
        let has_proposals = move |client: &Self| {
            client.with_index(|index| {
                (index.allocator.find_requests(slot)).is_some_and(|slot| !slot.proposed.is_empty())
            }) == Ok(true)
        };
        if !has_proposals(self)
            || self
                .get_state(slot)
                .is_none_or(|state| self.is_closing(&state))
        {
            return;
        }
        self.spawn(async move |client| {
            let (mut driver, state) = StepDriver::prepare_own_step(&client, slot).await?;
            match has_proposals(&client) {
                true => {
                    driver
                        .run_own_step(vec![build_empty_operation(&state)])
                        .await
                }
                false => Ok(()),
            }
        });
    }

    async fn run_plan_passes(&self) {
        let (mut finished, mut published) = (None, None);
        loop {
            let version = self.wait_for_pass(finished).await;
            let may_publish = published != Some(version);
            match self.update_plan(version.0, may_publish).await {
                Ok(has_more) => {
                    published = Some(version);
                    finished = published.filter(|_| !has_more);
                }
                Err(error) if error.is_retryable() => {}
                Err(error) => {
                    tracing::error!("cannot publish or retire fee outputs: {error}");
                    finished = Some(version);
                }
            }
        }
    }

    /// Certifies the plan for `height` if it `may_publish` and has changed, and the due retirements.
    /// Returns whether more may be due.
    async fn update_plan(&self, height: u32, may_publish: bool) -> Result<bool> {
        let limits = &self.get_settings().limits;
        let (slot, resolved) = (
            limits.allowance_slot,
            self.list_resolved_outputs(height).await?,
        );
        if self.get_state(slot).is_none() {
            // A reservation can need all N devices, so a cluster without channels avoids it.
            let total_sat = self.with_index(|index| index.allocator.inventory.get_total_sat())?;
            if slot != PAYMENT_SLOT || total_sat <= limits.fee_reserve_sat {
                return Ok(false);
            }
            self.reserve_payment_slot().await?;
        }
        let (mut driver, state) = StepDriver::prepare_own_step(self, slot).await?;
        let mut proposed = ProposedRequests::new(self, &state);
        let (mut operations, retirement_count) = self.with_index(|index| {
            let outputs = Vec::from_iter(index.allocator.inventory.iter_outputs().map(build_input));
            let previous = state.fee_output_plan.clone().unwrap_or_default();
            // Every reader scales the published plan, or the default, in this way.
            let scaled = previous.scale_to_total(limits.fee_reserve_sat, &outputs);
            let plan = match may_publish {
                true => {
                    let demand = index.allocator.take_demand();
                    previous.adapt(limits.fee_reserve_sat, height, &outputs, &demand)
                }
                false => scaled.clone(),
            };
            let mut retirements = list_retirements(index, &plan, &outputs, resolved);
            let room_count = MAX_BUDGET_COUNT.saturating_sub(state.budgets.len());
            retirements.truncate(room_count.min(MAX_STEP_RETIREMENT_COUNT));
            let retirement_count = retirements.len();
            let mut operations = proposed.add_budgets(index, &state, retirements);
            operations
                .extend((plan != scaled).then(|| Operation::PublishFeeOutputPlan(Arc::new(plan))));
            (operations, retirement_count)
        })?;
        operations.extend(build_allowance_removal(&state, height));
        if !operations.is_empty() {
            driver.run_own_step(operations).await?;
        }
        Ok(retirement_count == MAX_STEP_RETIREMENT_COUNT)
    }

    /// Lists the unretired outputs of the requests that are no longer needed, and cannot end.
    async fn list_resolved_outputs(&self, height: u32) -> Result<BTreeSet<FeeOutput>> {
        let (mut resolved, mut needed) = (BTreeSet::new(), BTreeSet::new());
        for slot in self.with_index(|index| index.allocator.list_slots())? {
            self.with_index(|index| {
                let (state, requests) =
                    (self.get_state(slot)?, index.allocator.find_requests(slot)?);
                for budget in requests.iter_budgets() {
                    let outputs = Vec::from_iter(budget.outputs.iter().filter_map(|output| {
                        let value_sat =
                            index.allocator.inventory.get_value_sat(&output.outpoint)?;
                        Some(FeeOutput {
                            value_sat,
                            ..*output
                        })
                    }));
                    match outputs.is_empty() || self.is_retirable(index, &state, budget, height) {
                        true => resolved.extend(outputs),
                        false => needed.extend(outputs),
                    }
                }
                Some(())
            })?;
            consume_budget().await;
        }
        Ok(&resolved - &needed)
    }

    /// Tells whether to retire those outputs of `budget`, a request on the slot of `state`, that the
    /// inventory has. It has those of a retirement only if that can never be admitted.
    fn is_retirable(
        &self,
        index: &BudgetIndex,
        state: &SlotState,
        budget: &Budget,
        height: u32,
    ) -> bool {
        let Some(htlc) = budget.get_incoming_htlc() else {
            return !budget.is_admitted && state.find_budget(budget.id).is_some();
        };
        let can_end = state.find_budget(budget.id).is_some()
            && self.is_obsolete(state, budget)
            && !self.has_paid_close_request(state, budget)
            && !(index.progress.get(&state.slot))
                .is_some_and(|slot| slot.has_failed_end(budget.id));
        let distance_blocks =
            (budget.max_expiry_distance_blocks).saturating_mul(CONFLICT_DISTANCE_FACTOR);
        !can_end
            && (htlc.cltv_expiry > height.saturating_add(distance_blocks)
                || self.with_validation_context(&self.get_settings(), |validation_context| {
                    validation_context.is_budget_resolved(state, budget)
                }))
    }
}

/// Returns the operation that drops the expired allowances of an earlier format from `state`, if it has any.
fn build_allowance_removal(state: &SlotState, height: u32) -> Option<Operation> {
    let min_height = height.saturating_sub(ALLOWANCE_RETENTION_BLOCKS);
    let min_expiry = (state.payments.allowances.as_ref()?.allowances).get_min_expiry();
    (min_expiry < min_height.into()).then(|| {
        Operation::UpdateAllowances(Box::new(AllowanceUpdate {
            min_height,
            ..AllowanceUpdate::default()
        }))
    })
}

/// Groups the free `outputs` that exceed `plan`, and those of `resolved` that are still bound, into
/// retirements. The two kinds stay apart, because only the second can lack statements.
fn list_retirements(
    index: &BudgetIndex,
    plan: &FeeOutputPlan,
    outputs: &[WalletInput],
    mut resolved: BTreeSet<FeeOutput>,
) -> Vec<(BudgetPurpose, Vec<FeeOutput>)> {
    let inventory = &index.allocator.inventory;
    resolved.retain(|output| inventory.is_bound(&output.outpoint));
    let mut kept = outputs.to_vec();
    kept.retain(|&input| !resolved.contains(&build_output(input)));
    let surplus = plan.select_surplus(&kept, |output| !inventory.is_bound(&output.outpoint));
    let groups = [
        Vec::from_iter(resolved),
        Vec::from_iter(surplus.into_iter().map(build_output)),
    ];
    let chunks = (groups.iter()).flat_map(|outputs| outputs.chunks(MAX_RETIREMENT_OUTPUT_COUNT));
    Vec::from_iter(chunks.map(|outputs| (BudgetPurpose::Retirement, outputs.to_vec())))
}

fn build_input(output: FeeOutput) -> WalletInput {
    WalletInput {
        outpoint: output.outpoint,
        value_sat: output.value_sat,
    }
}

pub(super) fn build_output(input: WalletInput) -> FeeOutput {
    FeeOutput {
        outpoint: input.outpoint,
        value_sat: input.value_sat,
    }
}
