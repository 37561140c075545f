//! A voter's part in a force close.

use std::sync::Arc;

use lnquorum_crypto::SignatureShare;

use super::pending_holds::PendingHolds;
use super::records::Records;
use super::slot_record::{Output, VoterSlot};
use super::{Context, Reply, Voter};
use crate::{
    CloseAuthority, CloseCertificate, CloseRequest, InvalidRequest, Missing, Refusal, Response,
    Slot, StateSource,
};

impl Voter {
    /// Votes to close with the certified version of a commitment that this voter has not revoked.
    pub(super) fn vote_on_close(&self, request: Arc<CloseRequest>) -> Result<Reply, Refusal> {
        let id = request.commitment;
        self.verify_coordinator_signature(&request.signature, &id)?;
        let certified = self.get_certified(id.slot).ok_or(Missing::State(id.slot))?;
        let held_id = certified
            .state
            .get_local_commitment(id.number)
            .map(|commitment| commitment.compute_id());

        let holds = self.validate_pending_holds(id.slot);
        let mut records = self.records.lock();
        if records.restart.is_starting(&self.cluster) {
            return Err(Missing::Reports.into());
        }
        records.renew_close_request(&request, certified.state.revoked_count);
        records.check_signable(id.slot, id.number, &holds)?;
        // A ballot may choose another version than the certified one.
        if records.slots[&id.slot].votes.get_ballots().is_some() {
            return Err(Refusal::NeedsBallot);
        }
        if held_id.ok_or(Missing::State(id.slot))? != id {
            return Err(Refusal::Invalid(InvalidRequest::UncertifiedVersion));
        }
        records.check_unfrozen(&self.cluster)?;
        records
            .modify_votes(id.slot)
            .votes
            .record_close_request(request);
        Ok(Reply::from_vote(
            self.cluster.hash_statement(&id),
            Response::CloseVote,
        ))
    }

    /// Signs our commitment under a close certificate, unless this device has revoked it.
    pub(super) fn sign_close(
        &self,
        certificate: Arc<CloseCertificate>,
        context: &Context,
    ) -> Result<SignatureShare, Refusal> {
        let keys = self.get_group_keys()?;
        let (slot, number) = (
            certificate.commitment.slot,
            certificate.commitment.content.number,
        );
        if self
            .cluster
            .is_revoked_before_rotation(&certificate.commitment)
        {
            return Err(self
                .get_certified(slot)
                .map_or(Missing::State(slot).into(), Refusal::Superseded));
        }
        let state = self.with_validation_context(context, |validation_context| {
            certificate
                .verify(validation_context)
                .and_then(|()| validation_context.get_state(slot))
        })?;
        let (_, session) = certificate.commitment.build_session(&state)?;
        let share = keys.sign_commitment_share(&session);

        let holds = self.validate_pending_holds(slot);
        let mut records = self.lock_for_close()?;
        records.check_signable(slot, number, &holds)?;
        self.check_version(&certificate, &records.slots[&slot])?;
        let votes = &mut records.modify_votes(slot).votes;
        votes.bind_base_nonce(session.base_nonce_index(), session.compute_digest())?;
        votes.lower_sign_watermark(number);
        // A rotation clears the output log, and keeps the certificates.
        let mut signed = votes.close_certificates.iter();
        let is_recorded = signed.any(|signed| signed.commitment == certificate.commitment);
        if votes.log_output(Output::Signed { number, share }) && !is_recorded {
            votes.close_certificates.push(certificate);
        }
        Ok(share)
    }

    /// Requires that no other device can sign another version of the commitment.
    fn check_version(
        &self,
        certificate: &CloseCertificate,
        record: &VoterSlot,
    ) -> Result<(), Refusal> {
        let commitment = &certificate.commitment;
        match &certificate.authority {
            CloseAuthority::Votes(votes) if votes.len() < self.cluster.quorums().close_votes => {
                Err(Refusal::Invalid(InvalidRequest::CloseVoteCount))
            }
            CloseAuthority::Votes(_) | CloseAuthority::Ballot { .. } => Ok(()),
            // An operator cannot check a digest, so the device compares the plan with its records.
            CloseAuthority::Recovery => {
                let own = record.certified.as_ref().and_then(|certified| {
                    (record.votes)
                        .find_recovery_commitment(&certified.state, commitment.content.number)
                });
                if own.as_ref() != Some(commitment) {
                    return Err(Missing::State(commitment.slot).into());
                }
                Ok(())
            }
        }
    }
}

impl Records {
    /// Stores `request` in place of one whose key is replaced, because coordinators ignore that one.
    /// `request` must exclude every revocation from `revoked_count` on that the stored one does.
    fn renew_close_request(&mut self, request: &Arc<CloseRequest>, revoked_count: u64) {
        let (id, administration) = (request.commitment, &self.administration);
        if let Some(record) = self.slots.get(&id.slot)
            && let Some(stored) = &record.votes.close_request
            && !administration.is_coordinator(&stored.signature.key)
            && administration.is_coordinator(&request.signature.key)
            && id.number == stored.commitment.number.max(revoked_count)
        {
            self.modify_votes(id.slot).votes.close_request = Some(request.clone());
        }
    }

    /// A voter that has revoked `number` answers with its state, which holds a later commitment.
    /// If only a pending merged step holds one, the close needs a ballot.
    pub(super) fn check_signable(
        &self,
        slot: Slot,
        number: u64,
        holds: &PendingHolds,
    ) -> Result<(), Refusal> {
        let record = self.slots.get(&slot).ok_or(Missing::State(slot))?;
        if record.votes.is_signable(number) {
            if holds
                .list_binding(self)
                .any(|(_, revoked)| number <= revoked)
            {
                return Err(Refusal::NeedsBallot);
            }
            return Ok(());
        }
        Err(record
            .certified
            .clone()
            .map_or(Missing::State(slot).into(), Refusal::Superseded))
    }
}
