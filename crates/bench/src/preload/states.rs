//! The states and signatures that the skipped updates would have produced.

use std::sync::Arc;

use lnquorum_channel::wire::PartialSignatureWithNonce;
use lnquorum_crypto::{
    AggregateNonce, DeviceSet, GroupKeys, JobSignature, KeyKind, PublicNonce, SecretNonce,
    ShareCombiner, SignerResponse,
};
use lnquorum_protocol::history::HistoryHead;
use lnquorum_protocol::{
    Certificate, CertifiedState, Cluster, RemoteSecret, SlotState, StepHeader, Vote,
    hash_operations,
};
use lnquorum_setup::VoterDirectory;

use super::PreloadError;
use lnquorum_testkit::peers::{ChannelSnapshot, CommitmentSecrets, SkippedCommitments};

/// Returns the successor of `parent` in which the peer has revoked `history.count` commitments.
pub(super) fn advance_state(
    parent: &SlotState,
    secrets: &CommitmentSecrets,
    history: HistoryHead,
) -> SlotState {
    let mut state = parent.clone();
    state.sequence += 1;
    if let (Some(channel), Some(last_number)) = (&mut state.channel, history.count.checked_sub(1)) {
        channel.history = history;
        channel.last_remote_secret = RemoteSecret(secrets.derive_secret(last_number));
        channel.next_remote_number = history.count + 1;
        channel.remote_points = [0, 1]
            .map(|offset| secrets.derive_point(history.count + offset))
            .into();
    }
    state
}

/// Signs the step from `parent` to `state` with the keys of an update quorum.
pub(super) fn certify_state(
    voters: &[VoterDirectory],
    cluster: &Cluster,
    parent: &SlotState,
    state: SlotState,
) -> CertifiedState {
    let header = StepHeader {
        slot: state.slot,
        sequence: state.sequence,
        parent_state: parent.compute_digest(),
        settings_version: state.settings_version,
        operations: hash_operations(&[]),
        state: state.compute_digest(),
    };
    let digest = cluster.hash_statement(&header);
    let votes = (0..)
        .zip(&voters[..cluster.quorums().update])
        .map(|(voter, directory)| Vote {
            voter,
            attestation: directory.identity.attest(&digest),
        })
        .collect();
    CertifiedState {
        certificate: Certificate { header, votes },
        state: Arc::new(state),
    }
}

/// Signs the peer's commitment `count`, and one drawn uniformly from those that it revokes.
pub(super) fn sign_skipped_commitments(
    voters: &[VoterDirectory],
    cluster: &Cluster,
    parent: &SlotState,
    peer: &ChannelSnapshot,
    count: u64,
) -> Result<SkippedCommitments, PreloadError> {
    let devices = voters.iter().filter_map(|voter| voter.group_keys.as_ref());
    let signers: Vec<_> = devices.take(cluster.threshold().k().into()).collect();
    // The peer's secrets follow from the workload's seed, so a run repeats its sample.
    let [a, b, c, d, e, f, g, h, ..] = peer.secrets.derive_secret(0);
    let sample_number = u64::from_le_bytes([a, b, c, d, e, f, g, h]) % count;
    Ok(SkippedCommitments {
        count,
        signature: sign_commitment(&signers, parent, peer, count)?,
        sample_number,
        sample_signature: sign_commitment(&signers, parent, peer, sample_number)?,
    })
}

fn sign_commitment(
    signers: &[&GroupKeys],
    parent: &SlotState,
    peer: &ChannelSnapshot,
    number: u64,
) -> Result<PartialSignatureWithNonce, PreloadError> {
    let history = HistoryHead {
        count: number,
        ..HistoryHead::default()
    };
    let state = advance_state(parent, &peer.secrets, history);
    let jobs =
        state.build_remote_commitment_jobs(number, PublicNonce::from_bytes(&peer.next_nonce)?)?;
    let signer_set: DeviceSet = signers.iter().map(|keys| keys.device()).collect();
    let nonces: Vec<_> = signers
        .iter()
        .map(|_| SecretNonce::generate(&mut rand::rng()))
        .collect();
    let aggregate_nonce = AggregateNonce::from_nonces(nonces.iter().map(|(_, nonce)| nonce));
    let mut responses = Vec::new();
    for (keys, (secret_nonce, nonce)) in signers.iter().zip(nonces) {
        let share = keys.sign_share(&jobs[0], signer_set, &aggregate_nonce, secret_nonce)?;
        responses.push(SignerResponse {
            device: keys.device(),
            nonce,
            share,
        });
    }
    let funding_key = &state.keys.get_key(KeyKind::Funding);
    match ShareCombiner::default().combine_shares(&jobs[0], funding_key, &responses)? {
        JobSignature::Musig { signature, nonce } => Ok(PartialSignatureWithNonce {
            partial_signature: signature.0,
            nonce: nonce.to_bytes(),
        }),
        JobSignature::Bip340(_) => unreachable!("the first job of a commitment is its MuSig2 job"),
    }
}
