//! A hostile node keeps a quorum's votes from before a rotation, and presents them afterward.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_channel::{Claim, Side};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    AdminOperation, Epoch, Freeze, Operation, PAYMENT_SLOT, Payment, ProposalEpoch, Refusal,
    Request, Response, Rule, Settings,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, Counterparty, Disk, InProcessCluster,
};

use crate::life_cycle::open_channel;

const SLOT: u32 = 1;

/// Runs a rotation that replaces no voter, and starts the next roster.
pub fn refresh_keys(cluster: &mut InProcessCluster, node: &mut Coordinator) {
    let hosts = cluster.hosts.iter();
    let seals = Vec::from_iter(hosts.map(|host| host.lock().core.build_seal(&[]).unwrap()));
    let targets = (node.cluster).check_seals(&Vec::from_iter((0..).zip(&seals)));
    cluster.keys = (cluster.keys)
        .rotate_keys(&targets.unwrap(), VoterSet::EMPTY, 2)
        .unwrap();
    for mut host in cluster.hosts.iter().map(|host| host.lock()) {
        host.install_keys(&cluster.keys, false);
        host.reboot();
    }
    node.cluster = cluster.keys.cluster.clone();
    node.relay_reports();
}

/// The seals omit a step with an invalid signature of the peer, and the rotation drops its promises.
#[test]
fn decision_of_an_earlier_roster_releases_no_lock() {
    let keys = ClusterKeys::generate((3, 5, 2), build_test_limits(), 1).unwrap();
    let mut cluster = InProcessCluster::start(keys);
    let node = &mut cluster.connect_node();
    let mut channel = open_channel(&cluster, node, SLOT);
    let state = node.get_state(SLOT).unwrap();
    let commitment = state.get_newest_local_commitment().unwrap();
    let point = commitment.content.per_commitment_point;

    let mut operations = channel.build_merged_step(node, false, Vec::new()).unwrap();
    let Operation::StoreLocalCommitment { signatures, .. } = &mut operations[0] else {
        panic!("expected StoreLocalCommitment, got {:?}", operations[0]);
    };
    *signatures = commitment.signatures.clone();
    let mut invalid_step = node.prepare_step(SLOT, operations);
    let epoch = ProposalEpoch {
        key_version: 0,
        epoch: Epoch {
            number: 1,
            process_id: [1; 32],
        },
    };
    assert!(node.decide_step(&mut invalid_step, epoch));
    refresh_keys(&mut cluster, node);

    // The node withholds the certificate of this revocation.
    let operations = channel.build_merged_step(node, false, Vec::new()).unwrap();
    let revoking_step = node.prepare_step(SLOT, operations);
    let (_, secret, _) = node.collect_locked_outputs(&revoking_step, None).unwrap();
    assert!(secret.is_some());
    node.collect_votes(&invalid_step);

    let close = (node.certify_close(commitment)).and_then(|close| node.sign_close(&close));
    if let Ok(transaction) = close {
        let claim = Claim::RevokedToLocal;
        let penalty = (channel.peer).build_claim(&state, &transaction, &claim, point, secret);
        let transactions = [transaction, penalty.unwrap()];
        cluster.ledger.mine_transactions(&transactions).unwrap();
    }
    let payout_script = channel.peer.build_payout_script();
    assert_eq!(cluster.ledger.get_balance(&payout_script).to_sat(), 0);

    // The voters are still locked on the revocation, and the channel closes with its hold.
    let ballot = node.collect_votes(&revoking_step);
    let certified = node.certify_step(&revoking_step, &ballot).unwrap();
    node.deliver_certificate(&certified);
    node.force_close(SLOT).unwrap();
}

#[test]
fn approval_of_an_earlier_roster_counts_only_for_a_recorded_admin_operation() {
    let keys = ClusterKeys::generate((3, 5, 2), build_test_limits(), 1).unwrap();
    let mut cluster = InProcessCluster::start(keys.clone());
    let node = &mut cluster.connect_node();
    let approve_with_old_keys =
        |admin_operation| keys.approve_admin_operation(admin_operation, ClusterKeys::NOW_S + 60);
    let build_request =
        |admin_operation| Request::SubmitApproval(Arc::new(approve_with_old_keys(admin_operation)));
    let [recorded, unrecorded] = [1, 2].map(|version| {
        build_request(AdminOperation::Amend(Settings {
            version,
            ..node.settings.clone()
        }))
    });
    for voter in 0..7 {
        node.call(voter, recorded.clone());
    }
    refresh_keys(&mut cluster, node);

    cluster.hosts[0].lock().disk = Disk::default();
    cluster.hosts[0].lock().reboot();
    node.relay_reports();
    assert_eq!(cluster.hosts[0].lock().core.get_settings().version, 1);
    assert_eq!(node.call(0, recorded), Some(Response::Recorded));

    let freeze = AdminOperation::Freeze(Freeze {
        devices: (0..3).collect(),
        coordinator_key: keys.node.public_identity(),
    });
    for request in [unrecorded, build_request(freeze)] {
        let response = node.call(0, request);
        let Some(Response::Refused(Refusal::Policy(violation))) = response else {
            panic!("expected a violation, got {response:?}");
        };
        assert_eq!(violation.rule, Rule::ConsoleApproval);
    }

    node.reserve_slot(PAYMENT_SLOT).unwrap();
    let payment = approve_with_old_keys(AdminOperation::Pay(Payment {
        payment_hash: [1; 32],
        amount_msat: 1_000,
        fee_limit_msat: 0,
    }));
    let terms = ChannelOptions {
        funder: Side::Local,
        ..ChannelOptions::default()
    };
    let state = node.reserve_slot(SLOT).unwrap();
    let mut opening =
        (Counterparty::new(0).build_opening(&state, terms, |_| OutPoint::null())).unwrap();
    opening.push_approval = Some(approve_with_old_keys(AdminOperation::Push {
        slot: SLOT,
        amount_msat: terms.push_msat,
    }));
    for (slot, operation) in [
        (PAYMENT_SLOT, Operation::AddPayment(Box::new(payment))),
        (SLOT, Operation::Open(Box::new(opening))),
    ] {
        let error = node.submit(slot, vec![operation]).unwrap_err();
        assert_eq!(error.get_rule(), Some(Rule::ConsoleApproval));
    }
}
