use bitcoin::secp256k1::{self, Secp256k1};
use k256::Scalar;
use lnquorum_crypto::*;
use rand::RngExt;

use crate::fixture::*;

fn collect_reports(cluster: &Cluster, devices: DeviceSet, number: u64) -> Vec<(u8, TermPoints)> {
    devices
        .iter()
        .map(|device| {
            (
                device,
                cluster.get_device(device).compute_term_points(SLOT, number),
            )
        })
        .collect()
}

fn build_list(cluster: &Cluster, reports: &[(u8, TermPoints)]) -> Result<TermList, CryptoError> {
    TermList::from_reports(
        cluster.threshold,
        reports.iter().map(|(device, points)| (*device, points)),
    )
}

fn collect_terms(cluster: &Cluster, devices: DeviceSet, number: u64) -> Vec<(u8, Terms)> {
    devices
        .iter()
        .map(|device| {
            (
                device,
                cluster.get_device(device).derive_terms(SLOT, number),
            )
        })
        .collect()
}

fn assemble_secret(
    cluster: &Cluster,
    list: &TermList,
    number: u64,
    terms: &[(u8, Terms)],
) -> Result<AssembledSecret, CryptoError> {
    let point = list.compute_point(SLOT, number).unwrap();
    let assembled = list.assemble_secret(
        cluster.threshold,
        SLOT,
        number,
        &point,
        terms.iter().map(|(device, terms)| (*device, terms)),
    )?;
    assert_eq!(
        secp256k1::SecretKey::from_slice(&assembled.secret)
            .unwrap()
            .public_key(&Secp256k1::new()),
        point.0
    );
    Ok(assembled)
}

fn add_points<'a>(points: impl Iterator<Item = &'a Point>) -> Point {
    Point(
        secp256k1::PublicKey::combine_keys(&points.map(|point| &point.0).collect::<Vec<_>>())
            .unwrap(),
    )
}

#[test]
fn every_k_devices_rebuild_the_secret_and_every_k_minus_one_lack_a_term() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let list = build_list(
            cluster,
            &collect_reports(cluster, threshold.devices(), number),
        )
        .unwrap();
        for devices in threshold.iter_subsets(threshold.k()) {
            assert_eq!(
                build_list(cluster, &collect_reports(cluster, devices, number)).as_ref(),
                Ok(&list)
            );
            assert!(
                assemble_secret(
                    cluster,
                    &list,
                    number,
                    &collect_terms(cluster, devices, number)
                )
                .unwrap()
                .culprits
                .is_empty()
            );
        }
        let missing_terms = CryptoError::MissingTerms {
            culprits: DeviceSet::EMPTY,
        };
        for devices in threshold.iter_subsets(threshold.k() - 1) {
            let reports = collect_reports(cluster, devices, number);
            let is_known = |entry: &&TermEntry| {
                reports.iter().any(|(_, points)| {
                    points
                        .0
                        .iter()
                        .any(|point| TermEntry::Point(*point) == **entry)
                })
            };
            assert_eq!(
                list.decompress_entries()
                    .unwrap()
                    .iter()
                    .filter(is_known)
                    .count(),
                threshold.group_count() - 1
            );
            assert_eq!(build_list(cluster, &reports), Err(missing_terms.clone()));
            assert_eq!(
                assemble_secret(
                    cluster,
                    &list,
                    number,
                    &collect_terms(cluster, devices, number)
                ),
                Err(missing_terms.clone())
            );
        }
    });
}

/// With K devices online, the last one is the only reporter of one group. It reports the point that
/// makes the sum equal `chosen_secret * G`.
#[test]
fn cancellation_succeeds_on_an_unweighted_sum_and_fails_on_the_weighted_one() {
    check_clusters(|cluster, number| {
        let (threshold, k) = (cluster.threshold, cluster.threshold.k());
        let honest_devices: DeviceSet = (0..k - 1).collect();
        let group_index = threshold
            .iter_groups()
            .position(|group| group == threshold.devices().difference(honest_devices))
            .unwrap();
        let honest_list =
            build_list(cluster, &collect_reports(cluster, (0..k).collect(), number)).unwrap();
        let mut points: Vec<_> = honest_list
            .decompress_entries()
            .unwrap()
            .iter()
            .map(|entry| match entry {
                TermEntry::Point(point) => *point,
                TermEntry::Disputed => panic!("honest devices disagree"),
            })
            .collect();
        let chosen_secret = cluster.rng.random();
        let chosen_point = Point::from_secret(&chosen_secret).unwrap();
        let build_forged_list = |points: &[Point]| {
            TermList::from_entries(
                threshold,
                points.iter().copied().map(TermEntry::Point).collect(),
            )
            .unwrap()
        };

        points.remove(group_index);
        let cancelling_point =
            add_points([chosen_point, add_points(points.iter()).negate()].iter());
        points.insert(group_index, cancelling_point);
        let forged_list = build_forged_list(&points);
        for (device, own_points) in collect_reports(cluster, honest_devices, number) {
            assert_eq!(
                forged_list.check_device_entries(threshold, device, &own_points),
                Ok(())
            );
        }
        assert!(add_points(points.iter()).matches_secret(&chosen_secret));
        assert!(
            !forged_list
                .compute_point(SLOT, number)
                .unwrap()
                .matches_secret(&chosen_secret)
        );

        // An attacker that solves for the current weights changes them. This recomputes the
        // documented weights, and checks them against `compute_point` before relying on them.
        for _ in 0..3 {
            let list = build_forged_list(&points);
            let list_digest = hash_tagged("term/list", &(SLOT, number, &list));
            let compute_weight = |index: usize| {
                to_scalar(
                    blake3::keyed_hash(
                        &list_digest,
                        &borsh::to_vec(&("term/weight", index as u64)).unwrap(),
                    )
                    .as_bytes(),
                )
            };
            let sum_weighted = |points: &[Point]| {
                let multiply = |(index, point): (usize, &Point)| {
                    Point(
                        point
                            .0
                            .mul_tweak(
                                &Secp256k1::new(),
                                &secp256k1::Scalar::from_be_bytes(to_bytes(compute_weight(index)))
                                    .unwrap(),
                            )
                            .unwrap(),
                    )
                };
                add_points(
                    points
                        .iter()
                        .enumerate()
                        .map(multiply)
                        .collect::<Vec<_>>()
                        .iter(),
                )
            };
            let point = list.compute_point(SLOT, number).unwrap();
            assert_eq!(sum_weighted(&points), point);
            let inverse: Scalar = compute_weight(group_index).invert().unwrap();
            let correction = Point::combine_linear(
                &to_bytes(inverse),
                &chosen_point,
                &to_bytes(-inverse),
                &point,
            )
            .unwrap();
            points[group_index] = add_points([points[group_index], correction].iter());
            assert_eq!(sum_weighted(&points), chosen_point);
            assert_ne!(
                build_forged_list(&points).compute_point(SLOT, number),
                Ok(chosen_point)
            );
        }
    });
}

#[test]
fn k_minus_one_byzantine_voters_dispute_all_but_the_honest_group() {
    check_clusters(|cluster, number| {
        let (threshold, k) = (cluster.threshold, cluster.threshold.k());
        let mut reports = collect_reports(cluster, threshold.devices(), number);
        for (_, points) in &mut reports[..usize::from(k) - 1] {
            points.0.fill_with(|| cluster.generate_point());
        }
        let list = build_list(cluster, &reports).unwrap();
        assert_eq!(
            list.decompress_entries()
                .unwrap()
                .iter()
                .filter(|entry| **entry != TermEntry::Disputed)
                .count(),
            1
        );
        assert!(
            assemble_secret(
                cluster,
                &list,
                number,
                &collect_terms(cluster, (0..k - 1).collect(), number)
            )
            .is_err()
        );
        assert!(
            assemble_secret(
                cluster,
                &list,
                number,
                &collect_terms(cluster, (0..k).collect(), number)
            )
            .is_ok()
        );
        for keys in &cluster.devices {
            assert_eq!(
                list.check_and_compute_point(
                    keys,
                    Some(keys.compute_term_points(SLOT, number).compute_digest()),
                    SLOT,
                    number
                ),
                list.compute_point(SLOT, number)
            );
        }
    });
}

#[test]
fn devices_with_invalid_terms_are_named() {
    check_clusters(|cluster, number| {
        let (threshold, k) = (cluster.threshold, cluster.threshold.k());
        let list = build_list(
            cluster,
            &collect_reports(cluster, threshold.devices(), number),
        )
        .unwrap();
        let mut terms = collect_terms(cluster, threshold.devices(), number);
        terms[0].1.0.iter_mut().for_each(|term| term[31] ^= 1);
        assert_eq!(
            assemble_secret(cluster, &list, number, &terms)
                .unwrap()
                .culprits,
            DeviceSet(1)
        );
        assert_eq!(
            assemble_secret(cluster, &list, number, &terms[..k.into()]),
            Err(CryptoError::MissingTerms {
                culprits: DeviceSet(1)
            })
        );
        terms[0].1.0.pop();
        assert_eq!(
            assemble_secret(cluster, &list, number, &terms)
                .unwrap()
                .culprits,
            DeviceSet(1)
        );
    });
}

#[test]
fn every_device_refuses_an_entry_that_is_no_point() {
    let cluster = Cluster::new(3, 5, 1);
    let reports = collect_reports(&cluster, cluster.threshold.devices(), 9);
    let mut encoded = borsh::to_vec(&build_list(&cluster, &reports).unwrap()).unwrap();
    // The prefix of the first point, after the entry count and the option tag.
    encoded[5] = 9;
    let list: TermList = borsh::from_slice(&encoded).unwrap();
    assert_eq!(list.compute_point(SLOT, 9), Err(CryptoError::InvalidPoint));
    for (device, points) in &reports {
        let (keys, own_digest) = (cluster.get_device(*device), Some(points.compute_digest()));
        assert!(
            list.check_and_compute_point(keys, own_digest, SLOT, 9)
                .is_err()
        );
    }
}

#[test]
fn a_device_checks_exactly_its_own_groups() {
    let mut cluster = Cluster::new(3, 5, 1);
    let threshold = cluster.threshold;
    let reports = collect_reports(&cluster, threshold.devices(), 9);
    let list = build_list(&cluster, &reports).unwrap();
    for (group_index, group) in threshold.iter_groups().enumerate() {
        let mut entries = list.decompress_entries().unwrap();
        entries[group_index] = TermEntry::Point(cluster.generate_point());
        let altered = TermList::from_entries(threshold, entries).unwrap();
        for (device, points) in &reports {
            let keys = cluster.get_device(*device);
            let result = altered.check_and_compute_point(keys, None, SLOT, 9);
            let own_digest = Some(points.compute_digest());
            assert_eq!(
                altered.check_and_compute_point(keys, own_digest, SLOT, 9),
                result
            );
            let reported = points
                .get_point(threshold, *device, group_index)
                .map(TermEntry::Point);
            if group.contains(*device) {
                assert_eq!(
                    (result, reported),
                    (
                        Err(CryptoError::TermMismatch { group_index }),
                        Some(list.decompress_entries().unwrap()[group_index])
                    )
                );
            } else {
                assert_eq!((result, reported), (altered.compute_point(SLOT, 9), None));
            }
        }
    }
}

#[test]
fn malformed_lists_are_refused() {
    let cluster = Cluster::new(2, 3, 1);
    let threshold = cluster.threshold;
    let disputes = vec![TermEntry::Disputed; 3];
    assert_eq!(
        TermList::from_entries(threshold, disputes),
        Err(CryptoError::AllTermsDisputed)
    );
    let decoded: TermList =
        borsh::from_slice(&borsh::to_vec(&vec![None::<u8>; 3]).unwrap()).unwrap();
    assert_eq!(
        decoded.compute_point(SLOT, 0),
        Err(CryptoError::AllTermsDisputed)
    );
    let mut reports = collect_reports(&cluster, threshold.devices(), 0);
    let list = build_list(&cluster, &reports).unwrap();
    assert!(matches!(
        TermList::from_entries(threshold, list.decompress_entries().unwrap()[1..].to_vec()),
        Err(CryptoError::LengthMismatch { .. })
    ));
    assert_ne!(list.compute_point(SLOT, 0), list.compute_point(SLOT, 1));
    assert_ne!(
        reports[0].1,
        cluster.get_device(0).compute_term_points(SLOT + 1, 0)
    );
    assert_ne!(
        reports[0].1,
        cluster.get_device(0).compute_term_points(SLOT, 1)
    );
    reports[0].1.0.pop();
    assert!(matches!(
        build_list(&cluster, &reports),
        Err(CryptoError::LengthMismatch { .. })
    ));
}
