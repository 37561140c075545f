//! Each function on a batch of points equals its counterpart for one.

use lnquorum_crypto::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

const ID_COUNT: u64 = 11;

fn list_ids() -> Vec<PointId> {
    let build_id = |number| PointId {
        slot: number as u32 % 2,
        number,
    };
    (0..ID_COUNT).map(build_id).collect()
}

/// Disputes a different number of groups for each id, up to all but the last.
fn build_entries(cluster: &Cluster, PointId { slot, number }: PointId) -> Vec<TermEntry> {
    let reports = (cluster.devices.iter()).map(|keys| keys.compute_term_points(slot, number));
    let list = TermList::from_reports(cluster.threshold, (0..).zip(&Vec::from_iter(reports)));
    let mut entries = list.unwrap().decompress_entries().unwrap();
    let disputed_count = number as usize % entries.len();
    entries[..disputed_count].fill(TermEntry::Disputed);
    entries
}

#[test]
fn batch_of_term_lists_gives_each_point_and_refuses_any_wrong_own_term() {
    for (k, n) in [(2, 3), (3, 5)] {
        let (mut cluster, ids) = (Cluster::new(k, n, 1), list_ids());
        let (wrong_point, threshold) = (cluster.generate_point(), cluster.threshold);
        let build_list = |entries| TermList::from_entries(threshold, entries).unwrap();
        let lists = Vec::from_iter((ids.iter()).map(|id| build_list(build_entries(&cluster, *id))));
        for keys in &cluster.devices {
            let reports = (ids.iter()).map(|id| keys.compute_term_points(id.slot, id.number));
            let reports = Vec::from_iter(reports);
            assert_eq!(keys.compute_term_point_batch(&ids), reports);
            let digests = reports.iter().map(|points| Some(points.compute_digest()));
            let inputs = (ids.iter().zip(&lists).zip(digests))
                .map(|((id, list), digest)| (*id, list, digest));
            let inputs = Vec::from_iter(inputs);
            let expected =
                (inputs.iter()).map(|(id, list, _)| list.compute_point(id.slot, id.number));
            assert_eq!(keys.check_and_sum_terms(&inputs), expected.collect());

            let (group_index, _) = threshold.iter_device_groups(keys.device()).last().unwrap();
            for (index, id) in ids.iter().enumerate() {
                let mut entries = build_entries(&cluster, *id);
                entries[group_index] = TermEntry::Point(wrong_point);
                let (list, mut inputs) = (build_list(entries), inputs.clone());
                inputs[index].1 = &list;
                let expected = Err(CryptoError::TermMismatch { group_index });
                assert_eq!(keys.check_and_sum_terms(&inputs), expected);
            }
        }
    }
}

#[test]
fn batch_of_nonces_equals_single_nonces() {
    for count in [0, 1, 4, 9] {
        let (_, nonces) = SecretNonce::generate_batch(count, &mut StdRng::seed_from_u64(1));
        let mut rng = StdRng::seed_from_u64(1);
        let expected = (0..count).map(|_| SecretNonce::generate(&mut rng).1);
        assert_eq!(nonces, Vec::from_iter(expected));
    }
}

#[test]
fn batch_of_tweaks_fails_for_any_one_invalid_tweak() {
    let mut rng = StdRng::seed_from_u64(1);
    let secrets: [[u8; 32]; 9] = rng.random();
    let pairs = secrets.map(|secret| (Point::from_secret(&secret).unwrap(), rng.random()));
    let expected = (secrets.iter().zip(&pairs)).map(|(secret, (_, tweak))| {
        Point::from_secret(&to_bytes(to_scalar(secret) + to_scalar(tweak)))
    });
    assert_eq!(Point::add_tweaks(pairs), expected.collect());
    for (index, secret) in secrets.iter().enumerate() {
        for tweak in [to_bytes(-to_scalar(secret)), [0xff; 32]] {
            let mut pairs = pairs;
            pairs[index].1 = tweak;
            let error = pairs[index].0.add_tweak(&tweak).unwrap_err();
            assert_eq!(Point::add_tweaks(pairs), Err(error));
        }
    }
}
