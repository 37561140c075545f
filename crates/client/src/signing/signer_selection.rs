//! Which devices may sign one subject after the failures so far, and when to give up. Among those,
//! [`crate::links::latency::Ranking`] picks the fastest. No I/O, no lock and no clock.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{CertifiedState, Missing, Refusal, Response, VoterIndex};

use crate::backoff::compute_backoff;
use crate::error::{ClientError, Result};
use crate::refusals::Refusals;

/// A session is late after twice its signers' latency, this margin, and a time for each job.
const HEDGE_MARGIN: Duration = Duration::from_millis(10);
const HEDGE_TIME_PER_JOB: Duration = Duration::from_micros(300);

/// What the sessions of one subject have found out about the devices.
#[derive(Default)]
pub(crate) struct SignerSelection {
    signer_count: usize,
    /// Devices that will not sign this subject.
    refusals: Refusals,
    /// Devices that may sign it after the next backoff.
    deferred: DeviceSet,
    /// Devices that were given what they lacked, and a second attempt at once.
    supplied: DeviceSet,
    last_refusal: Option<Refusal>,
    retry_count: u32,
}

/// What the caller does about a device's failure.
#[derive(Debug, PartialEq)]
pub(crate) enum RetryAction {
    /// Send it what it lacks, then call [`SignerSelection::record_supply`].
    Supply(Missing),
    /// Discard its pooled nonces and fetch new ones.
    ReplaceNonces,
    /// Verify and install the later state that it has sent.
    AdoptState(Arc<CertifiedState>),
}

/// Returns after how long a second session starts, given the `latency` of the first one's signers.
pub(crate) fn compute_hedge_timeout(latency: Duration, job_count: usize) -> Duration {
    latency * 2 + HEDGE_MARGIN + HEDGE_TIME_PER_JOB * job_count as u32
}

impl SignerSelection {
    pub fn new(signer_count: usize) -> Self {
        Self {
            signer_count,
            ..Self::default()
        }
    }

    /// Lists the devices that the next session leaves out. Running sessions wait for `late`.
    pub fn list_excluded(&self, late: DeviceSet) -> DeviceSet {
        DeviceSet(late.0 | self.deferred.0 | self.refusals.list_voters().0)
    }

    /// Records that `device` sent `response` instead of shares; `None` if its link failed.
    /// `is_sign_checked` tells whether the subject's sign checks cover an HTLC id.
    pub fn add_failure(
        &mut self,
        device: VoterIndex,
        response: Option<Response>,
        is_sign_checked: impl FnOnce(u64) -> bool,
    ) -> Option<RetryAction> {
        if let Some(Response::Refused(refusal)) = &response {
            self.last_refusal = Some(refusal.clone());
        }
        let action = match response {
            None => None,
            Some(Response::Refused(Refusal::NotYet(missing))) => {
                return Some(RetryAction::Supply(missing));
            }
            Some(Response::Refused(Refusal::UnknownNonce)) => Some(RetryAction::ReplaceNonces),
            // No replacement can drop this HTLC, so the device lies or has another state.
            Some(Response::Refused(Refusal::SignCheck { htlc_id, .. }))
                if !is_sign_checked(htlc_id) =>
            {
                None
            }
            Some(response) => {
                let action = match &response {
                    Response::Refused(Refusal::Superseded(certified)) => {
                        Some(RetryAction::AdoptState(certified.clone()))
                    }
                    _ => None,
                };
                self.refusals.insert(device, response);
                return action;
            }
        };
        self.deferred.insert(device);
        action
    }

    /// Records the result of [`RetryAction::Supply`]. A device is retried without a backoff only once.
    pub fn record_supply(&mut self, device: VoterIndex, can_retry_at_once: bool) {
        if !(can_retry_at_once && self.supplied.insert(device)) {
            self.deferred.insert(device);
        }
    }

    /// Excludes the devices that have sent invalid shares.
    pub fn exclude_culprits(&mut self, culprits: DeviceSet) {
        for device in culprits.iter() {
            self.refusals
                .insert(device, Response::Shares(Vec::new(), None));
        }
    }

    /// Returns how long to wait when no further session can start, and readmits the deferred
    /// devices. Fails if no wait can help.
    pub fn start_backoff(&mut self, has_running_session: bool) -> Result<Duration> {
        if !has_running_session && self.deferred.is_empty() {
            self.check_refusals()?;
        }
        self.deferred = DeviceSet::EMPTY;
        self.retry_count += 1;
        Ok(compute_backoff(self.retry_count))
    }

    /// Returns the error of a subject that is unsigned at its deadline.
    pub fn into_timeout_error(self) -> ClientError {
        if let Err(error) = self.check_refusals() {
            return error;
        }
        let cause = (self.last_refusal.map(|refusal| format!(" ({refusal})"))).unwrap_or_default();
        ClientError::Unavailable(format!(
            "timed out waiting for signature shares of K devices{cause}"
        ))
    }

    /// Fails if the refusals are final, given that no K other devices can be found. Dropping an
    /// HTLC is harmless, so one device's word suffices for that; any other refusal takes K.
    fn check_refusals(&self) -> Result<()> {
        if let Some(error) = self.refusals.find_sign_check() {
            return Err(error);
        }
        match self.refusals.check_count(self.signer_count) {
            Err(ClientError::Refused(Refusal::Superseded(_))) => Err(ClientError::Superseded),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::{Rule, Violation};

    use super::*;

    /// The only HTLC that the sign checks cover.
    const HTLC_ID: u64 = 4;

    fn add_refusal(
        selection: &mut SignerSelection,
        device: VoterIndex,
        refusal: Refusal,
    ) -> Option<RetryAction> {
        selection.add_failure(device, Some(Response::Refused(refusal)), |id| id == HTLC_ID)
    }

    fn list_excluded(selection: &SignerSelection) -> Vec<VoterIndex> {
        selection.list_excluded(DeviceSet::EMPTY).iter().collect()
    }

    fn build_sign_check(htlc_id: u64) -> Refusal {
        let violation = Violation {
            rule: Rule::KeySlot,
            limit: String::new(),
            actual: String::new(),
        };
        Refusal::SignCheck { htlc_id, violation }
    }

    #[test]
    fn backoff_readmits_devices_with_transient_failures_only() {
        let mut selection = SignerSelection::new(3);
        assert_eq!(selection.add_failure(0, None, |_| true), None);
        let action = add_refusal(&mut selection, 1, Refusal::UnknownNonce);
        assert_eq!(action, Some(RetryAction::ReplaceNonces));
        add_refusal(&mut selection, 2, Refusal::Conflict);
        selection.exclude_culprits(DeviceSet(0b01000));
        assert_eq!(
            selection.list_excluded(DeviceSet(0b10000)),
            DeviceSet(0b11111)
        );

        assert_eq!(
            selection.start_backoff(false),
            Ok(Duration::from_millis(10))
        );
        assert_eq!(list_excluded(&selection), [2, 3]);
        assert_eq!(
            selection.start_backoff(false),
            Ok(Duration::from_millis(20))
        );
    }

    #[test]
    fn supplied_device_is_retried_without_a_backoff_only_once() {
        let (mut selection, missing) = (SignerSelection::new(3), Missing::State(1));
        let action = add_refusal(&mut selection, 0, missing.into());
        assert_eq!(action, Some(RetryAction::Supply(missing)));
        selection.record_supply(0, true);
        selection.record_supply(1, false);
        assert_eq!(list_excluded(&selection), [1]);
        selection.record_supply(0, true);
        assert_eq!(list_excluded(&selection), [0, 1]);
    }

    #[test]
    fn k_refusals_are_final_once_no_session_runs_and_no_device_is_deferred() {
        let mut selection = SignerSelection::new(3);
        for device in 0..3 {
            assert!(selection.start_backoff(false).is_ok());
            add_refusal(&mut selection, device, Refusal::Conflict);
        }
        assert!(selection.start_backoff(true).is_ok());
        selection.add_failure(3, None, |_| true);
        assert!(selection.start_backoff(false).is_ok());
        let expected = ClientError::Refused(Refusal::Conflict);
        assert_eq!(selection.start_backoff(false), Err(expected.clone()));
        assert_eq!(selection.into_timeout_error(), expected);
    }

    #[test]
    fn one_failed_sign_check_is_final_only_for_an_htlc_that_can_be_dropped() {
        let mut selection = SignerSelection::new(3);
        add_refusal(&mut selection, 0, build_sign_check(HTLC_ID + 1));
        assert!(selection.start_backoff(false).is_ok());
        assert!(selection.start_backoff(false).is_ok());

        add_refusal(&mut selection, 1, build_sign_check(HTLC_ID));
        assert!(matches!(
            selection.start_backoff(false),
            Err(ClientError::SignCheck {
                htlc_id: HTLC_ID,
                ..
            })
        ));
    }

    #[test]
    fn timeout_is_retryable_and_names_the_last_refusal() {
        let mut selection = SignerSelection::new(3);
        add_refusal(&mut selection, 0, Refusal::Conflict);
        let error = selection.into_timeout_error();
        assert!(error.is_retryable());
        assert!(error.to_string().contains(&Refusal::Conflict.to_string()));
    }
}
