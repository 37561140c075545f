//! Bars stalled incoming HTLCs from circuits, which makes their budgets obsolete.
//!
//! A peer that withholds its revocation, or leaves, keeps its HTLC in the channel until the expiry.
//! The timeouts only decide when the bar is proposed: voters end a budget on the certified bar alone.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Channel, Evidence, HtlcRouting, IncomingHtlcId, LiveHtlc, Operation, Slot, SlotState,
};
use tokio::time::Instant;

use super::{BudgetIndex, build_incoming_htlc_id_range};
use crate::Client;
use crate::error::Result;
use crate::steps::driver::StepDriver;

/// How long an HTLC may take to become irrevocable, or its failure to become so, while the stalled
/// HTLCs hold over 1% of a limit.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The same while they hold less, which lets a peer reconnect.
const LONG_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// An incoming HTLC that holds backing, and waits for its peer.
#[derive(Clone, Copy)]
pub(super) struct Stall {
    started_at: Instant,
    /// Whether the caller has decided to fail it.
    is_abandoned: bool,
    /// Whether it is a payment's part that is not irrevocable yet. It always gets the long timeout.
    is_part: bool,
    /// The value of its budgets.
    budget_sat: u64,
}

impl BudgetIndex {
    /// Starts and ends the stalls of the incoming HTLCs of `channel`, which is that of `state`.
    pub(super) fn update_stalls(&mut self, state: &SlotState, channel: &Channel, now: Instant) {
        let slot = state.slot;
        let previous = self
            .stalls
            .extract_if(build_incoming_htlc_id_range(slot), |_, _| true);
        let previous = BTreeMap::from_iter(previous);
        for live in &channel.htlcs {
            let htlc_id = live.htlc.id;
            let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
            let known = previous.get(&incoming_htlc_id);
            let is_abandoned = known.is_some_and(|stall| stall.is_abandoned);
            if !is_stalled(channel, live, is_abandoned) {
                continue;
            }
            let budgets = (state.budgets.iter())
                .filter(|budget| budget.get_incoming_htlc() == Some(&live.htlc));
            let budget_sat = budgets.fold(0u64, |total_sat, budget| {
                total_sat.saturating_add(budget.compute_value_sat())
            });
            if budget_sat > 0 || self.unbudgeted.get_amount_sat(incoming_htlc_id) > 0 {
                let stall = Stall {
                    started_at: known.map_or(now, |stall| stall.started_at),
                    is_abandoned,
                    is_part: !is_abandoned
                        && live.removal.is_none()
                        && live.get_circuit().is_none(),
                    budget_sat,
                };
                self.stalls.insert(incoming_htlc_id, stall);
            }
        }
    }

    /// Returns the stalls to bar at `now`, by slot, and restarts their timeouts.
    fn take_due_stalls(
        &mut self,
        max_unbudgeted_sat: u64,
        now: Instant,
    ) -> BTreeMap<Slot, Vec<(u64, bool)>> {
        let (mut budget_sat, mut unbudgeted_sat) = (0u64, 0);
        for (&incoming_htlc_id, stall) in &self.stalls {
            if now - stall.started_at >= STALL_TIMEOUT {
                budget_sat = budget_sat.saturating_add(stall.budget_sat);
                unbudgeted_sat += self.unbudgeted.get_amount_sat(incoming_htlc_id);
            }
        }
        let is_costly = budget_sat > self.allocator.inventory.get_total_sat() / 100
            || unbudgeted_sat > max_unbudgeted_sat / 100;
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (incoming_htlc_id, stall) in &mut self.stalls {
            let timeout = match is_costly && !stall.is_part {
                true => STALL_TIMEOUT,
                false => LONG_STALL_TIMEOUT,
            };
            if now - stall.started_at >= timeout {
                stall.started_at = now;
                (due.entry(incoming_htlc_id.slot).or_default())
                    .push((incoming_htlc_id.htlc_id, stall.is_abandoned));
            }
        }
        due
    }
}

impl Client {
    /// Declares that the caller will fail the incoming HTLC `htlc_id` of `slot`. If that failure is not
    /// irrevocable within seconds, the client may remove the HTLC's circuit and bar it from circuits in a
    /// step of its own, which frees its backing.
    pub fn abandon_htlc(&self, slot: Slot, htlc_id: u64) {
        let abandon = |index: &mut BudgetIndex| {
            let (state, now) = (self.get_state(slot)?, Instant::now());
            let channel = state.channel.as_ref()?;
            let stall = Stall {
                started_at: now,
                is_abandoned: true,
                is_part: false,
                budget_sat: 0,
            };
            let known = index.stalls.entry(IncomingHtlcId { slot, htlc_id });
            known.or_insert(stall).is_abandoned = true;
            index.update_stalls(&state, channel, now);
            Some(())
        };
        self.with_index(abandon).ok();
    }

    /// Starts to bar the HTLCs whose timeouts have passed. The time without a quorum does not count.
    pub(super) fn bar_stalled_htlcs(&self, index: &mut BudgetIndex) {
        let now = Instant::now();
        if !self.is_available() || self.is_suspended() {
            return (index.stalls.values_mut()).for_each(|stall| stall.started_at = now);
        }
        let max_unbudgeted_sat = self.get_settings().limits.max_unbudgeted_sat;
        for (slot, stalls) in index.take_due_stalls(max_unbudgeted_sat, now) {
            if self
                .get_state(slot)
                .is_none_or(|state| self.is_closing(&state))
            {
                // A closing channel's outputs are retired instead.
                (index
                    .stalls
                    .extract_if(build_incoming_htlc_id_range(slot), |_, _| true))
                .for_each(drop);
                continue;
            }
            self.spawn(async move |client| {
                if let Err(error) = client.bar_stalls(slot, &stalls).await {
                    tracing::debug!(slot, "cannot bar stalled HTLCs from routes: {error}");
                }
            });
        }
    }

    /// Bars those of `stalls`, each an id and whether it is abandoned, that are still stalled.
    async fn bar_stalls(&self, slot: Slot, stalls: &[(u64, bool)]) -> Result<()> {
        let mut cancellations = BTreeMap::<_, Vec<_>>::new();
        let state = self.require_state(slot)?;
        for circuit in iter_stalled(&state, stalls).filter_map(LiveHtlc::get_circuit) {
            let operations = vec![Operation::CancelOfferId(circuit.offer_id)];
            if self.dry_run(circuit.slot, &operations).is_ok() {
                cancellations
                    .entry(circuit.slot)
                    .or_default()
                    .push(operations);
            }
        }
        for (outgoing_slot, groups) in cancellations {
            if let Err(error) = self.run_valid_groups(outgoing_slot, |_| groups).await {
                tracing::debug!(
                    outgoing_slot,
                    "cannot cancel stalled HTLCs' tickets: {error}"
                );
            }
        }
        let list_bars = |state: &SlotState| {
            Vec::from_iter(iter_stalled(state, stalls).map(|live| {
                let (htlc_id, evidence) = (live.htlc.id, Evidence::Certified);
                let unroute =
                    (live.get_circuit()).map(|_| Operation::UnrouteHtlc { htlc_id, evidence });
                Vec::from_iter(
                    unroute
                        .into_iter()
                        .chain([Operation::BarCircuits { htlc_id }]),
                )
            }))
        };
        if self.run_valid_groups(slot, list_bars).await? {
            tracing::info!(
                slot,
                "barred stalled HTLCs from routes to free their backing"
            );
        }
        Ok(())
    }

    /// Certifies a step with those of the groups of operations that pass a dry run on their own. Returns
    /// whether there was one.
    async fn run_valid_groups(
        &self,
        slot: Slot,
        list_groups: impl FnOnce(&SlotState) -> Vec<Vec<Operation>>,
    ) -> Result<bool> {
        let (mut driver, state) = StepDriver::prepare_own_step(self, slot).await?;
        let mut groups = list_groups(&state);
        groups.retain(|operations| self.dry_run(slot, operations).is_ok());
        if !groups.is_empty() {
            driver.run_own_step(groups.concat()).await?;
        }
        Ok(!groups.is_empty())
    }
}

/// Tells whether `live` is an incoming HTLC whose backing only a message of the peer would use or free.
fn is_stalled(channel: &Channel, live: &LiveHtlc, is_abandoned: bool) -> bool {
    matches!(live.link, HtlcRouting::Incoming(_))
        && !live.is_fulfilled()
        && (is_abandoned || live.removal.is_some() || !channel.is_irrevocable(live))
}

fn iter_stalled<'a>(
    state: &'a SlotState,
    stalls: &[(u64, bool)],
) -> impl Iterator<Item = &'a LiveHtlc> {
    stalls.iter().filter_map(|&(htlc_id, is_abandoned)| {
        let channel = state.channel.as_ref()?;
        (channel.find_htlc(Side::Remote, htlc_id))
            .filter(|live| is_stalled(channel, live, is_abandoned))
    })
}
