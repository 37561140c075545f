//! The link to a voter with `dormant = true`. See `journal/dormant-voters.md`.
//!
//! A dormant link fails almost every request at once, as a link that is down does. So dormancy only
//! loses messages, and no safety rule depends on it. Each coordinator decides for its own link.

use std::mem;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lnquorum_protocol::{Dormancy, Request, VoterIndex, VoterStatus};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Client;
use crate::links::link::LinkState;

/// The time between two status polls on a dormant link.
pub(crate) const DORMANT_STATUS_INTERVAL: Duration = Duration::from_secs(20);

/// How many request timeouts an activation outlasts its cause.
const ACTIVATION_TIMEOUT_COUNT: u32 = 6;

/// This coordinator's reasons to activate the dormant voter.
#[derive(Default)]
pub(crate) struct Activation {
    /// Whether any voter has had `dormant = true`. Without one, nothing else here is evaluated.
    is_enabled: AtomicBool,
    /// Whether this process is a source of blocks, which a light voter needs once the node activates it.
    pub is_block_source: AtomicBool,
    /// See [`Client::disable_dormancy`].
    is_disabled: AtomicBool,
    times: Mutex<ActivationTimes>,
}

#[derive(Default)]
struct ActivationTimes {
    active_until: Option<Instant>,
    /// Since when some other voter has been unhealthy.
    unhealthy_since: Option<Instant>,
}

/// The dormancy of one link. All but `status` outlasts a reconnection.
#[derive(Default)]
pub(crate) struct LinkDormancy {
    /// Whether the voter's last status allowed dormancy.
    pub is_allowed: bool,
    pub is_dormant: bool,
    /// The last status on a dormant link, whose [`LinkState::status`] is `None`.
    pub status: Option<VoterStatus>,
}

impl LinkState {
    /// Tells whether the link sends `request` in its current state.
    pub(super) fn can_send(&self, request: &Request) -> bool {
        !self.dormancy.is_dormant
            || match request {
                Request::GetStatus
                | Request::SetActivation(_)
                | Request::GetSlotPoints { .. }
                | Request::GetAmendments { .. }
                | Request::AdoptAmendments(_)
                | Request::SubmitApproval(_) => true,
                Request::ClaimEpoch(_) => self.epoch.is_claim_due(),
                _ => false,
            }
    }

    /// Returns the voter's last status on this connection, also if the link is dormant.
    pub fn get_last_status(&self) -> Option<&VoterStatus> {
        self.status.as_ref().or(self.dormancy.status.as_ref())
    }

    /// Tells whether the voter supplies the share points of new key slots.
    pub fn supplies_slot_points(&self) -> bool {
        self.is_started() || self.dormancy.status.is_some()
    }

    /// Returns whether the value has changed. An activated link waits for a new status.
    fn set_dormant(&mut self, is_dormant: bool) -> bool {
        if mem::replace(&mut self.dormancy.is_dormant, is_dormant) == is_dormant {
            return false;
        }
        self.dormancy.status = self.status.take();
        // A restart of the voter would go unnoticed.
        self.nonces.clear();
        true
    }
}

impl Client {
    /// Keeps this client's link to a voter with `dormant = true` active, for a caller that needs every voter.
    pub fn disable_dormancy(&self) {
        (self.shared.activation.is_disabled).store(true, Ordering::Relaxed);
        self.update_dormancy();
    }

    /// Stores the `status` of a voter that has, or has had, `dormant = true`. Returns `false` for any other.
    pub(crate) fn store_dormant_status(&self, link: &mut LinkState, status: &VoterStatus) -> bool {
        link.dormancy.is_allowed = status.dormancy != Dormancy::Disabled;
        if link.dormancy.is_allowed {
            (self.shared.activation.is_enabled).store(true, Ordering::Relaxed);
        } else {
            link.set_dormant(false);
        }
        if link.dormancy.is_dormant {
            link.dormancy.status = Some(status.clone());
        }
        link.dormancy.is_dormant
    }

    /// Tells `voter` the state of its link, if it has `dormant = true`. Returns whether that is dormant.
    pub(crate) fn send_activation(&self, voter: VoterIndex) -> bool {
        let link = self.lock_link(voter);
        let (is_allowed, is_dormant) = (link.dormancy.is_allowed, link.dormancy.is_dormant);
        drop(link);
        if is_allowed {
            // The next status poll repeats a request that fails.
            drop(self.call(voter, Request::SetActivation(!is_dormant)));
        }
        is_dormant
    }

    /// Returns how long a call waits for its quorum before it activates the dormant voter.
    pub(crate) fn get_activation_delay(&self) -> Duration {
        self.shared.options.request_timeout / 4
    }

    /// Activates the dormant voter, if there is one, or extends its activation.
    pub(crate) fn activate_dormant_voter(&self) {
        if self.shared.activation.is_enabled.load(Ordering::Relaxed) {
            self.extend_activation();
            self.update_dormancy();
        }
    }

    /// Runs `call`, and activates the dormant voter while that is late.
    pub(crate) async fn activate_if_late<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        loop {
            match timeout(self.get_activation_delay(), &mut call).await {
                Ok(result) => return result,
                Err(_) => self.activate_dormant_voter(),
            }
        }
    }

    /// Makes the link to the first voter with `dormant = true` dormant or active. Any other stays active.
    pub(crate) fn update_dormancy(&self) {
        if !self.shared.activation.is_enabled.load(Ordering::Relaxed) {
            return;
        }
        let voters = self.list_voters();
        let candidate = (voters.iter()).find(|&voter| self.lock_link(voter).dormancy.is_allowed);
        let dormant_voter = candidate.filter(|&voter| !self.is_voter_needed(voter));
        for voter in voters.iter() {
            let is_dormant = dormant_voter == Some(voter);
            if self.lock_link(voter).set_dormant(is_dormant) {
                match is_dormant {
                    true => tracing::info!(voter, "the voter is dormant"),
                    false => tracing::info!(voter, "activating the dormant voter"),
                }
                self.request_status(voter);
            }
        }
    }

    fn is_voter_needed(&self, voter: VoterIndex) -> bool {
        let (activation, now) = (&self.shared.activation, Instant::now());
        let mut others = self.list_voters();
        others.remove(voter);
        let is_healthy =
            others.iter().all(|other| self.is_healthy(other)) && !self.has_suspect_device();
        let mut times = activation.times.lock();
        times.unhealthy_since = (!is_healthy).then(|| times.unhealthy_since.unwrap_or(now));
        // A reconnection or this process's own start takes less time.
        let has_failure =
            (times.unhealthy_since).is_some_and(|since| now - since >= self.get_activation_delay());
        let is_active = times.active_until.is_some_and(|until| now < until);
        drop(times);
        let is_block_source = activation.is_block_source.load(Ordering::Relaxed);
        let needs_coordinator = self
            .lock_link(voter)
            .get_last_status()
            .is_some_and(|status| {
                let needs_blocks =
                    status.ledger_needs.is_light && status.dormancy == Dormancy::ActivatedByNode;
                status.freeze.is_some()
                    || status.is_sealed
                    || status.has_lost_state
                    || needs_blocks && is_block_source
            });
        if has_failure || self.is_suspended() || activation.is_disabled.load(Ordering::Relaxed) {
            self.extend_activation();
            return true;
        }
        let reachable_count = others
            .iter()
            .filter(|&other| self.is_reachable(other))
            .count();
        is_active || needs_coordinator || reachable_count < self.cluster().quorums().update
    }

    fn is_healthy(&self, voter: VoterIndex) -> bool {
        self.is_responding(voter)
            && (self.lock_link(voter).status.as_ref())
                .is_some_and(|status| status.ledger_height.is_some())
    }

    fn extend_activation(&self) {
        let duration = self.shared.options.request_timeout * ACTIVATION_TIMEOUT_COUNT;
        self.shared.activation.times.lock().active_until = Some(Instant::now() + duration);
    }

    /// Tells whether `voter` gets the peer secrets that it has missed. One with `dormant = true` needs
    /// them only to seal its records for a rotation, and in a recovery.
    pub(crate) fn needs_history_copy(&self, voter: VoterIndex) -> bool {
        let link = self.lock_link(voter);
        !link.dormancy.is_allowed
            || self.is_suspended()
            || (link.status.as_ref()).is_some_and(|status| status.freeze.is_some())
    }
}
