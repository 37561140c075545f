//! The stolen keys of one roster together with those of the next.

use std::sync::Arc;

use lnquorum_protocol::{CloseAuthority, CloseCertificate, Request, Response};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, build_add,
};

const SLOT: u32 = 1;

fn start_cluster(witness_count: u8) -> InProcessCluster {
    let limits = lnquorum_testkit::build_test_limits();
    InProcessCluster::start(ClusterKeys::generate((3, 5, witness_count), limits, 1).unwrap())
}

fn open_channel(cluster: &InProcessCluster, node: &mut Coordinator) -> ScriptedChannel {
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    ScriptedChannel::open(node, SLOT, ChannelOptions::default(), fund).unwrap()
}

/// Replaces device 0, and returns the old keys. The voters then need reports.
fn replace_first_device(cluster: &mut InProcessCluster) -> ClusterKeys {
    let seals = Vec::from_iter(
        (cluster.hosts[1..].iter()).map(|host| host.lock().core.build_seal(&[]).unwrap()),
    );
    let targets = (cluster.keys.cluster)
        .check_seals(&Vec::from_iter((1..).zip(&seals)))
        .unwrap();
    let keys = (cluster.keys)
        .rotate_keys(&targets, [0].into_iter().collect(), 2)
        .unwrap();
    for (voter, host) in cluster.hosts.iter().enumerate() {
        host.lock().install_keys(&keys, voter == 0);
        host.lock().reboot();
    }
    std::mem::replace(&mut cluster.keys, keys)
}

#[test]
fn votes_of_two_rosters_make_no_quorum() {
    let mut cluster = start_cluster(2);
    let mut node = cluster.connect_node();
    open_channel(&cluster, &mut node);
    let mut certificate = node.certified[&SLOT].certificate.clone();
    let old_keys = replace_first_device(&mut cluster);
    for old_count in 0..=5 {
        let votes = (0..5).map(|voter| {
            let keys = if voter < old_count {
                &old_keys
            } else {
                &cluster.keys
            };
            keys.create_colluder(voter)
                .unwrap()
                .attest(certificate.header)
                .vote
        });
        certificate.votes = votes.collect();
        let is_valid = certificate.verify(&cluster.keys.cluster).is_ok();
        assert_eq!(
            is_valid,
            matches!(old_count, 0 | 5),
            "{old_count} old votes"
        );
    }
    let statement = old_keys
        .create_colluder(0)
        .unwrap()
        .attest(certificate.header);
    assert!(cluster.keys.cluster.verify_attested(&statement).is_err());
}

/// Without witnesses, two colluders complete the replacement's start, and give it an old state.
#[test]
fn replacement_signs_no_commitment_that_the_old_roster_revoked() {
    for is_revoked in [false, true] {
        let mut cluster = start_cluster(0);
        let mut node = cluster.connect_node();
        let mut channel = open_channel(&cluster, &mut node);
        let first = node.certified[&SLOT].clone();
        if is_revoked {
            let updates = vec![build_add(0, 1_000_000, 400, ())];
            channel.receive_updates(&mut node, updates).unwrap();
        }
        replace_first_device(&mut cluster);

        let mut node = cluster.connect_node();
        let signers = [0, 1, 2].map(|voter| cluster.keys.create_colluder(voter).unwrap());
        for colluder in &signers[1..] {
            let Some(Response::ReportRequest(Some(request))) =
                node.call(0, Request::GetReportRequest(colluder.index))
            else {
                panic!("the replacement must ask for a report");
            };
            node.call(
                0,
                Request::DeliverReport(colluder.build_empty_report(request).into()),
            );
        }
        let commitment = first.state.get_newest_local_commitment().unwrap();
        assert_eq!(
            node.call(0, Request::Adopt(first)),
            Some(Response::Recorded)
        );
        let votes = signers.map(|signer| signer.attest(commitment.compute_id()).vote);
        let certificate = CloseCertificate {
            commitment,
            authority: CloseAuthority::Votes(votes.into()),
        };
        let response = node.call(0, Request::SignClose(Arc::new(certificate)));
        assert_eq!(
            matches!(response, Some(Response::CloseShare(_))),
            !is_revoked,
            "{response:?}"
        );
    }
}
