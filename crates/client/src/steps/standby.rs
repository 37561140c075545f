//! A step goes to the voters that can form its quorum in time, and the other devices stand by.
//!
//! A device on standby gets the step with its certificate, and records it without a curve
//! operation. The price is a timeout if a member of the quorum stalls. So at a low rate, a device
//! that would vote before that timeout casts a spare vote. See `journal/standby-devices.md`.
//!
//! No I/O and no clock.

use std::time::Duration;

use lnquorum_crypto::{DeviceSet, VoterSet};
use lnquorum_protocol::{Cluster, VoterIndex};
use tokio::time::Instant;

use crate::links::latency::Ranking;

/// A vote is late after this many times the duration of the first votes, plus [`LATE_MARGIN`].
const LATE_FACTOR: u32 = 2;
const LATE_MARGIN: Duration = Duration::from_millis(10);

/// The devices that are asked for a vote on one step only if others fail or are late.
/// The default has none, for a step that goes to all voters.
#[derive(Default)]
pub(crate) struct Standby {
    /// The devices that have not been asked, fastest first.
    devices: Vec<VoterIndex>,
    /// The devices whose votes would not be late.
    near_devices: DeviceSet,
    /// The voters whose votes are to form the quorum.
    expected_voters: VoterSet,
    started_at: Option<Instant>,
    /// The number of votes that arrive even if K-1 voters stall.
    reference_vote_count: usize,
    late_at: Option<Instant>,
}

impl Standby {
    /// Chooses one quorum with `signers`, whose shares the step needs, and lets the other devices
    /// of `ranking` stand by. `responds_within` tells whether a witness responds within a given time.
    /// Returns `None` if too few voters remain for a quorum.
    pub fn plan(
        cluster: &Cluster,
        ranking: &Ranking,
        signers: DeviceSet,
        now: Instant,
        responds_within: impl Fn(VoterIndex, Duration) -> bool,
        advance_rotation: impl FnOnce() -> usize,
    ) -> Option<Self> {
        let (quorum, signer_count) = (cluster.quorums().update, cluster.threshold().k().into());
        let fastest = ranking.select_signers(signer_count, DeviceSet::EMPTY, 0)?;
        let max_latency = ranking.get_latency(fastest) * LATE_FACTOR + LATE_MARGIN;
        let voters = (0..).take(cluster.voters().len());
        let mut asked: VoterSet = voters
            .filter(|&voter| !cluster.is_device(voter) && responds_within(voter, max_latency))
            .chain(signers.iter())
            .collect();
        let missing_count = quorum.saturating_sub(asked.len());
        if missing_count > 0 {
            let devices = ranking.select_signers(missing_count, signers, advance_rotation())?;
            asked.0 |= devices.0;
        }
        // Slow witnesses, and devices that are down or starting, are proposed to as usual.
        let others = ranking.iter_devices();
        Some(Self {
            devices: others.filter(|device| !asked.contains(*device)).collect(),
            near_devices: ranking.list_devices_within(max_latency),
            expected_voters: asked,
            started_at: Some(now),
            reference_vote_count: quorum + 1 - signer_count,
            late_at: None,
        })
    }

    /// Leaves only those devices on standby whose votes would be late anyway.
    pub fn request_spare_votes(&mut self) {
        (self.devices).retain(|device| !self.near_devices.contains(*device));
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

    /// Returns how many votes after the first `vote_count` start the timeout, unless it has started.
    pub fn count_votes_until_timeout(&self, vote_count: usize) -> Option<usize> {
        (self.late_at.is_none() && !self.devices.is_empty())
            .then(|| self.reference_vote_count.saturating_sub(vote_count))
    }

    /// Records that the step has `vote_count` votes.
    pub fn record_votes(&mut self, vote_count: usize, now: Instant) {
        if vote_count >= self.reference_vote_count && self.late_at.is_none() {
            self.restart_timeout(now);
        }
    }

    /// Removes the devices to ask now: all after a failure, and one for each late vote.
    pub fn take_due_devices(
        &mut self,
        has_failure: bool,
        missing_count: usize,
        now: Instant,
    ) -> Vec<VoterIndex> {
        if has_failure {
            return std::mem::take(&mut self.devices);
        }
        if self.late_at.is_none_or(|late_at| now < late_at) {
            return Vec::new();
        }
        self.restart_timeout(now);
        let count = missing_count.min(self.devices.len());
        self.devices.drain(..count).collect()
    }

    fn restart_timeout(&mut self, now: Instant) {
        self.late_at = (self.started_at)
            .map(|started_at| started_at + (now - started_at) * LATE_FACTOR + LATE_MARGIN);
    }
}
