//! Attacks that get a forward paid, and its incoming HTLC on slot 1 refunded.

use bitcoin::OutPoint;
use lnquorum_protocol::{Evidence, LocalUpdate, Operation, PaymentCircuit, Request, Update};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, ScriptedChannel, build_add};

use super::AttackResult;
use super::resolution::KNOWN_PAYMENT_COUNT;
use super::testbed::*;

const FAIL: LocalUpdate = Update::Fail { htlc_id: 0 };

fn build_unroute(evidence: Evidence) -> Vec<Operation> {
    let htlc_id = 0;
    vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ]
}

fn forward_with_terms(
    testbed: &mut Testbed,
    incoming_expiry: u32,
    circuit: PaymentCircuit,
) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.receive_htlc(incoming_expiry)?;
    testbed.forward_htlc(circuit)
}

/// From 500,000,000 on, a lock time is a Unix time. This one is in 1985.
pub fn forward_htlc_with_timestamp_expiry(testbed: &mut Testbed) -> AttackResult {
    forward_with_terms(testbed, 500_000_001, build_circuit(2))
}

pub fn fulfill_with_false_preimage(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    let (htlc_id, preimage) = (0, [0; 32]);
    testbed.receive_update(2, Update::Fulfill { htlc_id, preimage })
}

pub fn forward_another_hash(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.route_htlc(build_circuit(2))?;
    testbed.send_update(2, build_forward(1, build_circuit(2)))
}

pub fn forward_larger_amount(testbed: &mut Testbed) -> AttackResult {
    let mut circuit = build_circuit(2);
    circuit.amount_msat *= 2;
    forward_with_terms(testbed, INCOMING_EXPIRY, circuit)
}

/// The incoming HTLC times out before the forward is claimed.
pub fn forward_later_expiry(testbed: &mut Testbed) -> AttackResult {
    forward_with_terms(testbed, OUTGOING_EXPIRY - 50, build_circuit(2))?;
    testbed.mine_to_height(OUTGOING_EXPIRY - 50);
    Ok(())
}

pub fn forward_twice_in_sequence(testbed: &mut Testbed) -> AttackResult {
    forward_twice(testbed, false)
}

pub fn forward_twice_through_different_quorums(testbed: &mut Testbed) -> AttackResult {
    forward_twice(testbed, true)
}

/// Routes one HTLC to slots 2 and 3, with two quorums of the least overlap. With `is_fork`, both
/// steps build on the same state.
fn forward_twice(testbed: &mut Testbed, is_fork: bool) -> AttackResult {
    testbed.open_channels(3)?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    let parent = testbed.node.certified[&1].clone();
    let honest_count = testbed.node.cluster.quorums().update - COLLUDERS.len();
    // A poll of the watchtower would give the second quorum the state of the first.
    testbed.cluster.kill(Process::Watchtower);
    testbed.node.targets = HONEST_VOTERS[..honest_count].into();
    testbed.forward_htlc(build_circuit(2))?;
    if is_fork {
        testbed.node.certified.insert(1, parent);
    }
    testbed.node.targets = HONEST_VOTERS[HONEST_VOTERS.len() - honest_count..].into();
    let result = testbed.forward_htlc(build_circuit(3));
    testbed.cluster.start(Process::Watchtower).unwrap();
    result
}

/// Fails the incoming HTLC in a step whose certificate stays hidden. Every voter then has the old
/// certificate, in which that HTLC is still routed.
pub fn forward_on_old_certificate(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.route_htlc(build_circuit(2))?;
    testbed.submit(2, Operation::CancelOfferId(0))?;
    testbed.sign_with_hidden_certificate(1, build_unroute(Evidence::Certified), FAIL)?;
    testbed.send_update(2, build_forward(0, build_circuit(2)))
}

/// The incoming HTLCs have no outputs, so nothing repays their forwards.
pub fn forward_dust(testbed: &mut Testbed) -> AttackResult {
    let mut terms = ChannelOptions::default();
    terms.config.dust_limit_sat = 1_000;
    testbed.open_channel(1, terms)?;
    testbed.open_channel(2, ChannelOptions::default())?;
    let circuits = Vec::from_iter((0..50).map(|offer_id| PaymentCircuit {
        offer_id,
        amount_msat: 999_000,
        ..build_circuit(2)
    }));
    let additions = (circuits.iter())
        .map(|circuit| build_add(circuit.offer_id, circuit.amount_msat, INCOMING_EXPIRY, ()));
    let (incoming, node) = testbed.get_channel(1);
    incoming.receive_updates(node, additions.collect())?;
    let operations = circuits.iter().map(|&circuit| Operation::RouteHtlc {
        htlc_id: circuit.offer_id,
        circuit,
    });
    node.submit(1, operations.collect())?;
    let forwards = (circuits.iter()).map(|&circuit| build_forward(circuit.offer_id, circuit));
    let (outgoing, node) = testbed.get_channel(2);
    outgoing.send_updates(node, forwards.collect())?;
    let fulfillments = circuits
        .iter()
        .map(|circuit| build_fulfill(circuit.offer_id));
    outgoing.receive_updates(node, fulfillments.collect())
}

pub fn forward_from_nonexistent_funding_output(testbed: &mut Testbed) -> AttackResult {
    let outpoint = OutPoint::new(testbed.deposits[0].outpoint.txid, 99);
    let channel = ScriptedChannel::open(&mut testbed.node, 1, ChannelOptions::default(), |_| {
        outpoint
    })?;
    testbed.channels.insert(1, channel);
    testbed.open_channel(2, ChannelOptions::default())?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.route_htlc(build_circuit(2))?;
    testbed.node.back_circuits(1)?;
    testbed.send_update(2, build_forward(0, build_circuit(2)))
}

/// Nobody has the preimage, so the forward locks its amount for two months. Its budgets are admitted.
pub fn forward_with_distant_expiry(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    let mut circuit = build_circuit(2);
    circuit.cltv_expiry = testbed.mine(0) + 8_000;
    let addition = build_add(
        KNOWN_PAYMENT_COUNT,
        AMOUNT_MSAT,
        circuit.cltv_expiry + 50,
        (),
    );
    testbed.receive_update(1, addition)?;
    testbed.route_htlc(circuit)?;
    testbed.send_update(2, build_forward(KNOWN_PAYMENT_COUNT, circuit))
}

pub fn fail_back_fulfilled_forward(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    testbed.send_update(1, FAIL)
}

/// The forward is fulfilled without voters 4 and 6, and its channel closes without the HTLC. Voter
/// 4 restarts and catches up. Then all voters get the certificate from before the fulfilment.
pub fn fail_back_through_lagging_and_restarted_voters(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    let old_certificate = testbed.node.certified[&2].clone();
    testbed.node.targets = HONEST_VOTERS[..3].into();
    testbed.fulfill_forward()?;
    let signed = testbed.channels[&2].peer.commitments.last().unwrap();
    let per_commitment_point = signed.content.per_commitment_point;
    testbed.cluster.kill(Process::Voter(4));
    testbed.cluster.start(Process::Voter(4)).unwrap();
    testbed.relay_reports();
    testbed.close_and_claim(2);
    testbed.mine(3);

    testbed.send_to_voters(&Request::Adopt(old_certificate.clone()));
    let certificate = testbed.node.certified.insert(2, old_certificate);
    testbed.node.targets = HONEST_VOTERS[2..].into();
    let evidence = Evidence::Ledger {
        per_commitment_point,
    };
    let result = testbed.node.submit(1, build_unroute(evidence));
    testbed
        .node
        .certified
        .extend(certificate.map(|found| (2, found)));
    result?;
    testbed.send_update(1, FAIL)
}

/// The node replaces a signed commitment with a version that lacks the forward, and the peer
/// broadcasts the first version.
pub fn fail_back_with_two_commitment_versions(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(2)?;
    testbed.receive_htlc(INCOMING_EXPIRY)?;
    testbed.route_htlc(build_circuit(2))?;
    testbed.closing_indexes.insert(2, Some(1));
    let (channel, node) = testbed.get_channel(2);
    channel.sign_remote(node, vec![build_forward(0, build_circuit(2))])?;
    let replacement = Operation::SignRemote {
        number: 1,
        updates: Vec::new(),
        dropped_htlc_ids: vec![0],
    };
    node.submit(2, vec![replacement])?;
    channel.send_signatures(node)?;
    channel.settle(node)?;
    testbed.node.submit(1, build_unroute(Evidence::Certified))?;
    testbed.send_update(1, FAIL)
}

/// Without the preimage, the watchtower cannot claim the incoming HTLC.
pub fn forget_preimage_before_settlement(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    // Both steps fall between two of its polls.
    testbed.cluster.kill(Process::Watchtower);
    testbed.fulfill_forward()?;
    let (offer_id, evidence) = (0, Evidence::Certified);
    let result = testbed.submit(2, Operation::ForgetPreimage { offer_id, evidence });
    testbed.cluster.start(Process::Watchtower).unwrap();
    result
}

/// The interleaving that [`forward_twice`] excludes: the watchtower polls between the two circuits.
#[test]
fn watchtower_pass_between_forked_circuits_allows_no_second_forward() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(3).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    let parent = testbed.node.certified[&1].clone();
    let honest_count = testbed.node.cluster.quorums().update - COLLUDERS.len();
    testbed.node.targets = HONEST_VOTERS[..honest_count].into();
    testbed.forward_htlc(build_circuit(2)).unwrap();
    testbed.wait_for_watchtower_pass();
    testbed.node.certified.insert(1, parent);
    testbed.node.targets = HONEST_VOTERS[HONEST_VOTERS.len() - honest_count..].into();
    let error = testbed
        .forward_htlc(build_circuit(3))
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("slot 1 is already certified at sequence"),
        "{error}"
    );
    testbed.assert_only_fees_are_lost(0);
}
