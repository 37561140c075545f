use std::collections::HashSet;

use lnquorum_crypto::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fixture::*;

#[test]
fn invalid_thresholds_are_refused_with_the_reason() {
    assert_eq!(
        Threshold::new(1, 3),
        Err(ThresholdError::ThresholdTooLow { k: 1 })
    );
    assert_eq!(
        Threshold::new(3, 4),
        Err(ThresholdError::TooFewDevices { k: 3, n: 4 })
    );
    assert_eq!(
        Threshold::new(200, 10),
        Err(ThresholdError::TooFewDevices { k: 200, n: 10 })
    );
    assert_eq!(
        Threshold::new(3, 11),
        Err(ThresholdError::TooManyDevices { n: 11 })
    );
    assert!(borsh::from_slice::<Threshold>(&[3, 4]).is_err());
    let threshold = Threshold::new(3, 5).unwrap();
    assert_eq!(
        (threshold.group_count(), threshold.device_group_count()),
        (10, 6)
    );
    assert_eq!(
        Threshold::new(2, 3)
            .unwrap()
            .iter_groups()
            .collect::<Vec<_>>(),
        [0b011, 0b101, 0b110].map(DeviceSet)
    );
}

#[test]
fn key_generation_detects_tampering_replay_and_equivocation() {
    let mut rng = StdRng::seed_from_u64(1);
    let threshold = Threshold::new(3, 5).unwrap();
    let (keys, identities) = generate_identities(5, &mut rng);
    let generation = KeyGeneration::new(threshold, &[1; 32], &identities).unwrap();
    let mut contributions: Vec<_> = keys
        .iter()
        .map(|key| generation.create_contribution(key, &mut rng).unwrap())
        .collect();
    let commit = |key: &IdentityKey, contributions: &[_]| {
        generation
            .derive_group_keys(key, contributions)
            .map(|keys| keys.compute_commitments())
    };
    let mut commitments: Vec<_> = keys
        .iter()
        .map(|key| commit(key, &contributions).unwrap())
        .collect();
    assert_eq!(
        GroupCommitments::merge_all(threshold, &commitments)
            .unwrap()
            .into_iter()
            .collect::<HashSet<_>>()
            .len(),
        10
    );

    contributions.reverse();
    assert_eq!(
        commit(&keys[0], &contributions).as_ref(),
        Ok(&commitments[0])
    );
    assert!(commit(&keys[0], &contributions[1..]).is_err());
    assert!(matches!(
        commit(&IdentityKey::from_seed(&[0; 32]), &contributions),
        Err(CryptoError::InvalidRoster(_))
    ));

    let invalid = CryptoError::InvalidContribution { device: 4 };
    let mut encoded = borsh::to_vec(&contributions[0]).unwrap();
    encoded[50] ^= 1;
    assert_eq!(
        generation.verify_contribution(&borsh::from_slice(&encoded).unwrap()),
        Err(invalid.clone())
    );
    contributions[0] = KeyGeneration::new(threshold, &[2; 32], &identities)
        .unwrap()
        .create_contribution(&keys[4], &mut rng)
        .unwrap();
    assert_eq!(commit(&keys[0], &contributions), Err(invalid));
    contributions[0] = contributions[1].clone();
    assert_eq!(
        commit(&keys[0], &contributions),
        Err(CryptoError::InvalidDevice { device: 3 })
    );

    contributions[0] = generation.create_contribution(&keys[4], &mut rng).unwrap();
    commitments[0] = commit(&keys[0], &contributions).unwrap();
    assert!(
        matches!(GroupCommitments::merge_all(threshold, &commitments), Err(CryptoError::GroupKeyMismatch { group }) if group.contains(0) && group.contains(4))
    );
    assert!(KeyGeneration::new(threshold, &[1; 32], &[identities[0]; 5]).is_err());
}

#[test]
fn a_slot_gives_every_share_point_and_refuses_any_altered_one() {
    check_clusters(|cluster, _| {
        let points: Vec<_> = cluster
            .devices
            .iter()
            .map(|keys| keys.compute_slot_share_points(SLOT))
            .collect();
        assert_eq!(points[0].0.iter().collect::<HashSet<_>>().len(), 9);
        for device in 0..cluster.threshold.n() {
            let expected = cluster
                .get_device(device)
                .compute_share_point(KeyLabel::Slot(SLOT, KeyKind::Htlc));
            assert_eq!(
                cluster
                    .slot_keys
                    .get_key(KeyKind::Htlc)
                    .compute_share_point(device),
                Ok(expected)
            );
            for index in 0..9 {
                let mut altered = points.clone();
                altered[usize::from(device)].0[index] = cluster.generate_point();
                assert_eq!(
                    SlotKeys::from_share_points(cluster.threshold, SLOT, &altered),
                    Err(CryptoError::InconsistentSharePoints)
                );
            }
        }
        assert!(SlotKeys::from_share_points(cluster.threshold, SLOT, &points[1..]).is_err());
    });
}

#[test]
fn keys_round_trip_and_debug_output_omits_secrets() {
    let cluster = Cluster::new(3, 5, 1);
    let keys = cluster.get_device(2);
    let mut encoded = borsh::to_vec(keys).unwrap();
    assert_eq!(&borsh::from_slice::<GroupKeys>(&encoded).unwrap(), keys);
    encoded[2] = 5;
    assert!(borsh::from_slice::<GroupKeys>(&encoded).is_err());
    assert_eq!(
        borsh::from_slice::<SlotKeys>(&borsh::to_vec(&cluster.slot_keys).unwrap()).unwrap(),
        cluster.slot_keys
    );
    assert!(borsh::from_slice::<Point>(&[1; 64]).is_err());
    let output = format!(
        "{keys:?} {:?} {:?}",
        keys.derive_terms(SLOT, 0),
        Derivation::Revocation([9; 32])
    );
    assert_eq!(
        output,
        "GroupKeys(3-of-5, device 2) Terms { .. } Revocation(..)"
    );
}

/// Changing a tag, an encoding or the group order would make existing channels unspendable.
#[test]
fn key_derivation_matches_its_snapshot() {
    let threshold = Threshold::new(2, 3).unwrap();
    let keys: GroupKeys =
        borsh::from_slice(&borsh::to_vec(&(threshold, 1u8, vec![[1u8; 32], [2; 32]])).unwrap())
            .unwrap();
    let point = Point::from_secret(&[3; 32]).unwrap();
    let list = TermList::from_entries(
        threshold,
        vec![
            TermEntry::Point(point),
            TermEntry::Disputed,
            TermEntry::Point(point),
        ],
    )
    .unwrap();
    let slot_keys = SlotKeys::from_share_points(
        threshold,
        SLOT,
        &vec![keys.compute_slot_share_points(SLOT); 3],
    )
    .unwrap()
    .to_public_keys();
    let values = (
        keys.compute_share_point(KeyLabel::Wallet),
        keys.compute_term_points(SLOT, 1),
        list.compute_point(SLOT, 1).unwrap(),
        slot_keys.compute_verification_nonce(&[4; 32], 1).unwrap(),
        slot_keys,
        IdentityKey::from_seed(&[5; 32]).public_identity(),
    );
    assert_eq!(
        hex::encode(hash_tagged("snapshot", &values)),
        "bf096b1a8f682e202b0073554bd81e3a6b5d842ab2061520ff7abf78f2d9af98"
    );
}
