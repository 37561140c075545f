//! The points with a Shamir sharing that format 2 has stored.

use lnquorum_crypto::*;

use crate::fixture::*;

fn compute_point(cluster: &Cluster, id: PointId) -> (Point, SharePoints) {
    let points: Vec<_> = (cluster.devices.iter())
        .map(|keys| Point::from_secret(&keys.derive_secret_share(id).0[0]).unwrap())
        .collect();
    let key = SharedKey::from_share_points(cluster.threshold, &points).unwrap();
    (key.public_key(), key.into())
}

#[test]
fn every_device_accepts_an_endorsement_only_for_its_own_point() {
    check_clusters(|cluster, number| {
        let [id, other_id] = [SLOT, SLOT + 1].map(|slot| PointId { slot, number });
        let (point, share_points) = &compute_point(cluster, id);
        let other = &compute_point(cluster, other_id);
        let shares = (cluster.devices[..cluster.threshold.k().into()].iter())
            .map(|keys| keys.derive_endorsement_share(id, point, share_points));
        let endorsement = Endorsement(shares.collect());
        for keys in &cluster.devices {
            endorsement.verify(keys, id, point, share_points).unwrap();
            for (id, point, share_points) in [
                (other_id, point, share_points),
                (id, &other.0, share_points),
                (id, point, &other.1),
            ] {
                let result = endorsement.verify(keys, id, point, share_points);
                assert_eq!(result, Err(CryptoError::InvalidEndorsement));
            }
        }
    });
}

#[test]
fn every_k_devices_rebuild_the_secret_and_invalid_shares_are_named() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let id = PointId { slot: SLOT, number };
        let (point, share_points) = compute_point(cluster, id);
        let assemble_secret = |shares: &[(u8, Terms)]| {
            let shares = shares.iter().map(|(device, share)| (*device, share));
            let assembled = share_points.assemble_secret(threshold, &point, shares)?;
            Ok((assembled.secret, assembled.culprits))
        };
        for signers in (threshold.iter_subsets(threshold.k())).chain([threshold.devices()]) {
            let get_keys = |device| cluster.get_device(device);
            let mut shares: Vec<_> = (signers.iter())
                .map(|device| (device, get_keys(device).derive_secret_share(id)))
                .collect();
            let (secret, _) = assemble_secret(&shares).unwrap();
            assert!(point.matches_secret(&secret));
            let (byzantine_voter, mut wrong_share) = shares.pop().unwrap();
            wrong_share.0[0][31] ^= 1;
            let culprits = [byzantine_voter].into_iter().collect();
            let expected = match signers == threshold.devices() {
                true => Ok((secret, culprits)),
                false => Err(CryptoError::MissingTerms { culprits }),
            };
            for invalid in [
                wrong_share,
                get_keys(byzantine_voter).derive_terms(SLOT, number),
            ] {
                let shares = [&shares[..], &[(byzantine_voter, invalid)]].concat();
                assert_eq!(assemble_secret(&shares), expected);
            }
        }
    });
}

/// With one PRF tag for both sharings, the Shamir secret would be the plain sum of the terms.
#[test]
fn weighted_terms_do_not_give_the_shamir_secret_of_the_same_state() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let id = PointId { slot: SLOT, number };
        let mut terms = vec![k256::Scalar::ZERO; threshold.group_count()];
        for keys in &cluster.devices {
            let groups = threshold.iter_device_groups(keys.device());
            for ((index, _), term) in groups.zip(&keys.derive_terms(SLOT, number).0) {
                terms[index] = to_scalar(term);
            }
        }
        let (point, _) = compute_point(cluster, id);
        assert!(!point.matches_secret(&to_bytes(terms.into_iter().sum())));
    });
}
