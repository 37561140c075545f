//! When the state of the outgoing channel lets the incoming one remove a route.

use lnquorum_protocol::{Evidence, Missing, Operation, Refusal, Route, Rule, Ticket, Update};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};

use crate::life_cycle::{forward_payment, open_channel};

const INCOMING_SLOT: u32 = 1;
const OUTGOING_SLOT: u32 = 2;
const HIGH_FLOOR: Ticket = 100;

fn start_cluster() -> (InProcessCluster, Coordinator, [ScriptedChannel; 2]) {
    let keys = ClusterKeys::generate((2, 3, 1), build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let mut node = cluster.connect_node();
    let channels =
        [INCOMING_SLOT, OUTGOING_SLOT].map(|slot| open_channel(&cluster, &mut node, slot));
    (cluster, node, channels)
}

fn add_route(node: &mut Coordinator, incoming: &mut ScriptedChannel) {
    let add = build_add(0, 1_000_000, 1000, ());
    incoming.receive_updates(node, vec![add]).unwrap();
    let route = Route {
        slot: OUTGOING_SLOT,
        ticket: 0,
        amount_msat: 1_000_000,
        cltv_expiry: 900,
    };
    let operation = Operation::RouteHtlc { htlc_id: 0, route };
    node.submit(INCOMING_SLOT, vec![operation]).unwrap();
}

fn remove_route(node: &mut Coordinator) -> Result<(), ScriptError> {
    let operation = Operation::UnrouteHtlc {
        htlc_id: 0,
        evidence: Evidence::Certified,
    };
    node.submit(INCOMING_SLOT, vec![operation]).map(drop)
}

#[track_caller]
fn assert_route_stays(node: &mut Coordinator) {
    let error = format!("{:?}", remove_route(node).unwrap_err());
    let expected = Refusal::from(Missing::Evidence(Rule::FailBack, OUTGOING_SLOT));
    assert!(error.contains(&format!("{expected:?}")), "{error}");
}

fn raise_floor(node: &mut Coordinator) {
    let operation = Operation::RaiseTicketFloor(HIGH_FLOOR);
    node.submit(OUTGOING_SLOT, vec![operation]).unwrap();
}

/// After a failover, a node can finish a route that the process before it never saw.
#[test]
fn route_whose_ticket_the_floor_has_passed_can_be_removed() {
    let (_cluster, mut node, [mut incoming, _]) = start_cluster();
    add_route(&mut node, &mut incoming);
    assert_route_stays(&mut node);
    raise_floor(&mut node);
    remove_route(&mut node).unwrap();
}

#[test]
fn floor_releases_no_live_or_fulfilled_forward() {
    let (_cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    raise_floor(&mut node);
    assert_route_stays(&mut node);
    let fulfill = Update::Fulfill {
        htlc_id: 0,
        preimage: build_preimage(0),
    };
    outgoing.receive_updates(&mut node, vec![fulfill]).unwrap();
    let state = node.get_state(OUTGOING_SLOT).unwrap();
    assert!(state.get_channel().unwrap().htlcs.is_empty());
    assert_route_stays(&mut node);
}

/// Ledger evidence of a closed incoming channel lets the outgoing one forget a preimage. The absence
/// of a preimage then proves nothing, and the HTLC could back a second forward.
#[test]
fn route_of_a_closed_channel_is_removed_only_with_a_listed_release() {
    let (cluster, mut node, [mut incoming, _]) = start_cluster();
    add_route(&mut node, &mut incoming);
    raise_floor(&mut node);
    let commitment = incoming.peer.commitments.last().unwrap();
    let transaction = commitment.transaction.clone();
    cluster.ledger.mine_transactions(&[transaction]).unwrap();
    let error = format!("{:?}", remove_route(&mut node).unwrap_err());
    assert!(error.contains("NotYet(Ledger)"), "{error}");
}
