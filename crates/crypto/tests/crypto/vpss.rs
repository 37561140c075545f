use lnquorum_crypto::{CryptoError, DeviceSet, Point, vpss};

use crate::fixture::*;

fn collect_reports(cluster: &Cluster, devices: DeviceSet, number: u64) -> Vec<(u8, Point)> {
    devices
        .iter()
        .map(|device| {
            (
                device,
                vpss::compute_share_point(cluster.get_device(device), SLOT, number),
            )
        })
        .collect()
}

#[test]
fn a_point_needs_two_k_minus_one_consistent_reporters() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let expected = vpss::compute_point(
            threshold,
            &collect_reports(cluster, threshold.devices(), number),
        )
        .unwrap();
        for devices in threshold.iter_subsets(2 * threshold.k() - 1) {
            let mut reports = collect_reports(cluster, devices, number);
            reports.rotate_left(1);
            assert_eq!(vpss::compute_point(threshold, &reports), Ok(expected));
            assert!(matches!(
                vpss::compute_point(threshold, &reports[1..]),
                Err(CryptoError::MissingShares { .. })
            ));
            for index in 0..reports.len() {
                let mut altered = reports.clone();
                altered[index].1 = expected;
                assert_eq!(
                    vpss::compute_point(threshold, &altered),
                    Err(CryptoError::InconsistentSharePoints)
                );
            }
        }
    });
}

#[test]
fn every_k_devices_rebuild_the_secret_and_invalid_shares_are_named() {
    check_clusters(|cluster, number| {
        let threshold = cluster.threshold;
        let reports = collect_reports(cluster, threshold.devices(), number);
        let point = vpss::compute_point(threshold, &reports).unwrap();
        for devices in threshold
            .iter_subsets(threshold.k())
            .chain([threshold.devices()])
        {
            let mut shares: Vec<_> = devices
                .iter()
                .map(|device| {
                    (
                        device,
                        vpss::derive_secret_share(cluster.get_device(device), SLOT, number),
                    )
                })
                .collect();
            let secret = vpss::assemble_secret(threshold, &point, &reports, &shares)
                .unwrap()
                .secret;
            assert!(point.matches_secret(&secret));
            shares[0].1.0[31] ^= 1;
            let culprits = [shares[0].0].into_iter().collect();
            let result = vpss::assemble_secret(threshold, &point, &reports, &shares)
                .map(|assembled| (assembled.secret, assembled.culprits));
            let expected = if devices == threshold.devices() {
                Ok((secret, culprits))
            } else {
                Err(CryptoError::InvalidShares { culprits })
            };
            assert_eq!(result, expected);
        }
    });
}
