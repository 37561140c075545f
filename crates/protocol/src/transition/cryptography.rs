//! The checks of a step that need curve operations.
//!
//! Every quorum contains K devices, so an honest device runs these checks on every certified step.
//! Witnesses leave them out.

use lnquorum_channel::CommitmentContent;
use lnquorum_crypto::{Digest, GroupKeys};
use rayon::prelude::*;

use super::Transition;
use crate::{Cluster, LocalCommitment, PointProposal, Refusal, Rule, SignatureProof, SlotState};

/// HTLC signatures that are worth a task of their own.
const SIGNATURES_PER_TASK: usize = 32;

#[derive(Debug)]
pub(super) enum CryptographicCheck {
    /// Fewer than K devices cannot know the secret of this point.
    Point(PointProposal),
    /// The peer signed this commitment of ours and its HTLC transactions.
    PeerSignatures(LocalCommitment),
    /// K devices signed this commitment of the peer.
    OwnSignature(CommitmentContent, Box<SignatureProof>),
}

impl Transition {
    /// Runs a device's checks. `get_own_digest` returns the digest of its term points for a
    /// commitment number, if it has computed them before.
    pub fn check_cryptography(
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
                CryptographicCheck::PeerSignatures(commitment) => {
                    check_peer_signatures(&self.state, commitment)
                }
                CryptographicCheck::OwnSignature(content, proof) => {
                    let setup = &self.state.get_channel()?.setup;
                    let sighash = setup.context.build_commitment(content)?.funding_sighash;
                    let is_valid = setup.musig.verify_local_signature(
                        &sighash,
                        &proof.nonce,
                        &proof.peer_nonce,
                        &proof.partial_signature,
                    );
                    Ok(Rule::SignatureProof.require(
                        is_valid,
                        "our signature on the commitment with the new HTLCs",
                        "an invalid one",
                    )?)
                }
            })
    }

    /// Runs only the checks of the peer's signatures. The coordinator does this before it proposes
    /// the step, because witnesses would lock on a step that devices refuse.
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

fn check_peer_signatures(state: &SlotState, local: &LocalCommitment) -> Result<(), Refusal> {
    let (commitment, session) = local.build_session(state)?;
    let signatures = &local.signatures;
    let rule = Rule::PeerSignature;
    rule.require(
        session.verify_peer_signature(&signatures.partial_signature),
        "a valid partial signature",
        "an invalid one",
    )?;
    rule.require_equal(
        "HTLC signature count",
        signatures.htlc_signatures.len(),
        commitment.htlcs.len(),
    )?;
    if let Some(keys) = &commitment.htlc_keys {
        let is_invalid = |index: usize| {
            !signatures.htlc_signatures[index]
                .verify(&keys.remote.key, &commitment.htlcs[index].sighash)
        };
        let mut indexes = 0..commitment.htlcs.len();
        let invalid_index = if indexes.len() <= SIGNATURES_PER_TASK {
            indexes.position(is_invalid)
        } else {
            indexes
                .into_par_iter()
                .with_min_len(SIGNATURES_PER_TASK)
                .position_first(is_invalid)
        };
        rule.require(
            invalid_index.is_none(),
            "valid HTLC signatures",
            format_args!("an invalid one at index {}", invalid_index.unwrap_or(0)),
        )?;
    }
    Ok(())
}
