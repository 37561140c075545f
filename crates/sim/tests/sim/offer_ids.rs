//! When the state of the outgoing channel lets the incoming one remove a circuit.

use lnquorum_protocol::{
    Backing, Evidence, IncomingHtlcId, Missing, OfferId, Operation, PaymentCircuit, Refusal, Rule,
    Update,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};

use crate::life_cycle::{forward_payment, open_channel};

const INCOMING_SLOT: u32 = 1;
const OUTGOING_SLOT: u32 = 2;
const HIGH_FLOOR: OfferId = 100;
const UNROUTE: Operation = Operation::UnrouteHtlc {
    htlc_id: 0,
    evidence: Evidence::Certified,
};

fn start_cluster() -> (InProcessCluster, Coordinator, [ScriptedChannel; 2]) {
    let keys = ClusterKeys::generate((2, 3, 1), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let mut node = cluster.connect_node();
    let channels =
        [INCOMING_SLOT, OUTGOING_SLOT].map(|slot| open_channel(&cluster, &mut node, slot));
    (cluster, node, channels)
}

fn add_circuit(node: &mut Coordinator, incoming: &mut ScriptedChannel) {
    let add = build_add(0, 1_000_000, 1000, ());
    incoming.receive_updates(node, vec![add]).unwrap();
    node.submit(INCOMING_SLOT, vec![build_circuit(0)]).unwrap();
}

fn build_circuit(offer_id: OfferId) -> Operation {
    let circuit = PaymentCircuit {
        slot: OUTGOING_SLOT,
        offer_id,
        amount_msat: 1_000_000,
        cltv_expiry: 900,
    };
    Operation::RouteHtlc {
        htlc_id: 0,
        circuit,
    }
}

fn remove_circuit(node: &mut Coordinator) -> Result<(), ScriptError> {
    let operations = vec![UNROUTE, Operation::BarCircuits { htlc_id: 0 }];
    node.submit(INCOMING_SLOT, operations).map(drop)
}

#[track_caller]
fn assert_circuit_stays(node: &mut Coordinator) {
    let error = format!("{:?}", remove_circuit(node).unwrap_err());
    let expected = Refusal::from(Missing::Evidence(Rule::FailBack, OUTGOING_SLOT));
    assert!(error.contains(&format!("{expected:?}")), "{error}");
}

fn raise_floor(node: &mut Coordinator) {
    let operation = Operation::RaiseOfferIdFloor(HIGH_FLOOR);
    node.submit(OUTGOING_SLOT, vec![operation]).unwrap();
}

/// After a failover, a node can finish a circuit that the process before it never saw.
#[test]
fn circuit_whose_offer_id_the_floor_has_passed_can_be_removed() {
    let (_cluster, mut node, [mut incoming, _]) = start_cluster();
    add_circuit(&mut node, &mut incoming);
    assert_circuit_stays(&mut node);
    raise_floor(&mut node);
    remove_circuit(&mut node).unwrap();
}

#[test]
fn floor_releases_no_live_or_fulfilled_forward() {
    let (_cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    raise_floor(&mut node);
    assert_circuit_stays(&mut node);
    let fulfill = Update::Fulfill {
        htlc_id: 0,
        preimage: build_preimage(0),
    };
    outgoing.receive_updates(&mut node, vec![fulfill]).unwrap();
    let state = node.get_state(OUTGOING_SLOT).unwrap();
    assert!(state.get_channel().unwrap().htlcs.is_empty());
    assert_circuit_stays(&mut node);
}

/// Ledger evidence of a closed incoming channel lets the outgoing one forget a preimage. The absence
/// of a preimage then proves nothing, and the HTLC could back a second forward.
#[test]
fn htlc_is_not_routed_again_without_a_listed_release() {
    let (_cluster, mut node, [mut incoming, _]) = start_cluster();
    add_circuit(&mut node, &mut incoming);
    raise_floor(&mut node);
    let (reroute, bar) = (
        build_circuit(HIGH_FLOOR),
        Operation::BarCircuits { htlc_id: 0 },
    );
    for operations in [
        vec![UNROUTE],
        vec![UNROUTE, reroute.clone()],
        vec![UNROUTE, reroute.clone(), bar.clone()],
        vec![UNROUTE, bar.clone(), reroute.clone()],
        vec![bar],
    ] {
        let error = node.submit(INCOMING_SLOT, operations).unwrap_err();
        assert!(error.to_string().contains("rule forward_once"), "{error}");
    }
    remove_circuit(&mut node).unwrap();
    let error = node.submit(INCOMING_SLOT, vec![reroute]).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::ForwardOnce));
}

#[test]
fn htlc_is_routed_again_after_a_listed_release() {
    let (_cluster, mut node, [mut incoming, _]) = start_cluster();
    add_circuit(&mut node, &mut incoming);
    node.submit(OUTGOING_SLOT, vec![Operation::CancelOfferId(0)])
        .unwrap();
    let state = node
        .submit(INCOMING_SLOT, vec![UNROUTE, build_circuit(1)])
        .unwrap();
    let circuit = state.get_channel().unwrap().htlcs[0].get_circuit();
    assert_eq!(circuit.map(|circuit| circuit.offer_id), Some(1));
}

/// A watchtower closes the outgoing channel for an unused offer id, but only near the circuit's expiry.
#[test]
fn attached_checks_get_no_vote_on_an_expired_forward() {
    let (cluster, mut node, [mut incoming, outgoing]) = start_cluster();
    add_circuit(&mut node, &mut incoming);
    let (slot, htlc_id) = (INCOMING_SLOT, 0);
    let add = build_add(
        0,
        1_000_000,
        900,
        (0, Backing::Forward(IncomingHtlcId { slot, htlc_id })),
    );
    let offer = outgoing.build_sign_remote(&node, vec![add]).unwrap();
    let step = (node.prepare_step_with_checks(OUTGOING_SLOT, vec![offer])).unwrap();
    assert!(step.signed.step.has_valid_checks(&node.cluster));
    cluster.ledger.mine(905 - cluster.ledger.get_height());
    let ballot = node.collect_votes(&step);
    assert_eq!(ballot.votes.len(), 0);
    let error = ScriptError::Refused(ballot.refusals);
    assert_eq!(error.get_rule(), Some(Rule::ExpiryMargin));
}
