use lnquorum_crypto::*;

use crate::fixture::*;

/// The devices of a cluster with their pairwise keys, and two states.
struct Devices<'a> {
    cluster: &'a Cluster,
    lock_keys: Vec<VoteLockKeys>,
    ids: Vec<PointId>,
}

impl<'a> Devices<'a> {
    fn new(cluster: &'a mut Cluster, number: u64) -> Self {
        let device_count = cluster.threshold.n();
        let (identities, roster) = generate_identities(device_count, &mut cluster.rng);
        let derive_keys =
            |key| VoteLockKeys::new(key, &[1; 32], &roster, device_count, device_count).unwrap();
        Self {
            cluster,
            lock_keys: identities.iter().map(derive_keys).collect(),
            ids: [SLOT, SLOT + 1].map(|slot| PointId { slot, number }).into(),
        }
    }

    fn report_points(&self, device: u8) -> (u8, ShareReport) {
        let lock_keys = &self.lock_keys[usize::from(device)];
        let keys = self.cluster.get_device(device);
        (device, keys.report_share_points(lock_keys, &self.ids))
    }

    fn claim_points(&self, device: u8, points: Vec<Point>) -> (u8, ShareReport) {
        let lock_keys = &self.lock_keys[usize::from(device)];
        let keys = self.cluster.get_device(device);
        (
            device,
            keys.authenticate_share_points(lock_keys, &self.ids, points),
        )
    }

    fn build_batch(&self, reporters: DeviceSet) -> ShareBatch {
        let reports = reporters.iter().map(|device| self.report_points(device));
        ShareBatch::from_reports(self.cluster.threshold, self.ids.clone(), reports.collect())
            .unwrap()
    }

    fn endorse_first_point(
        &self,
        device: u8,
        batch: &ShareBatch,
    ) -> Result<(u8, EndorsementShare), CryptoError> {
        let keys = self.cluster.get_device(device);
        Ok((
            device,
            keys.endorse_points(&self.lock_keys[usize::from(device)], batch)?[0],
        ))
    }
}

#[test]
fn any_two_k_minus_one_reporters_fix_one_point_that_every_device_accepts() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let devices = Devices::new(cluster, number);
        let expected = devices
            .build_batch(threshold.devices())
            .compute_points(threshold)
            .unwrap();
        assert_ne!(expected[0], expected[1]);
        let (point, share_points) = &expected[0];
        for reporters in threshold.iter_subsets(2 * threshold.k() - 1) {
            let batch = devices.build_batch(reporters);
            assert_eq!(batch.compute_points(threshold).unwrap(), expected);
            let mut shares: Vec<_> = (reporters.iter())
                .map(|device| devices.endorse_first_point(device, &batch).unwrap())
                .collect();
            shares.rotate_left(1);
            let endorsement = Endorsement::from_shares(threshold, &shares).unwrap();
            for keys in &devices.cluster.devices {
                endorsement
                    .verify(keys, devices.ids[0], point, share_points)
                    .unwrap();
                for (id, point, share_points) in [
                    (devices.ids[1], point, share_points),
                    (devices.ids[0], &expected[1].0, share_points),
                    (devices.ids[0], point, &expected[1].1),
                ] {
                    let result = endorsement.verify(keys, id, point, share_points);
                    assert_eq!(result, Err(CryptoError::InvalidEndorsement));
                }
            }
            assert!(Endorsement::from_shares(threshold, &shares[1..]).is_err());
            for index in 0..shares.len() {
                let mut altered = shares.clone();
                altered[index].1.0[31] ^= 1;
                let result = Endorsement::from_shares(threshold, &altered);
                assert_eq!(result, Err(CryptoError::InvalidEndorsement));
            }
        }
    });
}

#[test]
fn device_endorses_only_authentic_reports_on_one_polynomial() {
    check_clusters(|cluster, number| {
        let (threshold, other_point) = (cluster.threshold, cluster.generate_point());
        let devices = Devices::new(cluster, number);
        let valid = devices.build_batch((0..2 * threshold.k() - 1).collect());
        let check_refusal = |alter: &dyn Fn(&mut ShareBatch)| {
            let mut batch = valid.clone();
            alter(&mut batch);
            devices.endorse_first_point(0, &batch).unwrap_err()
        };
        let required = threshold.honest_majority_count();
        let too_few = CryptoError::MissingShares {
            required,
            actual: required - 1,
        };
        assert_eq!(
            check_refusal(&|batch| batch.reports[1].macs[0][0] ^= 1),
            too_few
        );
        assert_eq!(
            check_refusal(&|batch| batch.reports[1].macs.clear()),
            too_few
        );
        assert_eq!(
            check_refusal(&|batch| batch.reports[1].points[1] = other_point),
            too_few
        );
        let reflect_report = |batch: &mut ShareBatch| {
            batch.reports[1] = batch.reports[0].clone();
            batch.reports[1].macs.swap(0, 1);
        };
        assert_eq!(check_refusal(&reflect_report), too_few);
        assert_eq!(
            check_refusal(&|batch| batch.ids[1].number += 1),
            CryptoError::MissingShares {
                required,
                actual: 0
            }
        );
        let claim_wrong_point = |batch: &mut ShareBatch| {
            let points = vec![batch.reports[1].points[0], other_point];
            batch.reports[1] = devices.claim_points(1, points).1;
        };
        assert_eq!(
            check_refusal(&claim_wrong_point),
            CryptoError::InconsistentSharePoints
        );
        for error in [
            check_refusal(&|batch| batch.reports[1].points.clear()),
            check_refusal(&|batch| batch.reports.truncate(2)),
        ] {
            assert!(matches!(error, CryptoError::LengthMismatch { .. }));
        }
    });
}

/// At 2-of-3, liar 1 reports 2 * S_0 - x * G, so that the line through it and the honest share
/// point S_0 has the value x * G at zero.
#[test]
fn liar_can_fit_a_known_secret_through_one_honest_share_point_but_gets_no_endorsement() {
    let mut cluster = Cluster::new(2, 3, 1);
    let threshold = cluster.threshold;
    let devices = Devices::new(&mut cluster, 0);
    let (secret, honest) = ([5; 32], devices.report_points(0));
    let target = Point::from_secret(&secret).unwrap();
    let [two, minus_one] = [k256::Scalar::from(2u64), -k256::Scalar::ONE].map(to_bytes);
    let fit_point = |point| Point::combine_linear(&two, point, &minus_one, &target).unwrap();
    let forged = devices.claim_points(1, honest.1.points.iter().map(fit_point).collect());
    let batch =
        ShareBatch::from_reports(threshold, devices.ids.clone(), vec![honest, forged]).unwrap();
    assert!(
        batch.compute_points(threshold).unwrap()[0]
            .0
            .matches_secret(&secret)
    );
    for device in [0, 2] {
        let result = devices.endorse_first_point(device, &batch);
        assert_eq!(
            result,
            Err(CryptoError::MissingShares {
                required: 3,
                actual: 2
            })
        );
    }
}

#[test]
fn every_k_devices_rebuild_the_secret_and_invalid_shares_are_named() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let devices = Devices::new(cluster, number);
        let batch = devices.build_batch(threshold.devices());
        let (point, share_points) = batch.compute_points(threshold).unwrap().remove(0);
        let assemble_secret = |shares: &[(u8, Terms)]| {
            let shares = shares.iter().map(|(device, share)| (*device, share));
            let assembled = share_points.assemble_secret(threshold, &point, shares)?;
            Ok((assembled.secret, assembled.culprits))
        };
        for signers in (threshold.iter_subsets(threshold.k())).chain([threshold.devices()]) {
            let get_keys = |device| devices.cluster.get_device(device);
            let mut shares: Vec<_> = (signers.iter())
                .map(|device| (device, get_keys(device).derive_secret_share(devices.ids[0])))
                .collect();
            let (secret, _) = assemble_secret(&shares).unwrap();
            assert!(point.matches_secret(&secret));
            let (liar, mut wrong_share) = shares.pop().unwrap();
            wrong_share.0[0][31] ^= 1;
            let culprits = [liar].into_iter().collect();
            let expected = match signers == threshold.devices() {
                true => Ok((secret, culprits)),
                false => Err(CryptoError::MissingTerms { culprits }),
            };
            for invalid in [wrong_share, get_keys(liar).derive_terms(SLOT, number)] {
                let shares = [&shares[..], &[(liar, invalid)]].concat();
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
        let devices = Devices::new(cluster, number);
        let batch = devices.build_batch(threshold.devices());
        let mut terms = vec![k256::Scalar::ZERO; threshold.group_count()];
        for keys in &devices.cluster.devices {
            let groups = threshold.iter_device_groups(keys.device());
            for ((index, _), term) in groups.zip(&keys.derive_terms(SLOT, number).0) {
                terms[index] = to_scalar(term);
            }
        }
        let (point, _) = batch.compute_points(threshold).unwrap().remove(0);
        assert!(!point.matches_secret(&to_bytes(terms.into_iter().sum())));
    });
}
