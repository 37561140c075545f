use lnquorum_crypto::*;

fn build_digests(count: u32) -> Vec<Digest> {
    (0..count)
        .map(|index| hash_tagged("test", &index))
        .collect()
}

#[test]
fn every_attestation_of_a_batch_verifies_for_its_digest_only() {
    let key = IdentityKey::from_seed(&[1; 32]);
    let signer = key.public_identity();
    for (count, capacity) in [
        (0, 2),
        (1, 2),
        (2, 2),
        (3, 2),
        (7, 100),
        (256, 100),
        (1100, 2),
    ] {
        let verifier = AttestationVerifier::new(capacity);
        let digests = build_digests(count);
        let attestations = key.attest_batch(&digests);
        assert_eq!(attestations.len(), digests.len());
        for (digest, attestation) in digests.iter().zip(&attestations) {
            assert!(verifier.verify(&signer, digest, attestation));
            assert!(!verifier.verify(&signer, &[0; 32], attestation));
        }
    }
    assert_eq!(vec![key.attest(&[2; 32])], key.attest_batch(&[[2; 32]]));
}

#[test]
fn a_cached_root_admits_no_altered_attestation() {
    let (key, other_key) = (
        IdentityKey::from_seed(&[1; 32]),
        IdentityKey::from_seed(&[2; 32]),
    );
    let (signer, digests) = (key.public_identity(), build_digests(4));
    let attestation = &key.attest_batch(&digests)[1];
    let verifier = AttestationVerifier::default();
    verifier.insert_own(&key, &digests[1], attestation);
    assert!(verifier.verify(&signer, &digests[1], attestation));
    assert!(!verifier.verify(&other_key.public_identity(), &digests[1], attestation));
    let alterations: [fn(&mut Attestation); 6] = [
        |altered| altered.signature.0[0] ^= 1,
        |altered| altered.leaf_index ^= 1,
        |altered| altered.leaf_index += 4,
        |altered| altered.path[1][0] ^= 1,
        |altered| altered.path.truncate(1),
        |altered| altered.path.resize(100, [0; 32]),
    ];
    for alter in alterations {
        let mut altered = attestation.clone();
        alter(&mut altered);
        assert!(!verifier.verify(&signer, &digests[1], &altered));
    }
}

#[test]
fn a_small_order_key_verifies_nothing() {
    // With the neutral element as key and nonce, s = 0 satisfies the equation for every message.
    let mut signature = [0; 64];
    signature[0] = 1;
    let identity = PublicIdentity {
        signing_key: *signature.first_chunk().unwrap(),
        exchange_key: [0; 32],
    };
    assert!(!identity.verify(&[1; 32], &Signature(signature)));
}

#[test]
fn an_identity_round_trips_as_hex_and_exposes_its_ed25519_seed() {
    let key = IdentityKey::from_seed(&[1; 32]);
    let identity = key.public_identity();
    let text = serde_json::to_string(&identity).unwrap();
    assert_eq!(text.len(), 130);
    assert_eq!(
        serde_json::from_str::<PublicIdentity>(&text).unwrap(),
        identity
    );
    assert!("abcd".parse::<PublicIdentity>().is_err());
    assert_eq!(
        ed25519_dalek::SigningKey::from_bytes(key.ed25519_seed())
            .verifying_key()
            .to_bytes(),
        identity.signing_key
    );
    assert!(identity.verify(&[1; 32], &key.sign(&[1; 32])));
    assert!(!identity.verify(&[2; 32], &key.sign(&[1; 32])));
}

#[test]
fn a_tag_cannot_extend_into_its_value() {
    assert_ne!(hash_tagged("ab", b"c"), hash_tagged("a", b"bc"));
}
