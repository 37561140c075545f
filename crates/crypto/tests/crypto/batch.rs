use k256::Scalar;
use lnquorum_crypto::*;
use rand::RngExt;
use secp256k1::{Keypair, schnorr};

use crate::fixture::*;

type SignedMessage = ([u8; 32], SchnorrSignature);

fn sign_messages(seed: u8, count: u8) -> (Point, Vec<SignedMessage>) {
    let keypair = Keypair::from_secret_bytes([seed; 32]).unwrap();
    let sign_message = |index| {
        let signature = schnorr::sign_no_aux_rand(&[index; 32], &keypair);
        ([index; 32], SchnorrSignature(signature.to_byte_array()))
    };
    let signed = (0..count).map(sign_message).collect();
    (Point::from_secret(&[seed; 32]).unwrap(), signed)
}

fn push_all(batch: &mut SignatureBatch, key: &Point, signed: &[SignedMessage]) {
    for (message, signature) in signed {
        batch.push_signature(key, message, signature);
    }
}

/// Asserts that a batch and `find_invalid` both agree with `expected_index`.
fn assert_invalid_index(key: &Point, signed: &[SignedMessage], expected_index: Option<usize>) {
    let mut batch = SignatureBatch::default();
    push_all(&mut batch, key, signed);
    assert_eq!(batch.verify(), expected_index.is_none());
    let pairs = signed
        .iter()
        .map(|(message, signature)| (message, signature));
    assert_eq!(SchnorrSignature::find_invalid(key, pairs), expected_index);
}

fn add_to_scalar(bytes: &mut [u8], offset: Scalar) {
    let sum = to_scalar(&(*bytes).try_into().unwrap()) + offset;
    bytes.copy_from_slice(&to_bytes(sum));
}

#[test]
fn a_batch_fails_for_any_one_invalid_signature() {
    let corruptions: [fn(&mut SignedMessage); 5] = [
        |(message, _)| message[0] ^= 0x80,
        |(_, signature)| signature.0[5] ^= 1,
        |(_, signature)| signature.0[63] ^= 1,
        |(_, signature)| signature.0[..32].fill(0xff),
        |(_, signature)| signature.0[32..].fill(0xff),
    ];
    for count in 0..6 {
        let (key, signed) = sign_messages(count + 1, count);
        for key in [key, key.negate()] {
            assert_invalid_index(&key, &signed, None);
            for index in 0..signed.len() {
                for corrupt in corruptions {
                    let mut signed = signed.clone();
                    corrupt(&mut signed[index]);
                    assert_invalid_index(&key, &signed, Some(index));
                }
            }
        }
    }
}

#[test]
fn opposite_errors_do_not_cancel() {
    let (key, signed) = sign_messages(1, 4);
    for (first, second) in [(0, 1), (1, 2), (0, 3), (2, 3)] {
        for sign in [Scalar::ONE, -Scalar::ONE] {
            let mut signed = signed.clone();
            add_to_scalar(&mut signed[first].1.0[32..], Scalar::ONE);
            add_to_scalar(&mut signed[second].1.0[32..], sign);
            assert_invalid_index(&key, &signed, Some(first));
        }
    }
}

#[test]
fn a_batch_mixes_keys_repeated_signatures_and_a_partial_signature() {
    let mut cluster = Cluster::new(2, 3, 1);
    let (message, local_nonce) = ([9; 32], SecretNonce::generate(&mut cluster.rng).1);
    let peer = Peer::new(&mut cluster);
    let (context, peer_nonce) = (peer.context.clone(), peer.nonce);
    let valid = peer.sign(&message, &local_nonce);
    let mut invalid = valid;
    invalid.0[31] ^= 1;
    let ((first_key, first), (second_key, second)) = (sign_messages(1, 2), sign_messages(2, 3));
    let verify = |partial, key| {
        let mut batch = SignatureBatch::default();
        push_all(&mut batch, &first_key, &first);
        context.push_peer_signature(&mut batch, &message, &local_nonce, &peer_nonce, &partial);
        push_all(&mut batch, key, &second);
        push_all(&mut batch, &first_key, &first);
        batch.verify()
    };
    assert!(verify(valid, &second_key));
    assert!(!verify(valid, &first_key));
    assert!(!verify(invalid, &second_key));
    assert!(!verify(PartialSignature([0xff; 32]), &second_key));
}

#[test]
fn combining_a_batch_equals_combining_each_job() {
    check_clusters(|cluster, _| {
        let (signers, peer) = (cluster.choose_signers(), Peer::new(cluster));
        let kinds = [
            KeyKind::Funding,
            KeyKind::Htlc,
            KeyKind::Htlc,
            KeyKind::Payment,
        ];
        let jobs = kinds.map(|kind| SigningJob {
            key: cluster.get_signing_key(kind),
            message: cluster.rng.random(),
            mode: match kind {
                KeyKind::Funding => SigningMode::new_musig(&peer.context, peer.nonce),
                _ => SigningMode::Bip340,
            },
        });
        let shared_keys = kinds.map(|kind| cluster.slot_keys.get_key(kind));
        let responses = jobs.each_ref().map(|job| cluster.sign_job(job, signers));
        let aggregate_nonces = responses.each_ref().map(|responses| {
            AggregateNonce::from_nonces(responses.iter().map(|response| &response.nonce))
        });
        let combine_batch = |responses: &[Vec<SignerResponse>]| {
            let shares = (0..jobs.len()).map(|index| JobShares {
                job: &jobs[index],
                shared_key: &shared_keys[index],
                aggregate_nonce: &aggregate_nonces[index],
                responses: &responses[index],
            });
            ShareCombiner::default().combine_batch(&shares.collect::<Vec<_>>())
        };
        let expected = (0..jobs.len()).map(|index| {
            ShareCombiner::default()
                .combine_shares(&jobs[index], &shared_keys[index], &responses[index])
                .unwrap()
        });
        assert_eq!(combine_batch(&responses), Ok(expected.collect()));
        for index in 0..jobs.len() {
            let culprits = [responses[index][1].device].into_iter().collect();
            for invalid_share in [[1; 32], [0xff; 32]] {
                let mut responses = responses.clone();
                responses[index][1].share.0 = invalid_share;
                let expected = Err(CryptoError::InvalidShares { culprits });
                assert_eq!(combine_batch(&responses), expected);
            }
        }
    });
}
