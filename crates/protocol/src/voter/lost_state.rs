//! What a voter may do after it has lost its store.
//!
//! Set-up writes a first record, so a voter that starts without any has lost them. It stores that
//! fact with its first commit, and keeps it until intact voters have completed its start.

use super::records::{RecordKey, Records};
use super::{Context, Voter};
use crate::{Missing, Refusal, Request, SigningTarget};

impl Voter {
    /// Refuses the requests whose responses could count toward a quorum, or rest on the records.
    /// The coordinator of a recovery may read, and may request sweeps and the payout.
    pub(super) fn check_intact(&self, request: &Request, context: &Context) -> Result<(), Refusal> {
        let is_open_to_recovery = match request {
            Request::GetReport(_)
            | Request::GetRecord(_)
            | Request::GetPreimages(_)
            | Request::GetInboundPayments(_) => true,
            Request::Sign { subject, .. } => {
                matches!(&**subject, SigningTarget::Spend(request) if !request.is_node_only())
            }
            Request::SignClose(_) | Request::RecordClose(_) | Request::AdoptRecoveryVersion(_) => {
                false
            }
            // The voter is starting, which bars all votes and all other outputs.
            _ => return Ok(()),
        };
        let records = self.records.lock();
        let is_recovery = (records.administration).is_recovery_coordinator(&context.sender);
        if records.has_lost_state && !(is_open_to_recovery && is_recovery) {
            return Err(Missing::Reports.into());
        }
        Ok(())
    }
}

impl Records {
    /// Notes that the store has a record. It is then intact unless a
    /// [`super::StoredRecord::LostState`] says otherwise, which formats 1 to 3 lack.
    pub(super) fn note_stored_record(&mut self) {
        if self.dirty_keys.remove(&RecordKey::LostState) {
            self.has_lost_state = false;
        }
    }

    /// Notes that enough intact voters have reported. The commit that stores what they reported also
    /// makes the store intact.
    pub(super) fn clear_lost_state(&mut self) {
        if std::mem::take(&mut self.has_lost_state) {
            self.dirty_keys.insert(RecordKey::LostState);
        }
    }
}
