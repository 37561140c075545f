//! A voter whose keys the adversary holds.

use std::sync::Arc;

use lnquorum_crypto::{GroupKeys, IdentityKey, LockedOutput, VoteLockKeys};
use lnquorum_protocol::{
    Attested, Cluster, Report, ReportRequest, Statement, StepHeader, StepOutputs, StepVote, Vote,
    VoterIndex, VoterKeys,
};

use super::ScriptError;

/// Signs anything, and keeps no record.
pub struct Colluder {
    /// The voter's index.
    pub index: VoterIndex,
    /// The group keys of a device.
    pub group_keys: Option<GroupKeys>,
    cluster: Arc<Cluster>,
    identity: IdentityKey,
    lock_keys: VoteLockKeys,
}

impl Colluder {
    /// Takes over the voter that has `keys`.
    pub fn new(cluster: Arc<Cluster>, keys: VoterKeys) -> Result<Self, ScriptError> {
        let index = (cluster.find_voter(&keys.identity.public_identity()))
            .ok_or_else(|| ScriptError::from_reason("the identity is not in the roster"))?;
        let lock_keys = VoteLockKeys::new(
            &keys.identity,
            cluster.id(),
            cluster.voters(),
            cluster.threshold().n(),
            cluster.quorums().update as u8,
        )?;
        Ok(Self {
            index,
            group_keys: keys.group_keys,
            cluster,
            identity: keys.identity,
            lock_keys,
        })
    }

    /// Signs `statement`.
    pub fn attest<T: Statement>(&self, statement: T) -> Attested<T> {
        let vote = Vote {
            voter: self.index,
            attestation: self
                .identity
                .attest(&self.cluster.hash_statement(&statement)),
        };
        Attested { statement, vote }
    }

    /// Votes for a step, with the masks that open other devices' outputs.
    pub fn vote_on_step(&self, header: StepHeader) -> StepVote {
        StepVote {
            masks: self
                .lock_keys
                .derive_masks(&self.cluster.hash_statement(&header)),
            vote: self.attest(header).vote,
            outputs: None,
            statement: None,
            budget_statements: Vec::new(),
        }
    }

    /// Locks any `outputs` under the step with `header`.
    pub fn lock_outputs(
        &self,
        header: &StepHeader,
        outputs: &StepOutputs,
        rng: &mut impl rand::CryptoRng,
    ) -> LockedOutput {
        let payload = borsh::to_vec(outputs).expect("writing to a vector cannot fail");
        (self.lock_keys).lock_output(&self.cluster.hash_statement(header), &payload, rng)
    }

    /// Reports that this voter has no record at all.
    pub fn build_empty_report(&self, request: ReportRequest) -> Attested<Report> {
        self.attest(Report {
            request,
            amendments: Vec::new(),
            epoch: None,
            has_lost_state: false,
            slots: Vec::new(),
            next_slot: None,
        })
    }
}
