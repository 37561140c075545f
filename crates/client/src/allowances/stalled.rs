//! Bars stalled incoming HTLCs from routes, which is the evidence that releases their allowances.
//!
//! A peer that withholds its revocation, or leaves, keeps its HTLC in the channel until the expiry.
//! The timeout only decides when the bar is proposed: voters release on the certified bar alone.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_protocol::{Evidence, Operation, Slot, SlotState};
use tokio::time::{Instant, sleep};

use super::{UPKEEP_INTERVAL, is_worth_a_step};
use crate::error::Result;
use crate::steps::driver::StepDriver;
use crate::{Client, StepRequest};

/// How long an HTLC may take to become irrevocable, or its failure to be signed.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// An incoming HTLC that is stalled unless its channel advances within [`STALL_TIMEOUT`].
#[derive(Clone, Copy)]
pub(super) struct StallCandidate {
    slot: Slot,
    htlc_id: u64,
    queued_at: Instant,
    /// Whether the caller has decided to fail it.
    is_abandoned: bool,
}

impl StallCandidate {
    pub fn new(slot: Slot, htlc_id: u64, now: Instant) -> Self {
        Self {
            slot,
            htlc_id,
            queued_at: now,
            is_abandoned: false,
        }
    }

    /// Returns the operations that bar the HTLC, or `None` if `state` shows that it has advanced.
    fn build_operations(&self, state: &SlotState) -> Option<Vec<Operation>> {
        let (channel, htlc_id) = (state.channel.as_ref()?, self.htlc_id);
        let live = (channel.find_htlc(Side::Remote, htlc_id))
            .filter(|live| live.is_routable() && live.removal.is_none())?;
        let evidence = Evidence::Certified;
        let unroute = (live.get_route()).map(|_| Operation::UnrouteHtlc { htlc_id, evidence });
        let is_stalled = self.is_abandoned || (unroute.is_none() && !channel.is_irrevocable(live));
        is_stalled.then(|| {
            Vec::from_iter(
                unroute
                    .into_iter()
                    .chain([Operation::BarRoutes { htlc_id }]),
            )
        })
    }
}

impl Client {
    /// Declares that the caller will fail the incoming HTLC `htlc_id` of `slot`. If the failure is
    /// not signed within seconds, the client may remove the HTLC's released route and bar it from
    /// routes in a step of its own, which returns its allowance.
    pub fn abandon_htlc(&self, slot: Slot, htlc_id: u64) {
        if self.uses_fee_outputs() {
            return self.abandon_backing(slot, htlc_id);
        }
        let mut plan = self.shared.allowances.plan.lock();
        plan.stall_candidates.push_back(StallCandidate {
            is_abandoned: true,
            ..StallCandidate::new(slot, htlc_id, Instant::now())
        });
    }

    /// Bars the stalled HTLCs whenever their allowances together are worth a step. It never returns.
    pub(super) async fn run_stall_monitor(&self) {
        let mut stalled = BTreeMap::new();
        loop {
            sleep(UPKEEP_INTERVAL).await;
            let is_due =
                |candidate: &mut StallCandidate| candidate.queued_at.elapsed() >= STALL_TIMEOUT;
            let table = {
                let mut plan = self.shared.allowances.plan.lock();
                while let Some(candidate) = plan.stall_candidates.pop_front_if(is_due) {
                    stalled.insert((candidate.slot, candidate.htlc_id), candidate);
                }
                plan.table.clone()
            };
            let mut total_msat = 0u64;
            stalled.retain(|&(slot, htlc_id), candidate| {
                let allowance = (table.get_allowances(slot).iter())
                    .find(|allowance| !allowance.is_window() && allowance.has_id(htlc_id))
                    .filter(|_| {
                        (self.get_state(slot))
                            .is_some_and(|state| candidate.build_operations(&state).is_some())
                    });
                total_msat =
                    total_msat.saturating_add(allowance.map_or(0, |found| found.amount_msat));
                allowance.is_some()
            });
            if !self.with_current_validation_context(|validation_context| {
                is_worth_a_step(total_msat, validation_context)
            }) {
                continue;
            }
            let candidates = Vec::from_iter(std::mem::take(&mut stalled).into_values());
            for candidates in candidates.chunk_by(|first, second| first.slot == second.slot) {
                let candidates = candidates.to_vec();
                self.spawn(async move |client| client.bar_until_done(&candidates).await);
            }
        }
    }

    /// Bars `candidates`, which are of one slot.
    async fn bar_until_done(&self, candidates: &[StallCandidate]) {
        let slot = candidates[0].slot;
        while let Err(error) = self.bar_htlcs(slot, candidates).await {
            tracing::debug!(slot, "cannot bar stalled HTLCs from routes: {error}");
            if !error.is_retryable() {
                return;
            }
            sleep(STALL_TIMEOUT).await;
        }
    }

    async fn bar_htlcs(&self, slot: Slot, candidates: &[StallCandidate]) -> Result<()> {
        self.check_proposing()?;
        let entry = self.require_entry(slot)?;
        let mut driver = StepDriver::lock_entry(self, slot, entry.clone()).await;
        driver.finish_pending_steps().await?;
        let state = self.require_state(slot)?;
        let operations: Vec<_> = (candidates.iter())
            .filter_map(|candidate| candidate.build_operations(&state))
            .filter(|operations| self.dry_run(slot, operations).is_ok())
            .flatten()
            .collect();
        if operations.is_empty() {
            return Ok(());
        }
        // The caller's note describes its commitments and messages, which this step leaves unchanged.
        let note = (entry.data.lock().note.clone())
            .filter(|(header, _)| header.sequence == state.sequence);
        let request = StepRequest {
            slot,
            operations,
            note: note.map(|(_, bytes)| bytes).unwrap_or_default(),
            peer_nonce: None,
        };
        driver.run_step(request).await?;
        tracing::info!(
            slot,
            "barred stalled HTLCs from routes to release their allowances"
        );
        Ok(())
    }
}
