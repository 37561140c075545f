//! The checks of a step that need curve operations.
//!
//! Every quorum contains K devices, so an honest device runs these checks on every certified step.
//! Witnesses leave them out.

use std::ops::Range;

use lnquorum_crypto::{Digest, GroupKeys, SchnorrSignature, SignatureBatch};
use rayon::prelude::*;

use super::Transition;
use crate::{Cluster, LocalCommitment, PointProposal, Refusal, Rule, SlotState};

/// HTLC signatures that share a batch and a task.
const SIGNATURES_PER_TASK: usize = lnquorum_channel::HTLCS_PER_TASK;

#[derive(Debug)]
pub(super) enum CryptographicCheck {
    /// Fewer than K devices cannot know the secret of this point.
    Point(PointProposal),
    /// The peer signed this commitment of ours and its HTLC transactions.
    PeerSignatures(LocalCommitment),
}

impl Transition {
    /// Runs a device's checks, except [`Self::check_peer_signatures`]. `get_own_digest` returns the
    /// digest that it has cached for a commitment number.
    pub fn check_own_evidence(
        &self,
        cluster: &Cluster,
        keys: &GroupKeys,
        get_own_digest: impl Fn(u64) -> Option<Digest>,
    ) -> Result<(), Refusal> {
        self.effects
            .cryptographic_checks
            .iter()
            .try_for_each(|check| match check {
                CryptographicCheck::Point(proposal) => {
                    let own_digest = get_own_digest(proposal.point.number);
                    proposal.verify(cluster, keys, self.state.slot, own_digest)
                }
                CryptographicCheck::PeerSignatures(_) => Ok(()),
            })
    }

    /// Checks the peer's signatures. A device does this after it locks on the step, and before it votes.
    pub fn check_peer_signatures(&self) -> Result<(), Refusal> {
        self.effects
            .cryptographic_checks
            .iter()
            .try_for_each(|check| match check {
                CryptographicCheck::PeerSignatures(commitment) => {
                    check_peer_signatures(&self.state, commitment)
                }
                _ => Ok(()),
            })
    }
}

impl LocalCommitment {
    /// Checks the peer's signatures. `state` is any state of the open channel.
    pub fn check_signatures(&self, state: &SlotState) -> Result<(), Refusal> {
        check_peer_signatures(state, self)
    }
}

fn check_peer_signatures(state: &SlotState, local: &LocalCommitment) -> Result<(), Refusal> {
    let (commitment, session) = local.build_session(state)?;
    let signatures = &local.signatures;
    let rule = Rule::PeerSignature;
    rule.require_equal(
        "HTLC signature count",
        signatures.htlc_signatures.len(),
        commitment.htlcs.len(),
    )?;
    let htlc_key = commitment.htlc_keys.map(|keys| keys.remote.key);
    let iter_pairs = |indexes: Range<usize>| {
        let sighashes = commitment.htlcs[indexes.clone()]
            .iter()
            .map(|htlc| &htlc.sighash);
        sighashes.zip(&signatures.htlc_signatures[indexes])
    };
    // Each task verifies one batch, and the first one includes the partial signature.
    let verify_batch = |task_index: usize| {
        let mut batch = SignatureBatch::default();
        if task_index == 0 {
            session.push_peer_signature(&mut batch, &signatures.partial_signature);
        }
        let start = task_index * SIGNATURES_PER_TASK;
        let end = commitment.htlcs.len().min(start + SIGNATURES_PER_TASK);
        if let Some(key) = &htlc_key {
            for (sighash, signature) in iter_pairs(start..end) {
                batch.push_signature(key, sighash, signature);
            }
        }
        batch.verify()
    };
    let is_valid = match commitment.htlcs.len().div_ceil(SIGNATURES_PER_TASK) {
        0 | 1 => verify_batch(0),
        task_count => (0..task_count).into_par_iter().all(verify_batch),
    };
    if is_valid {
        return Ok(());
    }
    let invalid_index = htlc_key
        .filter(|_| session.verify_peer_signature(&signatures.partial_signature))
        .and_then(|key| {
            SchnorrSignature::find_invalid(&key, iter_pairs(0..commitment.htlcs.len()))
        });
    Ok(match invalid_index {
        Some(index) => rule.require(
            is_valid,
            "valid HTLC signatures",
            format_args!("an invalid one at index {index}"),
        ),
        None => rule.require(is_valid, "a valid partial signature", "an invalid one"),
    }?)
}
