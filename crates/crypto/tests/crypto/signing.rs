use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::TapTweak;
use bitcoin::secp256k1;
use lnquorum_crypto::*;
use rand::RngExt;

use crate::fixture::*;

fn hash_points(first: &Point, second: &Point) -> [u8; 32] {
    sha256::Hash::hash([first.to_compressed(), second.to_compressed()].as_flattened())
        .to_byte_array()
}

/// Every derivation, with its public key computed independently from BOLT 3's formulas.
fn list_derivations(cluster: &mut Cluster, basepoint: Point) -> Vec<(Derivation, Point)> {
    let secret = cluster.rng.random();
    let point = Point::from_secret(&secret).unwrap();
    let context = secp256k1::Secp256k1::new();
    let to_tweak = |bytes| secp256k1::Scalar::from_be_bytes(bytes).unwrap();
    let (base_factor, point_factor) = (
        hash_points(&basepoint, &point),
        hash_points(&point, &basepoint),
    );
    let revocation_key = Point(
        basepoint
            .0
            .mul_tweak(&context, &to_tweak(base_factor))
            .unwrap()
            .combine(
                &point
                    .0
                    .mul_tweak(&context, &to_tweak(point_factor))
                    .unwrap(),
            )
            .unwrap(),
    );
    assert_eq!(
        Point::combine_linear(&base_factor, &basepoint, &point_factor, &point),
        Ok(revocation_key)
    );
    let tweaked_key = Point(
        basepoint
            .0
            .add_exp_tweak(&context, &to_tweak(point_factor))
            .unwrap(),
    );
    assert_eq!(basepoint.add_tweak(&point_factor), Ok(tweaked_key));
    let (tweak, key) = (point_factor, tweaked_key);
    vec![
        (Derivation::Tweaked { tweak, key }, tweaked_key),
        (Derivation::None, basepoint),
        (Derivation::Tweak(point_factor), tweaked_key),
        (Derivation::PerCommitment(point), tweaked_key),
        (Derivation::Revocation(secret), revocation_key),
    ]
}

fn assert_culprit_is_named(
    job: &SigningJob,
    shared_key: &SharedKey,
    mut responses: Vec<SignerResponse>,
) {
    let culprits = [responses[1].device].into_iter().collect();
    let mut flipped = responses[1].share.0;
    flipped[31] ^= 1;
    for invalid_share in [flipped, [0xff; 32]] {
        responses[1].share.0 = invalid_share;
        assert_eq!(
            ShareCombiner::default().combine_shares(job, shared_key, &responses),
            Err(CryptoError::InvalidShares { culprits })
        );
    }
}

#[test]
fn bip340_jobs_verify_for_every_derivation_and_tweak() {
    let context = secp256k1::Secp256k1::verification_only();
    check_clusters(|cluster, _| {
        let base = cluster.get_signing_key(KeyKind::Revocation);
        let shared_key = cluster.slot_keys.get_key(KeyKind::Revocation);
        let mut combiner = ShareCombiner::default();
        for (derivation, internal_key) in list_derivations(cluster, base.base_key) {
            for merkle_root in [None, Some(None), Some(Some([3; 32]))] {
                let mut key = base.clone().with_derivation(derivation.clone());
                let mut expected_key =
                    bitcoin::XOnlyPublicKey::from_slice(&internal_key.to_x_only()).unwrap();
                if let Some(root) = merkle_root {
                    key = key.with_taproot_tweak(root);
                    expected_key = expected_key
                        .tap_tweak(&context, root.map(bitcoin::TapNodeHash::from_byte_array))
                        .0
                        .into();
                }
                let public_key = key.compute_public_key().unwrap();
                assert_eq!(public_key.to_x_only(), expected_key.serialize());
                let job = SigningJob {
                    key,
                    message: cluster.rng.random(),
                    mode: SigningMode::Bip340,
                };
                let signers = cluster.choose_signers();
                let responses = cluster.sign_job(&job, signers);
                let result = combiner.combine_shares(&job, &shared_key, &responses);
                assert!(
                    matches!(result, Ok(JobSignature::Bip340(signature)) if signature.verify(&public_key, &job.message))
                );
                assert_culprit_is_named(&job, &shared_key, responses);
            }
        }
    });
}

#[test]
fn stock_musig2_accepts_nested_signatures() {
    check_clusters(|cluster, _| {
        let shared_key = cluster.slot_keys.get_key(KeyKind::Funding);
        for is_early in [false, true] {
            let (signers, peer) = (cluster.choose_signers(), Peer::new(cluster));
            let (context, peer_nonce) = (peer.context.clone(), peer.nonce);
            let (nonces, aggregate) = cluster.generate_nonces(signers);
            let early_nonce = context.compute_early_nonce(signers, &aggregate).unwrap();
            let build_mode = if is_early {
                SigningMode::new_musig_early_nonce
            } else {
                SigningMode::new_musig
            };
            let message = cluster.rng.random();
            let job = SigningJob {
                key: cluster.get_signing_key(KeyKind::Funding),
                message,
                mode: build_mode(&context, peer_nonce),
            };
            let responses = cluster.sign_with_nonces(&job, signers, nonces, &aggregate);
            let Ok(JobSignature::Musig { signature, nonce }) =
                ShareCombiner::default().combine_shares(&job, &shared_key, &responses)
            else {
                panic!("expected a partial signature");
            };
            assert_eq!(nonce == early_nonce, is_early);
            assert!(peer.verify_signature(&message, &nonce, &signature));
            assert!(!peer.verify_signature(&[0; 32], &nonce, &signature));
            assert!(context.verify_local_signature(&message, &nonce, &peer_nonce, &signature));
            assert!(!context.verify_local_signature(&[0; 32], &nonce, &peer_nonce, &signature));
            let peer_signature = peer.sign(&message, &nonce);
            assert!(
                context
                    .aggregate_signatures(
                        &message,
                        &nonce,
                        &peer_nonce,
                        &signature,
                        &peer_signature
                    )
                    .unwrap()
                    .verify(&context.output_key(), &message)
            );
            assert_eq!(
                context.aggregate_signatures(&message, &nonce, &peer_nonce, &signature, &signature),
                None
            );
            assert_culprit_is_named(&job, &shared_key, responses);
        }
    });
}

#[test]
fn every_signer_set_signs_with_the_wallet_key() {
    for (k, n) in [(2, 3), (2, 4), (3, 5), (3, 7), (5, 10)] {
        let mut cluster = Cluster::new(k, n, 1);
        let points: Vec<_> = cluster
            .devices
            .iter()
            .map(|keys| keys.compute_share_point(KeyLabel::Wallet))
            .collect();
        let wallet = SharedKey::from_share_points(cluster.threshold, &points).unwrap();
        let job = SigningJob {
            key: SigningKey::new(KeyLabel::Wallet, wallet.public_key()).with_taproot_tweak(None),
            message: [2; 32],
            mode: SigningMode::Bip340,
        };
        let threshold = cluster.threshold;
        for signers in threshold.iter_subsets(k).chain([threshold.devices()]) {
            let responses = cluster.sign_job(&job, signers);
            assert!(
                ShareCombiner::default()
                    .combine_shares(&job, &wallet, &responses)
                    .is_ok(),
                "{threshold}, {signers:?}"
            );
        }
    }
}

#[test]
fn a_batch_with_changing_keys_equals_single_shares() {
    let mut cluster = Cluster::new(3, 5, 1);
    let signers = (0..3).collect();
    let (_, aggregate) = cluster.generate_nonces(signers);
    let derived = cluster
        .get_signing_key(KeyKind::Htlc)
        .with_derivation(Derivation::PerCommitment(cluster.generate_point()));
    let keys = [
        derived.clone(),
        derived.clone(),
        cluster.get_signing_key(KeyKind::Htlc),
        cluster.get_signing_key(KeyKind::Payment),
        derived,
    ];
    let jobs = keys.map(|key| SigningJob {
        key,
        message: cluster.rng.random(),
        mode: SigningMode::Bip340,
    });
    let generate_nonce = |job: &SigningJob| {
        SecretNonce::generate(&mut <rand::rngs::StdRng as rand::SeedableRng>::from_seed(
            job.message,
        ))
        .0
    };
    let device = cluster.get_device(1);
    let expected: Vec<_> = jobs
        .iter()
        .map(|job| {
            device
                .sign_share(job, signers, &aggregate, generate_nonce(job))
                .unwrap()
        })
        .collect();
    assert_eq!(
        device.sign_shares(
            signers,
            jobs.iter()
                .map(|job| (job, &aggregate, generate_nonce(job)))
        ),
        Ok(expected)
    );
}

#[test]
fn invalid_signer_sets_and_keys_are_refused() {
    let mut cluster = Cluster::new(3, 5, 1);
    let peer = Peer::new(&mut cluster);
    let signers = (0..3).collect();
    let (_, aggregate) = cluster.generate_nonces(signers);
    let job = SigningJob {
        key: cluster.get_signing_key(KeyKind::Funding),
        message: [1; 32],
        mode: SigningMode::new_musig(&peer.context, peer.nonce),
    };
    let device = cluster.get_device(0).clone();
    let mut sign = |job: &SigningJob, signers, aggregate| {
        device.sign_share(
            job,
            signers,
            aggregate,
            SecretNonce::generate(&mut cluster.rng).0,
        )
    };
    assert_eq!(
        sign(&job, DeviceSet(0b11), &aggregate),
        Err(CryptoError::MissingShares {
            required: 3,
            actual: 2
        })
    );
    assert_eq!(
        sign(&job, DeviceSet(0b1110), &aggregate),
        Err(CryptoError::InvalidDevice { device: 0 })
    );
    assert_eq!(
        sign(&job, DeviceSet(0b100011), &aggregate),
        Err(CryptoError::InvalidDevice { device: 5 })
    );
    assert_eq!(
        sign(&job, signers, &AggregateNonce([None; 2])),
        Err(CryptoError::PointAtInfinity)
    );
    let tweaked = SigningJob {
        key: job.key.clone().with_taproot_tweak(None),
        ..job.clone()
    };
    assert!(matches!(
        sign(&tweaked, signers, &aggregate),
        Err(CryptoError::KeyMismatch(_))
    ));

    let mut responses = cluster.sign_job(&job, signers);
    let combine = |kind, responses: &[_]| {
        ShareCombiner::default().combine_shares(&job, &cluster.slot_keys.get_key(kind), responses)
    };
    assert!(matches!(
        combine(KeyKind::Htlc, &responses),
        Err(CryptoError::KeyMismatch(_))
    ));
    responses[1] = responses[0];
    assert_eq!(
        combine(KeyKind::Funding, &responses),
        Err(CryptoError::InvalidDevice { device: 0 })
    );
}
