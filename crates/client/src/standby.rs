//! Under high load, a step goes to one quorum only, and the other devices stand by.
//!
//! A device on standby gets the step with its certificate, and records it without a curve
//! operation. The price is a timeout if a member of the quorum stalls, so under ordinary load every
//! voter gets every step, unless that holds a large commitment. See `journal/standby-devices.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, VoterSet};
use lnquorum_protocol::VoterIndex;
use tokio::time::Instant;

use crate::Client;

/// A vote is late after this many times the duration of the first votes, plus [`LATE_MARGIN`].
const LATE_FACTOR: u32 = 2;
const LATE_MARGIN: Duration = Duration::from_millis(10);

/// The devices that are asked for a vote on one step only if others fail or are late.
pub(crate) struct Standby {
    /// The devices that have not been asked, fastest first.
    devices: Vec<VoterIndex>,
    /// The voters whose votes are to form the quorum.
    expected_voters: VoterSet,
    started_at: Instant,
    /// The number of votes that arrive even if K-1 voters stall.
    reference_vote_count: usize,
    late_at: Option<Instant>,
}

impl Standby {
    /// Returns a value without devices, for a step that goes to all voters.
    pub fn new_empty() -> Self {
        Self {
            devices: Vec::new(),
            expected_voters: VoterSet::EMPTY,
            started_at: Instant::now(),
            reference_vote_count: 0,
            late_at: None,
        }
    }

    pub fn get_expected_voters(&self) -> VoterSet {
        self.expected_voters
    }

    pub fn list_devices(&self) -> DeviceSet {
        self.devices.iter().copied().collect()
    }

    /// Returns when the missing votes are late. That is relative to the first votes on this step,
    /// because asking more devices when all are overloaded would only add to the load.
    pub fn get_late_time(&self) -> Option<Instant> {
        self.late_at.filter(|_| !self.devices.is_empty())
    }

    /// Records that the step has `vote_count` votes.
    pub fn record_votes(&mut self, vote_count: usize) {
        if vote_count >= self.reference_vote_count && self.late_at.is_none() {
            self.restart_timeout();
        }
    }

    /// Removes the devices to ask now: all after a failure, and one for each late vote.
    pub fn take_due_devices(&mut self, has_failure: bool, missing_count: usize) -> Vec<VoterIndex> {
        if has_failure {
            return std::mem::take(&mut self.devices);
        }
        if self.late_at.is_none_or(|late_at| Instant::now() < late_at) {
            return Vec::new();
        }
        self.restart_timeout();
        let count = missing_count.min(self.devices.len());
        self.devices.drain(..count).collect()
    }

    fn restart_timeout(&mut self) {
        self.late_at =
            Some(self.started_at + self.started_at.elapsed() * LATE_FACTOR + LATE_MARGIN);
    }
}

impl Client {
    /// Chooses the devices that stand by for one step. The outputs of the step need `signers`.
    /// A step that `is_large` is a high load by itself.
    /// Returns `None` if the step goes to all voters.
    pub(crate) fn plan_standby(&self, signers: DeviceSet, is_large: bool) -> Option<Standby> {
        self.sample_backlog();
        if !is_large && !self.is_load_high() {
            return None;
        }
        let (ranking, now) = (self.rank_devices(), Instant::now());
        let fastest = ranking.select_signers(self.get_signer_count(), DeviceSet::EMPTY, 0)?;
        let max_latency = ranking.get_latency(fastest) * LATE_FACTOR + LATE_MARGIN;
        let is_prompt = |voter: &VoterIndex| {
            self.is_responding(*voter)
                && self.lock_link(*voter).latency.estimate_latency(now) <= max_latency
        };
        let witnesses = self.list_voters().difference(self.list_devices().into());
        let mut asked: VoterSet = witnesses
            .iter()
            .filter(is_prompt)
            .chain(signers.iter())
            .collect();
        let quorum = self.cluster().quorums().update;
        let missing_count = quorum.saturating_sub(asked.len());
        if missing_count > 0 {
            let rotation = self.shared.signer_rotation.fetch_add(1, Ordering::Relaxed);
            asked.0 |= ranking
                .select_signers(missing_count, DeviceSet(asked.0), rotation)?
                .0;
        }
        // Slow witnesses, and devices that are down or starting, are proposed to as usual.
        let others = ranking.iter_devices();
        Some(Standby {
            devices: others.filter(|device| !asked.contains(*device)).collect(),
            expected_voters: asked,
            started_at: now,
            reference_vote_count: quorum + 1 - self.get_signer_count(),
            late_at: None,
        })
    }
}
