//! The peers' secrets, all derived from one seed, and their stock MuSig2 operations.
//!
//! The seed is a public test parameter, so none of these keys is suitable for real funds.

use std::sync::LazyLock;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{self as legacy_secp256k1, Secp256k1, SignOnly};
use bitcoin::{ScriptBuf, WitnessProgram, WitnessVersion};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::single_signer::to_point;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::wire::NodeKey;
use lnquorum_channel::{Basepoint, MAX_COMMITMENT_NUMBER, PartyKeys};
use lnquorum_crypto::Point;
use secp256k1::musig::{PublicNonce, SecretNonce, SessionSecretRand, new_nonce_pair};
use secp256k1::{Keypair, Scalar, SecretKey};

/// `secp256k1` 0.33 re-randomizes its context after each signature, which doubles the cost, and
/// takes no other context. The version that `bitcoin` exports does.
static SIGNING_CONTEXT: LazyLock<Secp256k1<SignOnly>> = LazyLock::new(Secp256k1::signing_only);

/// The root of all secrets of a set of simulated peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerSeed([u8; 32]);

impl PeerSeed {
    /// Expands `seed`.
    pub fn new(seed: u64) -> Self {
        Self(blake3::derive_key(
            "lnquorum simulated peers v1",
            &seed.to_le_bytes(),
        ))
    }

    /// Returns the node id of peer `peer_index`.
    pub fn derive_node_id(&self, peer_index: u32) -> Point {
        self.derive_node_key(peer_index).get_node_id()
    }

    /// Returns the BOLT 8 key of peer `peer_index`.
    pub fn derive_node_key(&self, peer_index: u32) -> NodeKey {
        NodeKey::from_hash(&self.derive_bytes(b"node", peer_index.into()))
    }

    /// Returns the preimage of payment `payment_id`.
    pub fn derive_preimage(&self, payment_id: u64) -> [u8; 32] {
        self.derive_bytes(b"preimage", payment_id)
    }

    pub(super) fn derive_channel_seed(&self, peer_index: u32, channel_index: u32) -> Self {
        Self(self.derive_bytes(
            b"channel",
            u64::from(peer_index) << 32 | u64::from(channel_index),
        ))
    }

    pub(super) fn derive_bytes(&self, tag: &[u8], index: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher
            .update(&index.to_le_bytes())
            .update(tag)
            .finalize()
            .into()
    }

    fn derive_secret_key(&self, tag: &[u8], index: u64) -> SecretKey {
        to_secret_key(self.derive_bytes(tag, index))
    }
}

/// The generator of one channel's per-commitment secrets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentSecrets {
    seed: PeerSeed,
    uses_shachain: bool,
}

impl CommitmentSecrets {
    /// Returns the generator of the channel with `seed`.
    pub fn new(seed: PeerSeed, uses_shachain: bool) -> Self {
        Self {
            seed,
            uses_shachain,
        }
    }

    /// Returns the point of commitment `number`.
    pub fn derive_point(&self, number: u64) -> Point {
        Point::from_secret(&self.derive_secret(number))
            .expect("a hash is out of range with probability 2^-127")
    }

    /// Returns the secret of commitment `number`.
    pub fn derive_secret(&self, number: u64) -> [u8; 32] {
        match self.uses_shachain {
            true => derive_shachain_secret(self.seed.derive_bytes(b"shachain", 0), number),
            false => self.seed.derive_bytes(b"commitment", number),
        }
    }
}

/// One peer's secrets for one channel.
pub(crate) struct ChannelKeys {
    pub seed: PeerSeed,
    pub funding_keypair: Keypair,
    pub public_keys: PartyKeys,
    pub secrets: CommitmentSecrets,
    nonce_count: u64,
    /// The point that was last announced, which the next commitment uses, with its number.
    announced_point: Option<(u64, Point)>,
}

/// The peer's HTLC key for one commitment.
pub(crate) struct HtlcSigner(legacy_secp256k1::Keypair);

impl HtlcSigner {
    /// Returns the BIP 340 signature on `sighash`.
    pub fn sign_sighash(&self, sighash: [u8; 32]) -> [u8; 64] {
        let message = legacy_secp256k1::Message::from_digest(sighash);
        SIGNING_CONTEXT
            .sign_schnorr_no_aux_rand(&message, &self.0)
            .serialize()
    }
}

/// Regenerates a secret nonce. Its holder must use it for one signature at most.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NonceIndex(u64);

impl ChannelKeys {
    /// Returns the `temporary_channel_id` of a channel that the peer opens.
    pub fn derive_temporary_id(&self) -> ChannelId {
        ChannelId(self.seed.derive_bytes(b"temporary id", 0))
    }

    pub fn new(seed: PeerSeed, uses_shachain: bool) -> Self {
        let funding_keypair = seed.derive_secret_key(b"funding", 0).keypair();
        let derive_point =
            |basepoint| to_point(&derive_basepoint_secret(&seed, basepoint).public_key());
        let public_keys = PartyKeys {
            funding_key: to_point(&funding_keypair.public_key()),
            revocation_basepoint: derive_point(Basepoint::Revocation),
            payment_basepoint: derive_point(Basepoint::Payment),
            delayed_payment_basepoint: derive_point(Basepoint::DelayedPayment),
            htlc_basepoint: derive_point(Basepoint::Htlc),
        };
        Self {
            seed,
            funding_keypair,
            public_keys,
            secrets: CommitmentSecrets::new(seed, uses_shachain),
            nonce_count: 0,
            announced_point: None,
        }
    }

    pub fn derive_basepoint_secret(&self, basepoint: Basepoint) -> SecretKey {
        derive_basepoint_secret(&self.seed, basepoint)
    }

    pub fn derive_commitment_point(&self, number: u64) -> Point {
        match self.announced_point {
            Some((announced_number, point)) if announced_number == number => point,
            _ => self.secrets.derive_point(number),
        }
    }

    /// Returns the point of commitment `number`, and caches it until that commitment is built.
    pub fn announce_commitment_point(&mut self, number: u64) -> Point {
        let point = self.derive_commitment_point(number);
        self.announced_point = Some((number, point));
        point
    }

    /// Returns the signer for the HTLC basepoint plus `tweak`, or `None` if that key is invalid.
    pub fn derive_htlc_signer(&self, tweak: [u8; 32]) -> Option<HtlcSigner> {
        let secret = (self.derive_basepoint_secret(Basepoint::Htlc))
            .add_tweak(&Scalar::from_be_bytes(tweak).ok()?)
            .ok()?;
        legacy_secp256k1::Keypair::from_seckey_slice(&SIGNING_CONTEXT, &secret.to_secret_bytes())
            .ok()
            .map(HtlcSigner)
    }

    /// Returns a nonce that this channel has not used before.
    pub fn generate_nonce(&mut self) -> (NonceIndex, PublicNonce) {
        let index = self.take_nonce_index();
        (index, self.derive_nonce_pair(index).1)
    }

    pub fn take_nonce_index(&mut self) -> NonceIndex {
        self.nonce_count += 1;
        NonceIndex(self.nonce_count)
    }

    pub fn derive_nonce_pair(&self, index: NonceIndex) -> (SecretNonce, PublicNonce) {
        let randomness =
            SessionSecretRand::assume_uniformly_random(self.seed.derive_bytes(b"nonce", index.0));
        new_nonce_pair(
            randomness,
            None,
            None,
            self.funding_keypair.public_key(),
            None,
            None,
        )
    }

    /// Returns the script that receives the peer's closing output and its HTLC claims.
    pub fn build_payout_script(&self) -> ScriptBuf {
        let key = self.public_keys.payment_basepoint.0.serialize();
        let program = WitnessProgram::new(WitnessVersion::V1, &key[1..]);
        ScriptBuf::new_witness_program(&program.expect("32 bytes are a valid version 1 program"))
    }
}

fn derive_basepoint_secret(seed: &PeerSeed, basepoint: Basepoint) -> SecretKey {
    seed.derive_secret_key(b"basepoint", basepoint as u64)
}

fn to_secret_key(bytes: [u8; 32]) -> SecretKey {
    SecretKey::from_secret_bytes(bytes).expect("a hash is out of range with probability 2^-127")
}

/// BOLT 3's per-commitment secret of commitment `number`.
fn derive_shachain_secret(mut secret: [u8; 32], number: u64) -> [u8; 32] {
    let index = MAX_COMMITMENT_NUMBER - number;
    for bit in (0..48).rev().filter(|bit| index >> bit & 1 == 1) {
        secret[bit / 8] ^= 1 << (bit % 8);
        secret = sha256::Hash::hash(&secret).to_byte_array();
    }
    secret
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shachain_secret_derives_its_predecessor() {
        let mut second = derive_shachain_secret([7; 32], 1);
        second[0] ^= 1;
        let expected = sha256::Hash::hash(&second).to_byte_array();
        assert_eq!(derive_shachain_secret([7; 32], 0), expected);
    }
}
