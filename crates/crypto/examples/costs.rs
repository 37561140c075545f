//! Times each cryptographic operation on one core, with warm caches. The `update_cost` example of
//! `lnquorum-channel` sums the operations of one update.
//!
//! `cargo run --release -p lnquorum-crypto --example costs [K N]`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use bitcoin::secp256k1::{Secp256k1, SecretKey};
use k256::elliptic_curve::ops::{LinearCombination, MulVartime};
use k256::{ProjectivePoint, Scalar};
use lnquorum_crypto::*;
use rand::RngExt;

const SLOT: u32 = 1;
const NUMBER: u64 = 2;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments = std::env::args()
        .skip(1)
        .map(|argument| argument.parse())
        .collect::<std::result::Result<Vec<u8>, _>>()?;
    let threshold = match arguments[..] {
        [] => Threshold::new(3, 5)?,
        [k, n] => Threshold::new(k, n)?,
        _ => return Err("usage: costs [K N]".into()),
    };
    println!("{threshold}; microseconds, lowest of 25 batch means");
    let identities: Vec<_> = (0..threshold.n())
        .map(|_| IdentityKey::generate(&mut rand::rng()))
        .collect();
    let devices = generate_local_group_keys(threshold, &[0; 32], &identities, &mut rand::rng())?;
    measure_libraries()?;
    measure_votes(threshold, &identities)?;
    measure_terms(&devices)?;
    measure_signing(&devices)
}

fn measure_libraries() -> Result<()> {
    println!("\ncurve libraries");
    let bytes: [u8; 32] = rand::rng().random();
    let (context, secret) = (Secp256k1::new(), SecretKey::from_slice(&bytes)?);
    let (point, tweak) = (secret.public_key(&context), secret.into());
    let scalar = Scalar::generate_biased_from_rng(&mut rand::rng());
    let projective = ProjectivePoint::mul_by_generator(&scalar);
    measure("libsecp256k1: secret * G", || secret.public_key(&context));
    measure("k256: secret * G", || {
        ProjectivePoint::mul_by_generator(&scalar).to_affine()
    });
    measure("k256: secret * G, not normalized", || {
        ProjectivePoint::mul_by_generator(&scalar)
    });
    measure("Point::from_secret", || Point::from_secret(&bytes));
    measure("libsecp256k1: P + t * G", || {
        point.add_exp_tweak(&context, &tweak)
    });
    measure("k256: P + t * G", || {
        (projective + ProjectivePoint::mul_by_generator_vartime(&scalar)).to_affine()
    });
    measure("Point::add_tweak", || Point(point).add_tweak(&bytes));
    measure("libsecp256k1: a * P", || point.mul_tweak(&context, &tweak));
    measure("k256: a * P", || {
        projective.mul_vartime(&scalar).to_affine()
    });
    measure("libsecp256k1: a * P + b * Q", || {
        point
            .mul_tweak(&context, &tweak)?
            .combine(&point.mul_tweak(&context, &tweak)?)
    });
    measure("k256: a * P + b * Q", || {
        ProjectivePoint::lincomb_vartime(&[(projective, scalar); 2]).to_affine()
    });
    measure("Point::combine_linear", || {
        Point::combine_linear(&bytes, &Point(point), &bytes, &Point(point))
    });
    measure("k256: 3-point multi-scalar", || {
        ProjectivePoint::lincomb_vartime(&[(projective, scalar); 3])
    });
    measure("k256: 10-point multi-scalar", || {
        ProjectivePoint::lincomb_vartime(&[(projective, scalar); 10])
    });
    measure("libsecp256k1: P + Q, affine", || point.combine(&point));
    measure("k256: normalization", || black_box(projective).to_affine());
    Ok(())
}

fn measure_votes(threshold: Threshold, keys: &[IdentityKey]) -> Result<()> {
    println!("\nvotes");
    let (state, digests) = (vec![1u8; 5000], [[2; 32]; 16]);
    let roster: Vec<_> = keys.iter().map(IdentityKey::public_identity).collect();
    measure("hash 5 KB", || hash_tagged("state", &state));
    measure("attest 1 digest", || keys[0].attest(&digests[0]));
    measure("attest 16 digests", || keys[0].attest_batch(&digests));
    let (attestation, verifier) = (
        &keys[0].attest_batch(&digests)[0],
        AttestationVerifier::default(),
    );
    measure("verify an attestation, without a verifier", || {
        assert!(attestation.verify(&roster[0], &digests[0]))
    });
    measure("verify an attestation, cached", || {
        assert!(verifier.verify(&roster[0], &digests[0], attestation))
    });
    let (step, quorum) = (&digests[0], 2 * threshold.k() - 1);
    let lock_keys = keys
        .iter()
        .map(|key| {
            Ok(VoteLockKeys::new(
                key,
                &[0; 32],
                &roster,
                threshold.n(),
                quorum,
            )?)
        })
        .collect::<Result<Vec<_>>>()?;
    let masks: Vec<_> = lock_keys
        .iter()
        .map(|keys| keys.derive_masks(step))
        .collect();
    let output = lock_keys[0].lock_output(step, &[0; 256], &mut rand::rng());
    measure("lock 256 bytes", || {
        lock_keys[0].lock_output(step, &[0; 256], &mut rand::rng())
    });
    measure("derive masks", || lock_keys[0].derive_masks(step));
    measure("open a locked output", || {
        assert!(output.open(step, 0, quorum, (0..).zip(&masks)).is_ok())
    });
    Ok(())
}

fn measure_terms(devices: &[GroupKeys]) -> Result<()> {
    println!("\nweighted terms");
    let (device, threshold) = (&devices[0], devices[0].threshold());
    let reports: Vec<_> = devices
        .iter()
        .map(|keys| keys.compute_term_points(SLOT, NUMBER))
        .collect();
    let list = TermList::from_reports(threshold, (0..).zip(&reports))?;
    let point = list.compute_point(SLOT, NUMBER)?;
    let terms: Vec<_> = devices
        .iter()
        .map(|keys| keys.derive_terms(SLOT, NUMBER))
        .collect();
    let own_digest = reports[0].compute_digest();
    let device_us = measure("device: term points", || {
        device.compute_term_points(SLOT, NUMBER)
    }) + measure("device: check the list, compute the point", || {
        assert_eq!(
            list.check_and_compute_point(device, Some(own_digest), SLOT, NUMBER),
            Ok(point)
        )
    }) + measure("device: derive terms", || device.derive_terms(SLOT, NUMBER));
    print_row("device: total", device_us);
    measure("compute the point without keys", || {
        list.compute_point(SLOT, NUMBER)
    });
    measure("coordinator: assemble the secret", || {
        assert!(
            list.assemble_secret(
                threshold,
                SLOT,
                NUMBER,
                &point,
                (0..threshold.k()).zip(&terms)
            )
            .is_ok()
        )
    });
    Ok(())
}

fn measure_signing(devices: &[GroupKeys]) -> Result<()> {
    println!("\nslots and signatures");
    let (device, threshold) = (&devices[0], devices[0].threshold());
    let share_points: Vec<_> = devices
        .iter()
        .map(|keys| keys.compute_slot_share_points(SLOT))
        .collect();
    let slot_keys = SlotKeys::from_share_points(threshold, SLOT, &share_points)?;
    let public_keys = slot_keys.to_public_keys();
    let peer_secret = rand::rng().random();
    let (peer_key, (_, peer_nonce)) = (
        Point::from_secret(&peer_secret)?,
        SecretNonce::generate(&mut rand::rng()),
    );
    let context = MusigContext::new(public_keys.funding_key, peer_key)?;
    measure("device: slot share points", || {
        device.compute_slot_share_points(SLOT)
    });
    measure("check a slot", || {
        SlotKeys::from_share_points(threshold, SLOT, &share_points)
    });
    measure("aggregate the funding keys", || {
        MusigContext::new(public_keys.funding_key, peer_key)
    });
    measure("device: generate a nonce", || {
        SecretNonce::generate(&mut rand::rng())
    });

    let message = [3; 32];
    let commitment_job = SigningJob {
        key: SigningKey::from_slot(&slot_keys, KeyKind::Funding),
        message,
        mode: SigningMode::new_musig(&context, peer_nonce),
    };
    let htlc_job = SigningJob {
        key: SigningKey::from_slot(&slot_keys, KeyKind::Htlc)
            .with_derivation(Derivation::PerCommitment(peer_key)),
        message,
        mode: SigningMode::Bip340,
    };
    let JobSignature::Musig { signature, nonce } = measure_job(
        "commitment",
        devices,
        &commitment_job,
        &slot_keys.get_key(KeyKind::Funding),
    )?
    else {
        return Err("expected a partial signature".into());
    };
    let JobSignature::Bip340(htlc_signature) = measure_job(
        "HTLC",
        devices,
        &htlc_job,
        &slot_keys.get_key(KeyKind::Htlc),
    )?
    else {
        return Err("expected a BIP 340 signature".into());
    };
    let htlc_key = htlc_job.key.compute_public_key()?;
    let start_session = || {
        CommitmentSession::new(
            &public_keys,
            &[4; 32],
            NUMBER,
            &context,
            peer_nonce,
            message,
        )
    };
    let session = start_session()?;
    measure("verify a BIP 340 signature", || {
        assert!(htlc_signature.verify(&htlc_key, &message))
    });
    measure("verify a partial signature", || {
        assert!(context.verify_local_signature(&message, &nonce, &peer_nonce, &signature))
    });
    measure("verification nonce and session", start_session);
    measure("check a peer secret", || {
        assert!(peer_key.matches_secret(&peer_secret))
    });
    measure("device: share for our commitment", || {
        device.sign_commitment_share(&session)
    });
    Ok(())
}

/// Prints the cost of a nonce and a share, alone and within a batch. Returns the job's signature.
fn measure_job(
    name: &str,
    devices: &[GroupKeys],
    job: &SigningJob,
    shared_key: &SharedKey,
) -> Result<JobSignature> {
    const BATCH_SIZE: usize = 16;
    let signers: DeviceSet = (0..shared_key.threshold().k()).collect();
    let generate_nonce = || SecretNonce::generate(&mut rand::rng());
    let nonces: Vec<_> = signers.iter().map(|_| generate_nonce()).collect();
    let aggregate = AggregateNonce::from_nonces(nonces.iter().map(|(_, nonce)| nonce));
    let responses = devices
        .iter()
        .zip(nonces)
        .map(|(keys, (secret, nonce))| {
            Ok(SignerResponse {
                device: keys.device(),
                nonce,
                share: keys.sign_share(job, signers, &aggregate, secret)?,
            })
        })
        .collect::<Result<Vec<_>>>()?;
    measure(&format!("device: {name} nonce and share"), || {
        devices[0].sign_share(job, signers, &aggregate, generate_nonce().0)
    });
    let batch_us = measure_us(|| {
        devices[0].sign_shares(
            signers,
            (0..BATCH_SIZE).map(|_| (job, &aggregate, generate_nonce().0)),
        )
    }) / BATCH_SIZE as f64;
    print_row("  per job in a batch of 16", batch_us);
    let mut combiner = ShareCombiner::default();
    measure(&format!("coordinator: combine and verify, {name}"), || {
        combiner.combine_shares(job, shared_key, &responses)
    });
    Ok(combiner.combine_shares(job, shared_key, &responses)?)
}

fn measure<T>(name: &str, operation: impl FnMut() -> T) -> f64 {
    let duration_us = measure_us(operation);
    print_row(name, duration_us);
    duration_us
}

fn measure_us<T>(mut operation: impl FnMut() -> T) -> f64 {
    const ITERATION_COUNT: u32 = 20;
    let measure_batch = |_| {
        let start = Instant::now();
        for _ in 0..ITERATION_COUNT {
            black_box(operation());
        }
        start.elapsed().as_secs_f64() * 1e6 / f64::from(ITERATION_COUNT)
    };
    (0..25).map(measure_batch).fold(f64::INFINITY, f64::min)
}

fn print_row(name: &str, duration_us: f64) {
    println!("  {name:<48}{duration_us:>9.1}");
}
