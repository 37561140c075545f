//! Devices refuse forged points and new share points, and finish what format 2 has begun.

use std::sync::Arc;

use lnquorum_crypto::PointId;
use lnquorum_protocol::{Operation, Refusal, Rule, Sharing, Slot, Update};
use lnquorum_testkit::script::{Coordinator, InProcessCluster, PointForgery, ScriptedChannel};

use crate::life_cycle::open_channel;
use crate::offer_statements::start_cluster;

const SLOT: Slot = 1;

/// Opens a channel that holds commitment 1 and has not revoked commitment 0.
fn hold_commitment(cluster: &InProcessCluster, node: &mut Coordinator) -> ScriptedChannel {
    let mut channel = open_channel(cluster, node, SLOT);
    let feerate_per_kw = 600;
    (channel.store_local_commitment(node, vec![Update::Fee { feerate_per_kw }])).unwrap();
    channel
}

fn count_share_points(node: &Coordinator) -> usize {
    let state = node.get_state(SLOT).unwrap();
    (state.points.iter())
        .filter(|point| matches!(point.sharing, Sharing::Shamir(_)))
        .count()
}

#[test]
fn every_honest_device_refuses_each_forged_point() {
    let cluster = start_cluster();
    let mut node = cluster.connect_node();
    hold_commitment(&cluster, &mut node);
    node.colluders = [0, 1]
        .map(|device| Arc::new(cluster.keys.create_colluder(device).unwrap()))
        .into();
    node.targets = vec![0, 1, 2, 3, 4];
    let (slot, number) = (SLOT, 2);
    for forgery in PointForgery::ALL {
        let next_point = node.forge_point(PointId { slot, number }, forgery).unwrap();
        let number = 0;
        let step = node.prepare_step(SLOT, vec![Operation::RevokeLocal { number, next_point }]);
        let refusals = node.collect_votes(&step).refusals;
        assert_eq!(refusals.len(), 3, "{forgery:?}");
        for (_, refusal) in refusals {
            let is_expected = matches!(&refusal, Refusal::Policy(violation)
                if violation.rule == Rule::CommitmentPoint);
            assert!(is_expected, "{forgery:?}: {refusal:?}");
        }
    }
}

/// Three locked voters exclude every other step, and only one of them has checked the point.
#[test]
fn pending_step_with_a_share_point_is_certified_and_weighted_terms_follow() {
    let cluster = start_cluster();
    let mut node = cluster.connect_node();
    node.format_2_keys = Some(cluster.keys.group_keys.clone());
    let mut channel = hold_commitment(&cluster, &mut node);
    let revocation = node.build_revocation(SLOT).unwrap();
    let step = node.prepare_step(SLOT, vec![revocation]);
    node.targets = vec![0, 5, 6];
    assert_eq!(node.collect_votes(&step).votes.len(), 3);

    cluster.hosts.iter().for_each(|host| host.lock().reboot());
    (node.format_2_keys, node.targets) = (None, (0..7).collect());
    node.relay_reports();
    node.targets = (2..7).collect();
    let ballot = node.collect_votes(&step);
    let certified = node.certify_step(&step, &ballot).unwrap();
    node.deliver_certificate(&certified);
    assert_eq!(count_share_points(&node), 3);
    let secret = node.fetch_secret(SLOT).unwrap();
    assert!((certified.state.get_point(0).unwrap().point).matches_secret(&secret));

    // Each exchange assembles a secret and checks it against its point.
    channel.settle(&mut node).unwrap();
    for feerate_per_kw in [700, 800, 900] {
        (channel.receive_updates(&mut node, vec![Update::Fee { feerate_per_kw }])).unwrap();
    }
    assert_eq!(count_share_points(&node), 0);
}
