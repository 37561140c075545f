//! A cluster in one process, and a single-key peer that shares no code with the crate.

use k256::elliptic_curve::ops::Reduce;
use k256::{FieldBytes, Scalar};
use lnquorum_crypto::*;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use secp256k1::{Keypair, musig};

pub const SLOT: u32 = 7;

pub struct Cluster {
    pub threshold: Threshold,
    pub devices: Vec<GroupKeys>,
    pub slot_keys: SlotKeys,
    pub rng: StdRng,
}

/// Runs `check` at 2-of-3, 3-of-5 and 3-of-7, for several random seeds and commitment numbers.
pub fn check_clusters(check: impl Fn(&mut Cluster, u64)) {
    let config = ProptestConfig {
        cases: 6,
        max_shrink_iters: 0,
        failure_persistence: None,
        ..Default::default()
    };
    proptest!(config, |(seed: u64, number in 0..1u64 << 48)| {
        for (k, n) in [(2, 3), (3, 5), (3, 7)] {
            check(&mut Cluster::new(k, n, seed), number);
        }
    });
}

pub fn generate_identities(count: u8, rng: &mut StdRng) -> (Vec<IdentityKey>, Vec<PublicIdentity>) {
    (0..count)
        .map(|_| IdentityKey::generate(rng))
        .map(|key| (key.clone(), key.public_identity()))
        .unzip()
}

pub fn to_scalar(bytes: &[u8; 32]) -> Scalar {
    <Scalar as Reduce<FieldBytes>>::reduce(&(*bytes).into())
}

pub fn to_bytes(scalar: Scalar) -> [u8; 32] {
    scalar.to_bytes().into()
}

impl Cluster {
    pub fn new(k: u8, n: u8, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let threshold = Threshold::new(k, n).unwrap();
        let (keys, _) = generate_identities(n, &mut rng);
        let devices = generate_local_group_keys(threshold, &[1; 32], &keys, &mut rng).unwrap();
        let points: Vec<_> = devices
            .iter()
            .map(|keys| keys.compute_slot_share_points(SLOT))
            .collect();
        let slot_keys = SlotKeys::from_share_points(threshold, SLOT, &points).unwrap();
        Self {
            threshold,
            devices,
            slot_keys,
            rng,
        }
    }

    pub fn get_device(&self, device: u8) -> &GroupKeys {
        &self.devices[usize::from(device)]
    }

    pub fn get_signing_key(&self, kind: KeyKind) -> SigningKey {
        SigningKey::from_slot(&self.slot_keys, kind)
    }

    pub fn generate_point(&mut self) -> Point {
        Point::from_secret(&self.rng.random()).unwrap()
    }

    pub fn choose_signers(&mut self) -> DeviceSet {
        let sets: Vec<_> = self.threshold.iter_subsets(self.threshold.k()).collect();
        sets[self.rng.random_range(0..sets.len())]
    }

    pub fn generate_nonces(
        &mut self,
        signers: DeviceSet,
    ) -> (Vec<(SecretNonce, PublicNonce)>, AggregateNonce) {
        let nonces: Vec<_> = signers
            .iter()
            .map(|_| SecretNonce::generate(&mut self.rng))
            .collect();
        let aggregate = AggregateNonce::from_nonces(nonces.iter().map(|(_, public)| public));
        (nonces, aggregate)
    }

    pub fn sign_with_nonces(
        &self,
        job: &SigningJob,
        signers: DeviceSet,
        nonces: Vec<(SecretNonce, PublicNonce)>,
        aggregate: &AggregateNonce,
    ) -> Vec<SignerResponse> {
        signers
            .iter()
            .zip(nonces)
            .map(|(device, (secret, nonce))| SignerResponse {
                device,
                nonce,
                share: self
                    .get_device(device)
                    .sign_share(job, signers, aggregate, secret)
                    .unwrap(),
            })
            .collect()
    }

    pub fn sign_job(&mut self, job: &SigningJob, signers: DeviceSet) -> Vec<SignerResponse> {
        let (nonces, aggregate) = self.generate_nonces(signers);
        self.sign_with_nonces(job, signers, nonces, &aggregate)
    }
}

/// One MuSig2 session of a single-key peer.
pub struct Peer {
    pub context: MusigContext,
    pub nonce: PublicNonce,
    keypair: Keypair,
    key_aggregation: musig::KeyAggCache,
    secret_nonce: musig::SecretNonce,
}

impl Peer {
    pub fn new(cluster: &mut Cluster) -> Self {
        let keypair = Keypair::from_secret_bytes(cluster.rng.random()).unwrap();
        let (peer_key, local_key) = (
            keypair.public_key(),
            cluster.slot_keys.to_public_keys().funding_key,
        );
        let mut keys = [&peer_key, &convert_point(local_key)];
        keys.sort_by_key(|key| key.serialize());
        let mut key_aggregation = musig::KeyAggCache::new(&keys);
        let internal_key =
            bitcoin::XOnlyPublicKey::from_slice(&key_aggregation.agg_pk().to_byte_array()).unwrap();
        let tweak = bitcoin::TapTweakHash::from_key_and_tweak(internal_key, None)
            .to_scalar()
            .to_be_bytes();
        let output_key = key_aggregation
            .pubkey_xonly_tweak_add(&secp256k1::Scalar::from_be_bytes(tweak).unwrap())
            .unwrap();
        let peer_point = Point::from_compressed(&peer_key.serialize()).unwrap();
        let context = MusigContext::new(local_key, peer_point).unwrap();
        assert_eq!(convert_point(context.output_key()), output_key);
        let randomness = musig::SessionSecretRand::assume_uniformly_random(cluster.rng.random());
        let (secret_nonce, nonce) =
            musig::new_nonce_pair(randomness, None, None, peer_key, None, None);
        Self {
            context,
            nonce: PublicNonce::from_bytes(&nonce.serialize()).unwrap(),
            keypair,
            key_aggregation,
            secret_nonce,
        }
    }

    pub fn verify_signature(
        &self,
        message: &[u8; 32],
        local_nonce: &PublicNonce,
        signature: &PartialSignature,
    ) -> bool {
        let signature = musig::PartialSignature::from_byte_array(&signature.0).unwrap();
        self.start_session(message, local_nonce).partial_verify(
            &self.key_aggregation,
            &signature,
            &convert_nonce(local_nonce),
            convert_point(self.context.local_key()),
        )
    }

    pub fn sign(self, message: &[u8; 32], local_nonce: &PublicNonce) -> PartialSignature {
        let session = self.start_session(message, local_nonce);
        PartialSignature(
            session
                .partial_sign(self.secret_nonce, &self.keypair, &self.key_aggregation)
                .serialize(),
        )
    }

    fn start_session(&self, message: &[u8; 32], local_nonce: &PublicNonce) -> musig::Session {
        let nonce = musig::AggregatedNonce::new(&[
            &convert_nonce(local_nonce),
            &convert_nonce(&self.nonce),
        ]);
        musig::Session::new(&self.key_aggregation, nonce, message)
    }
}

fn convert_nonce(nonce: &PublicNonce) -> musig::PublicNonce {
    musig::PublicNonce::from_byte_array(&nonce.to_bytes()).unwrap()
}

fn convert_point(point: Point) -> secp256k1::PublicKey {
    secp256k1::PublicKey::from_slice(&point.to_compressed()).unwrap()
}
