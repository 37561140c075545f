//! Availability, and the client's view of each voter.

use std::fmt::Display;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{DeviceSet, VoterSet};
use lnquorum_protocol::{FeeReserveUsage, VoterIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::error::{ClientError, Result};
use crate::links::latency::{Candidate, Ranking};
use crate::links::link::LinkState;
use crate::{Client, HtlcRefusal};

/// A voter that sends heartbeats, but answers nothing for this long, does not count toward a quorum.
/// Losing the quorum disconnects every peer, so the timeout must outlast a stalled disk.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// How long after an invalid response a device signs only if no other can.
const DISTRUST_PERIOD: Duration = Duration::from_secs(60);

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);

/// A snapshot of what the client has observed since its start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// Whether new steps are accepted.
    pub is_available: bool,
    /// Whether [`Client::check_watchtowers`] passes.
    pub has_current_watchtower: bool,
    /// The version of the settings that new steps name. It follows an amendment within seconds.
    pub settings_version: u32,
    /// The voters, by index.
    pub voters: Vec<VoterHealth>,
    /// Pairs of voters that disagree on a term point or a vote mask. One of each pair is faulty.
    pub disputes: Vec<(VoterIndex, VoterIndex)>,
    /// Key slots that can be reserved without all N devices.
    pub free_slot_count: u64,
    /// Why the last refill of the slot pool failed, if it did.
    pub slot_pool_error: Option<String>,
    /// Why forwards were refused in the last minute.
    pub recent_refusals: Vec<HtlcRefusal>,
    /// See [`Client::lacks_budget_statements`].
    #[serde(default)]
    pub lacks_budget_statements: bool,
    /// The fee reserve, if the client's ledger view has its balance.
    pub fee_reserve: Option<FeeReserveUsage>,
}

/// The client's view of one voter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct VoterHealth {
    /// Whether and how it responds.
    pub state: VoterState,
    /// Its current response time.
    pub latency_us: u64,
    /// The certified steps that it has reported.
    pub step_count: Option<u64>,
    /// Slots whose latest certified state it may lack.
    pub lagging_slot_count: u64,
    /// Its invalid responses.
    pub fault_count: u64,
    /// What was wrong with the last one.
    pub last_fault: Option<String>,
    /// The height of its ledger view, unless that is stale.
    pub ledger_height: Option<u32>,
    /// How far its clock is ahead of this host's, if it is connected.
    pub clock_offset_s: Option<i64>,
}

/// Whether and how a voter responds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoterState {
    /// Not connected.
    Down,
    /// Connected, but it answers nothing.
    Silent,
    /// It waits for the reports of other voters, or has not accepted this process's epoch.
    Starting,
    /// It is frozen for recovery.
    Frozen,
    /// It votes, but much later than the fastest K devices.
    Slow,
    /// It votes.
    Ready,
    /// It has lost its store, and waits for the reports of voters that have theirs.
    Lost,
    /// It has sealed its records for a rotation. It signs claims, but casts no vote.
    Sealed,
    /// It has `dormant = true`, and gets almost no request until this coordinator needs it.
    Dormant,
}

impl LinkState {
    /// Returns the state, without telling `Slow` from `Ready`.
    fn get_voter_state(&self, now: Instant) -> VoterState {
        match &self.status {
            _ if !self.has_connection() => VoterState::Down,
            _ if self.is_transport_silent => VoterState::Silent,
            _ if self.get_silence(now) >= SILENCE_TIMEOUT => VoterState::Silent,
            _ if self.dormancy.is_dormant => VoterState::Dormant,
            Some(status) if status.freeze.is_some() => VoterState::Frozen,
            Some(status) if status.has_lost_state => VoterState::Lost,
            _ if self.is_started() && self.epoch.is_claimed() => VoterState::Ready,
            _ => VoterState::Starting,
        }
    }
}

impl Client {
    /// Tells whether the client has recovered, its log works and an update quorum responds.
    pub fn is_available(&self) -> bool {
        *self.shared.availability.borrow()
    }

    /// Returns a receiver of [`Self::is_available`].
    pub fn subscribe_availability(&self) -> watch::Receiver<bool> {
        self.shared.availability.subscribe()
    }

    /// Returns the result of `call`, or the error of a refused request as soon as `call` would have
    /// to wait while there is no quorum. A step that `call` has logged continues.
    pub async fn run_while_available<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let wait_for_error = async {
            let mut availability = self.subscribe_availability();
            loop {
                self.check_availability()?;
                let changed = availability.changed().await;
                changed.map_err(|_| ClientError::from_shutdown())?;
            }
        };
        tokio::select! {
            biased;
            result = call => result,
            error = wait_for_error => error,
        }
    }

    /// [`Self::run_while_available`] for a `call` that needs only a close quorum.
    pub async fn run_while_reachable<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let wait_for_error = async {
            let quorum = self.cluster().quorums().close;
            loop {
                tokio::time::sleep(MONITOR_INTERVAL).await;
                let voters = self.list_voters().iter();
                let reachable_count = voters.filter(|&voter| self.is_reachable(voter)).count();
                if reachable_count < quorum {
                    return ClientError::from_unavailable(format_args!(
                        "{reachable_count} voters are reachable, but the close quorum is {quorum}"
                    ));
                }
            }
        };
        tokio::select! {
            biased;
            result = call => result,
            error = wait_for_error => Err(error),
        }
    }

    /// Returns [`Health::recent_refusals`].
    pub fn list_recent_refusals(&self) -> Vec<HtlcRefusal> {
        self.shared.activity.list_recent_refusals(Instant::now())
    }

    /// Returns the client's view of the cluster. It reads the state of every slot.
    pub fn get_health(&self) -> Health {
        let now = Instant::now();
        let slow_threshold = self
            .rank_devices()
            .compute_slow_threshold(self.get_signer_count());
        let mut disputes = Vec::new();
        let describe_voter = |voter| {
            let clock_offset_s = self.get_clock_offset_s(voter);
            let link = self.lock_link(voter);
            let latency = link.latency.estimate_latency(now);
            disputes.extend(link.faults.disputed_by.iter().map(|other| (voter, other)));
            let is_sealed = (link.status.as_ref())
                .is_some_and(|status| status.is_sealed && status.reporters.is_none());
            VoterHealth {
                state: match link.get_voter_state(now) {
                    // A sealed voter refuses the node's epoch.
                    VoterState::Ready | VoterState::Starting if is_sealed => VoterState::Sealed,
                    VoterState::Ready if latency > slow_threshold => VoterState::Slow,
                    state => state,
                },
                latency_us: latency.as_micros().try_into().unwrap_or(u64::MAX),
                step_count: link.get_last_status().map(|status| status.step_count),
                lagging_slot_count: link.lagging_slots.len() as u64,
                fault_count: link.faults.count,
                last_fault: link.faults.last_reason.clone(),
                ledger_height: link.status.as_ref().and_then(|status| status.ledger_height),
                clock_offset_s: clock_offset_s.filter(|_| link.has_connection()),
            }
        };
        let voters = self.list_voters().iter().map(describe_voter).collect();
        let (free_slot_count, slot_pool_error) = self.shared.slot_pool.get_summary();
        let states = self.list_states();
        Health {
            is_available: self.is_available(),
            has_current_watchtower: self.check_watchtowers().is_ok(),
            settings_version: self.get_settings().version,
            voters,
            disputes,
            free_slot_count,
            slot_pool_error,
            recent_refusals: self.list_recent_refusals(),
            lacks_budget_statements: self.lacks_budget_statements(),
            fee_reserve: self.with_validation_context(&self.get_settings(), |validation_context| {
                validation_context.compute_reserve_usage(&states)
            }),
        }
    }

    /// Refuses new work while there is no quorum.
    pub(crate) fn check_availability(&self) -> Result<()> {
        if self.is_available() {
            return Ok(());
        }
        self.check_unfenced()?;
        self.check_log()?;
        self.check_not_yielding()?;
        if !self.has_quorum_reports() {
            return Err(ClientError::from_unavailable(
                "the client is waiting for the voters' reports",
            ));
        }
        let (ready_count, quorum) = (self.count_ready_voters(), self.cluster().quorums().update);
        Err(ClientError::Unavailable(format!(
            "{ready_count} voters are ready, but the update quorum is {quorum}"
        )))
    }

    pub(crate) fn update_availability(&self) {
        self.shared.availability.send_if_modified(|current| {
            let is_available = self.has_quorum_reports()
                && !self.is_fenced()
                && !self.is_yielding()
                && self.check_log().is_ok()
                && self.count_ready_voters() >= self.cluster().quorums().update;
            std::mem::replace(current, is_available) != is_available
        });
    }

    /// Ranks the devices that produce outputs.
    pub(crate) fn rank_devices(&self) -> Ranking {
        let now = Instant::now();
        let candidates = self.list_devices().iter().filter_map(|device| {
            let link = self.lock_link(device);
            link.is_signing().then(|| Candidate {
                outstanding_count: link.latency.count_outstanding(),
                // A silent device must not rank before a liar that responds.
                is_distrusted: link.get_voter_state(now) == VoterState::Silent
                    || (link.faults.distrusted_until).is_some_and(|until| now < until),
                latency: link.latency.estimate_latency(now),
                device,
            })
        });
        Ranking::new(candidates.collect())
    }

    /// Tells whether `voter` is connected, caught up and not silent.
    pub(crate) fn is_responding(&self, voter: VoterIndex) -> bool {
        self.lock_link(voter).get_voter_state(Instant::now()) == VoterState::Ready
    }

    /// Tells whether `voter` is connected and not silent.
    pub(super) fn is_reachable(&self, voter: VoterIndex) -> bool {
        let state = self.lock_link(voter).get_voter_state(Instant::now());
        !matches!(state, VoterState::Down | VoterState::Silent)
    }

    /// Tells whether a device is distrusted, or has ever been in a dispute.
    pub(crate) fn has_suspect_device(&self) -> bool {
        let now = Instant::now();
        self.list_devices().iter().any(|device| {
            let faults = &self.lock_link(device).faults;
            faults.disputed_by != VoterSet::EMPTY
                || faults.distrusted_until.is_some_and(|until| now < until)
        })
    }

    /// Records that `voter` sent something that no honest voter sends.
    pub(crate) fn report_fault(&self, voter: VoterIndex, reason: impl Display) {
        let mut link = self.lock_link(voter);
        link.faults.count += 1;
        link.faults.last_reason = Some(reason.to_string());
        link.faults.distrusted_until = Some(Instant::now() + DISTRUST_PERIOD);
        if link.faults.count.is_power_of_two() {
            tracing::warn!(
                voter,
                fault_count = link.faults.count,
                "faulty voter: {reason}"
            );
        }
    }

    /// Avoids `devices` for closing nonces for a while, after a failure that proves no fault. Their
    /// rank stays, or other outputs could wait for K-1 slow devices.
    pub(crate) fn avoid_signers(&self, devices: DeviceSet) {
        for device in devices.iter() {
            self.lock_link(device).faults.avoided_until = Some(Instant::now() + DISTRUST_PERIOD);
        }
    }

    /// Lists the devices of [`Self::avoid_signers`], and the silent ones.
    pub(crate) fn list_avoided_signers(&self) -> DeviceSet {
        let now = Instant::now();
        let is_avoided = |device: &VoterIndex| {
            let link = self.lock_link(*device);
            link.get_voter_state(now) == VoterState::Silent
                || link.faults.avoided_until.is_some_and(|until| now < until)
        };
        self.list_devices().iter().filter(is_avoided).collect()
    }

    /// Records that two voters disagree on `subject`.
    pub(crate) fn report_dispute(&self, first: VoterIndex, second: VoterIndex, subject: &str) {
        if self
            .lock_link(first.min(second))
            .faults
            .disputed_by
            .insert(first.max(second))
        {
            tracing::warn!(first, second, "two voters disagree on {subject}");
        }
    }

    /// Expires requests and notices silent voters.
    pub(crate) async fn run_monitor(self) {
        loop {
            self.measure_view_outage();
            let started_at = Instant::now();
            tokio::time::sleep(MONITOR_INTERVAL).await;
            // If this process was stalled, the responses are waiting in its sockets.
            let was_stalled = started_at.elapsed() > 10 * MONITOR_INTERVAL;
            for link in &self.shared.links {
                if was_stalled {
                    link.lock().restart_silence(Instant::now());
                    continue;
                }
                link.lock()
                    .expire_requests(Instant::now(), self.shared.options.request_timeout);
            }
            self.update_dormancy();
            self.update_availability();
        }
    }

    pub(super) fn count_ready_voters(&self) -> usize {
        self.count_voters(|state| state == VoterState::Ready)
    }

    fn count_voters(&self, is_counted: impl Fn(VoterState) -> bool) -> usize {
        let now = Instant::now();
        let states = self
            .shared
            .links
            .iter()
            .map(|link| link.lock().get_voter_state(now));
        states.filter(|state| is_counted(*state)).count()
    }
}
