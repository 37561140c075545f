//! Fencing: once a node process has claimed an epoch, the processes before it are refused.
//!
//! It protects an honest operator's channels from a second process. No promise about a hostile node
//! rests on it, because whoever has the node's key can claim any epoch.

use std::sync::Arc;

use lnquorum_crypto::PublicIdentity;
use parking_lot::{Mutex, RwLockReadGuard};

use super::records::{RecordKey, Records};
use super::{Context, Voter};
use crate::{Epoch, Liveness, Refusal, Request, Response, SignedEpoch};

/// The highest epoch that was claimed on one connection. A driver keeps one for each connection.
#[derive(Debug, Default)]
pub struct ConnectionEpoch(Mutex<Option<Epoch>>);

impl ConnectionEpoch {
    pub(super) fn is_claimed(&self) -> bool {
        self.0.lock().is_some()
    }
}

impl Voter {
    /// Refuses the requests of a process that a later one has replaced. A claim waits for the guard,
    /// so every report after a claim has all votes of the processes before it. It counts the other
    /// requests for [`Self::get_liveness`].
    pub(super) fn check_epoch(
        &self,
        request: &Request,
        context: &Context,
    ) -> Result<Option<RwLockReadGuard<'_, ()>>, Refusal> {
        let claimed = *context.connection_epoch.0.lock();
        let Some(claimed) = claimed.filter(|_| !matches!(request, Request::ClaimEpoch(_))) else {
            return Ok(None);
        };
        let is_vote = matches!(
            request,
            Request::Propose { .. } | Request::VoteClose(_) | Request::RecordClose(_)
        );
        let guard = is_vote.then(|| self.epoch_barrier.read());
        let records = self.records.lock();
        if (records.find_epoch(&context.sender)).is_some_and(|current| current.epoch > claimed) {
            return Err(Refusal::Fenced);
        }
        if let Request::Heartbeat { has_quorum } = request {
            self.liveness.record_heartbeat(*has_quorum);
        }
        self.liveness.record_request();
        Ok(guard)
    }

    pub(super) fn get_liveness(&self, context: &Context) -> Liveness {
        let is_voting = self.lock_for_update().is_ok();
        Liveness {
            epoch: self.records.lock().find_epoch(&context.sender).cloned(),
            request_count: is_voting.then(|| self.liveness.get_request_count()),
        }
    }

    /// Records `claim` unless a higher one is known, and answers with the highest.
    pub(super) fn claim_epoch(
        &self,
        claim: Arc<SignedEpoch>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        if claim.signature.key != context.sender {
            return Err(Refusal::Unauthorized);
        }
        self.adopt_epoch(&claim)?;
        let mut claimed = context.connection_epoch.0.lock();
        *claimed = claimed.max(Some(claim.epoch));
        let current = self.records.lock().find_epoch(&context.sender).cloned();
        Ok(Response::Epoch(current.ok_or(Refusal::Unauthorized)?))
    }

    /// Records `claim` if it is the highest of the current node key.
    pub(super) fn adopt_epoch(&self, claim: &Arc<SignedEpoch>) -> Result<(), Refusal> {
        if !self.records.lock().is_new_epoch(claim) {
            return Ok(());
        }
        claim.signature.verify(&self.cluster, &claim.epoch)?;
        let _barrier = self.epoch_barrier.write();
        let mut records = self.records.lock();
        if records.is_new_epoch(claim) {
            records.epoch = Some(claim.clone());
            records.dirty_keys.insert(RecordKey::Epoch);
            self.liveness.record_heartbeat(true);
        }
        Ok(())
    }
}

impl Records {
    /// The epochs of a replaced key do not count, however high they are.
    fn find_epoch(&self, node_key: &PublicIdentity) -> Option<&Arc<SignedEpoch>> {
        (self.epoch.as_ref()).filter(|current| current.signature.key == *node_key)
    }

    fn is_new_epoch(&self, claim: &SignedEpoch) -> bool {
        let key = &claim.signature.key;
        *key == self.administration.get_current_settings().node_key
            && (self.find_epoch(key)).is_none_or(|current| claim.epoch > current.epoch)
    }
}
