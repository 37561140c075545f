//! Saving a channel, so that a test can resume it against the stored files of a cluster.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::{
    ChannelId, ONION_SIZE, OnionPacket, PartialSignatureWithNonce, PublicNonceBytes,
};
use lnquorum_channel::{ChannelContext, ChannelParameters, FundingKey, Htlc, Side};
use lnquorum_crypto::Point;

use super::commitment::{parse_signature, serialize_signature};
use super::update_log::{CommitmentState, Update, UpdateLog};
use super::{LocalCommitment, Outbox, PeerChannel, Violation, ensure};
use crate::peers::keys::{ChannelKeys, NonceIndex};
use crate::peers::{ChannelEvent, Instruction, PeerOptions, PeerSeed, SavedChannel};

/// A bound on the search for a saved nonce.
const MAX_NONCE_COUNT: usize = 100_000;

/// The content of a [`SavedChannel`]. `fixtures/format-2` has this encoding.
#[derive(BorshSerialize, BorshDeserialize)]
struct SavedState {
    seed: PeerSeed,
    uses_shachain: bool,
    parameters: ChannelParameters,
    minimum_depth: u32,
    is_confirmed: bool,
    local: CommitmentState,
    local_nonce: PublicNonceBytes,
    remote_signature: PartialSignatureWithNonce,
    htlc_signatures: Vec<[u8; 64]>,
    /// The first nonce that was never used.
    unused_nonce: PublicNonceBytes,
    remote: CommitmentState,
    remote_point: Point,
    remote_next_point: Option<Point>,
    remote_secrets: Vec<[u8; 32]>,
    is_revocation_last: bool,
    /// The peer's HTLCs that the node has acknowledged and not signed.
    acknowledged_htlcs: Vec<(Htlc, SavedOnion)>,
    next_local_htlc_id: u64,
    next_remote_htlc_id: u64,
    instructions: Vec<((Side, u64), Instruction)>,
    unresolved_htlcs: Vec<Htlc>,
}

/// An acknowledged HTLC is never sent again, so only the size matters.
#[derive(BorshSerialize, BorshDeserialize)]
enum SavedOnion {
    /// This and the next are in the fixtures of formats 2 to 5.
    Forward([u8; 76]),
    Final([u8; 32]),
    Omitted,
}

impl PeerChannel {
    /// Reports [`ChannelEvent::Saved`]. Earlier commitments and a mutual close are not saved.
    pub(super) fn save_channel(&mut self, outbox: &mut Outbox) -> Result<(), Violation> {
        ensure(!self.is_synchronized, "the peer is connected")?;
        let is_acknowledged = self.remote_pending.is_none() && self.remote_log.is_empty();
        ensure(is_acknowledged, "a revocation is outstanding")?;
        let parse_addition = |update: &Update| match update {
            Update::Add { htlc, .. } => Some((*htlc, SavedOnion::Omitted)),
            _ => None,
        };
        let acknowledged_htlcs: Option<Vec<_>> =
            self.local_log.iter().map(parse_addition).collect();
        let acknowledged_htlcs =
            acknowledged_htlcs.ok_or(Violation("a removal or a fee is outstanding".into()))?;
        let (signature, nonce) = (self.local.remote_signature.as_ref())
            .ok_or(Violation("funding_signed is outstanding".into()))?;
        // The restored logs start at index 0.
        let renumber = |state: &CommitmentState, local_update_count| CommitmentState {
            local_update_count,
            remote_update_count: 0,
            ..state.clone()
        };
        let state = SavedState {
            seed: self.keys.seed,
            uses_shachain: self.options.uses_shachain,
            parameters: self.context.parameters().clone(),
            minimum_depth: self.minimum_depth,
            is_confirmed: self.is_confirmed,
            local: renumber(&self.local.state, 0),
            local_nonce: self.keys.derive_nonce_pair(self.local.nonce).1.serialize(),
            remote_signature: serialize_signature((*signature, *nonce)),
            htlc_signatures: self.local.htlc_signatures.clone(),
            unused_nonce: self.keys.generate_nonce().1.serialize(),
            remote: renumber(&self.remote, acknowledged_htlcs.len() as u64),
            remote_point: self.remote_point,
            remote_next_point: self.remote_next_point,
            remote_secrets: self.remote_secrets.clone(),
            is_revocation_last: self.is_revocation_last,
            acknowledged_htlcs,
            next_local_htlc_id: self.next_local_htlc_id,
            next_remote_htlc_id: self.next_remote_htlc_id,
            instructions: self.instructions.clone().into_iter().collect(),
            unresolved_htlcs: self.unresolved_htlcs.clone(),
        };
        let bytes = borsh::to_vec(&state).map_err(|error| Violation(error.to_string()))?;
        self.report_event(ChannelEvent::Saved(SavedChannel(bytes)), outbox);
        Ok(())
    }

    /// Returns the disconnected channel that `saved` describes.
    pub fn restore_channel(saved: &SavedChannel, options: PeerOptions) -> Result<Self, Violation> {
        let state: SavedState =
            borsh::from_slice(&saved.0).map_err(|error| Violation(error.to_string()))?;
        let mut keys = ChannelKeys::new(state.seed, state.uses_shachain);
        let nonce = skip_to_nonce(&mut keys, &state.local_nonce)?;
        skip_to_nonce(&mut keys, &state.unused_nonce)?;
        let mut local_log = UpdateLog::default();
        for (htlc, _) in state.acknowledged_htlcs {
            let onion = OnionPacket::from_bytes(&[0; ONION_SIZE]);
            local_log.push(Update::Add { htlc, onion });
        }
        let parameters = state.parameters;
        let funding_key = FundingKey::new(
            &parameters.local_keys.funding_key,
            &parameters.remote_keys.funding_key,
        )?;
        Ok(Self {
            id: ChannelId::from_funding_outpoint(&parameters.funding_outpoint),
            context: ChannelContext::new(parameters)?,
            key_cache: funding_key.build_key_agg_cache()?,
            local_nonce: keys.generate_nonce(),
            keys,
            options: PeerOptions {
                uses_shachain: state.uses_shachain,
                ..options
            },
            request_id: None,
            minimum_depth: state.minimum_depth,
            is_confirmed: state.is_confirmed,
            is_synchronized: false,
            is_abandoned: false,
            local: Arc::new(LocalCommitment {
                state: state.local,
                nonce,
                remote_signature: Some(parse_signature(&state.remote_signature)?),
                htlc_signatures: state.htlc_signatures,
            }),
            old_commitments: Default::default(),
            remote: state.remote,
            remote_point: state.remote_point,
            remote_pending: None,
            remote_next_point: state.remote_next_point,
            remote_nonce: None,
            remote_secrets: state.remote_secrets,
            is_revocation_last: state.is_revocation_last,
            local_log,
            remote_log: Default::default(),
            next_local_htlc_id: state.next_local_htlc_id,
            next_remote_htlc_id: state.next_remote_htlc_id,
            instructions: state.instructions.into_iter().collect(),
            onions: Arc::default(),
            onion_keys: Default::default(),
            unresolved_htlcs: state.unresolved_htlcs,
            closing: Default::default(),
            misbehavior: None,
            verified_htlc_signature_count: 0,
        })
    }

    /// Tells whether the peer has seen the funding transaction at the minimum depth.
    pub fn is_funding_confirmed(&self) -> bool {
        self.is_confirmed
    }
}

/// Generates nonces up to `expected`, and returns its index.
fn skip_to_nonce(
    keys: &mut ChannelKeys,
    expected: &PublicNonceBytes,
) -> Result<NonceIndex, Violation> {
    (std::iter::repeat_with(|| keys.generate_nonce()).take(MAX_NONCE_COUNT))
        .find_map(|(index, nonce)| (nonce.serialize() == *expected).then_some(index))
        .ok_or(Violation("the seed does not yield a saved nonce".into()))
}
