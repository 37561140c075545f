//! When voters let a forward be failed back that the peer can still claim.

use lnquorum_protocol::{
    AllowanceUpdate, Charge, ChargeSubject, Evidence, IncomingHtlcId, Limits, Operation,
    PaymentCircuit, Rule, Update,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_add,
};

use crate::life_cycle::{AMOUNT_MSAT, forward_payment, open_channel};
use crate::settings_version::amend_limits;

const AMOUNT_SAT: u64 = AMOUNT_MSAT / 1000;
const OUTGOING_EXPIRY: u32 = 300;
const NO_CHARGE: &str = "rule daily_write_off_limit";

/// Forwards HTLCs 0 and 1 of slot 1. The daily limit covers one of them.
fn start_forwards(small_forward_sat: u64) -> (InProcessCluster, Coordinator, ScriptedChannel) {
    let limits = Limits {
        small_forward_sat,
        daily_write_off_limit_sat: AMOUNT_SAT,
        ..build_test_limits()
    };
    let cluster = InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap());
    let mut node = cluster.connect_node();
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| open_channel(&cluster, &mut node, slot));
    for id in 0..2 {
        forward_payment(&mut node, &mut incoming, &mut outgoing, id);
    }
    (cluster.ledger).mine(OUTGOING_EXPIRY - 1 - cluster.ledger.get_height());
    (cluster, node, incoming)
}

fn add_charge(node: &mut Coordinator, htlc_id: u64, amount_msat: u64, validity_s: u64) {
    let charge = Charge {
        subject: ChargeSubject::WriteOff(IncomingHtlcId { slot: 1, htlc_id }),
        amount_msat,
        valid_until_s: ClusterKeys::NOW_S + validity_s,
    };
    let update = AllowanceUpdate {
        charged: vec![charge],
        ..AllowanceUpdate::default()
    };
    node.update_allowances(update).unwrap();
}

fn build_unroute(htlc_id: u64) -> Operation {
    let evidence = Evidence::WriteOff;
    Operation::UnrouteHtlc { htlc_id, evidence }
}

fn write_off_forward(node: &mut Coordinator, htlc_id: u64) -> Result<(), ScriptError> {
    let operations = vec![build_unroute(htlc_id), Operation::BarCircuits { htlc_id }];
    node.submit(1, operations).map(drop)
}

#[track_caller]
fn assert_refused(node: &mut Coordinator, htlc_id: u64, expected: &str) {
    let error = write_off_forward(node, htlc_id).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn small_forward_is_failed_back_from_its_expiry_and_never_routed_again() {
    let (cluster, mut node, mut incoming) = start_forwards(AMOUNT_SAT + 1);
    add_charge(&mut node, 0, AMOUNT_MSAT, 60);
    assert_refused(&mut node, 0, "a later view of the ledger");
    cluster.ledger.mine(1);
    let error = node.submit(1, vec![build_unroute(0)]).unwrap_err();
    assert!(error.to_string().contains("rule forward_once"), "{error}");
    write_off_forward(&mut node, 0).unwrap();
    (incoming.send_updates(&mut node, vec![Update::Fail { htlc_id: 0 }])).unwrap();
    let state = node.get_state(1).unwrap();
    assert!(state.get_channel().unwrap().is_incoming_finished(0));
}

#[test]
fn older_version_keeps_no_write_off_limit() {
    let lower_threshold: fn(&mut Limits) = |limits| limits.small_forward_sat = AMOUNT_SAT;
    for (change_limits, expected) in [
        (lower_threshold, "rule fail_back"),
        (|limits| limits.daily_write_off_limit_sat -= 1, NO_CHARGE),
    ] {
        let (cluster, mut node, _) = start_forwards(AMOUNT_SAT + 1);
        cluster.ledger.mine(1);
        add_charge(&mut node, 0, AMOUNT_MSAT, 60);
        amend_limits(&cluster, &mut node, change_limits);
        assert_refused(&mut node, 0, expected);
    }
}

#[test]
fn older_version_keeps_no_confirmation_depth() {
    let (cluster, mut node, mut incoming) = start_forwards(0);
    let outgoing = open_channel(&cluster, &mut node, 3);
    let (htlc_id, circuit) = (
        2,
        PaymentCircuit {
            slot: 3,
            offer_id: 0,
            amount_msat: AMOUNT_MSAT,
            cltv_expiry: 350,
        },
    );
    incoming
        .receive_updates(&mut node, vec![build_add(htlc_id, AMOUNT_MSAT, 400, ())])
        .unwrap();
    node.submit(1, vec![Operation::RouteHtlc { htlc_id, circuit }])
        .unwrap();
    amend_limits(&cluster, &mut node, |limits| limits.confirmation_depth = 6);
    let signed = &outgoing.peer.commitments[0];
    cluster
        .ledger
        .mine_transactions(std::slice::from_ref(&signed.transaction))
        .unwrap();
    let evidence = Evidence::Ledger {
        per_commitment_point: signed.content.per_commitment_point,
    };
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    let results = [4, 1].map(|block_count| {
        cluster.ledger.mine(block_count);
        node.submit(1, operations.clone()).is_ok()
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn forward_of_small_forward_sat_is_not_written_off() {
    let (cluster, mut node, _) = start_forwards(AMOUNT_SAT);
    cluster.ledger.mine(1);
    add_charge(&mut node, 0, AMOUNT_MSAT, 60);
    let error = write_off_forward(&mut node, 0).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FailBack));
}

#[test]
fn write_off_needs_its_own_valid_charge_within_the_daily_limit() {
    let (cluster, mut node, _) = start_forwards(AMOUNT_SAT + 1);
    cluster.ledger.mine(1);
    assert_refused(&mut node, 0, NO_CHARGE);
    add_charge(&mut node, 0, AMOUNT_MSAT, 0);
    assert_refused(&mut node, 0, NO_CHARGE);
    add_charge(&mut node, 0, AMOUNT_MSAT, 60);
    for amount_msat in [0, AMOUNT_MSAT] {
        add_charge(&mut node, 1, amount_msat, 60);
        assert_refused(&mut node, 1, NO_CHARGE);
    }
    write_off_forward(&mut node, 0).unwrap();
}
