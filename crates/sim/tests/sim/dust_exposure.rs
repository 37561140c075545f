//! The rule `dust_exposure` has one total for each channel, and stalls none.

use std::sync::Arc;

use bitcoin::FeeRate;
use lnquorum_protocol::{
    Backing, IncomingHtlcId, LocalUpdate, Missing, Operation, PADDING_HTLC_PAYMENT_HASH,
    PaymentCircuit, Rule, RuleSet, Update, run_sign_checks,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, build_add,
    build_preimage,
};

use crate::life_cycle::open_channel;
use crate::offer_statements::start_cluster;

/// 25 such HTLCs fit the default limit.
const AMOUNT_MSAT: u64 = 999_000;

/// Opens slot 1 with 26 incoming HTLCs, of which only HTLC 0 has an output, and routes the first
/// `circuit_count` to the same channel.
fn open_with_circuits(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    circuit_count: u64,
) -> ScriptedChannel {
    let mut terms = ChannelOptions::default().with_zero_fee();
    (terms.config.dust_limit_sat, terms.config.htlc_minimum_msat) = (1_000, AMOUNT_MSAT);
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let mut channel = ScriptedChannel::open(node, 1, terms, fund).unwrap();
    cluster.ledger.mine(3);
    let additions = (0..26).map(|htlc_id| {
        build_add(
            htlc_id,
            AMOUNT_MSAT + 1000 * u64::from(htlc_id == 0),
            400,
            (),
        )
    });
    channel.receive_updates(node, additions.collect()).unwrap();
    node.submit(1, (0..circuit_count).map(build_circuit).collect())
        .unwrap();
    channel
}

fn build_circuit(htlc_id: u64) -> Operation {
    let circuit = PaymentCircuit {
        slot: 1,
        offer_id: htlc_id,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: 300,
    };
    Operation::RouteHtlc { htlc_id, circuit }
}

fn build_forward(htlc_id: u64) -> LocalUpdate {
    let backing = Backing::Forward(IncomingHtlcId { slot: 1, htlc_id });
    build_add(htlc_id, AMOUNT_MSAT, 300, (htlc_id, backing))
}

fn build_padding_htlc(offer_id: u64) -> LocalUpdate {
    Update::Add {
        amount_msat: AMOUNT_MSAT,
        payment_hash: PADDING_HTLC_PAYMENT_HASH,
        cltv_expiry: 300,
        funding: (offer_id, Backing::PaddingHtlc),
    }
}

#[test]
fn circuits_offers_replaced_offers_and_two_padding_htlcs_share_the_limit() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = open_with_circuits(&cluster, node, 23);
    channel.sign_remote(node, vec![build_forward(0)]).unwrap();
    let replacement = Operation::SignRemote {
        number: 2,
        updates: vec![build_padding_htlc(100), build_padding_htlc(101)],
        dropped_htlc_ids: vec![0],
    };
    node.submit(1, vec![replacement]).unwrap();
    channel.send_signatures(node).unwrap();
    let error = node.submit(1, vec![build_circuit(23)]).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::DustExposure));
}

#[test]
fn channel_of_format_4_above_the_limit_advances() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let mut channel = open_with_circuits(&cluster, node, 24);
    let operation = channel.build_sign_remote(node, vec![build_forward(0)]);
    let mut step = node.prepare_step_under(1, vec![operation.unwrap()], RuleSet::Format4);
    assert!(node.collect_votes(&step).votes.is_empty());

    // K voters had the step pending at the upgrade.
    let votes = cluster.forge_votes(&step).unwrap().votes.into_values();
    step.statements = Arc::new(votes.take(3).map(|vote| vote.vote).collect());
    let ballot = node.collect_votes(&step);
    let certified = node.certify_step(&step, &ballot).unwrap();
    node.deliver_certificate(&certified);

    let replacement = Operation::SignRemote {
        number: 2,
        updates: vec![build_padding_htlc(100)],
        dropped_htlc_ids: vec![0],
    };
    node.submit(1, vec![replacement]).unwrap();
    channel.send_signatures(node).unwrap();
    channel.settle(node).unwrap();
    (channel.send_updates(node, vec![Update::Fail { htlc_id: 25 }])).unwrap();
}

#[test]
fn unclaimable_forwards_of_a_replaced_version_count_against_the_limit() {
    let (cluster, amount_msat) = (start_cluster(), 5_000_000);
    let node = &mut cluster.connect_node();
    let [mut incoming, mut outgoing] = [1, 2].map(|slot| open_channel(&cluster, node, slot));
    cluster
        .ledger
        .set_min_feerate(FeeRate::from_sat_per_kwu(5_000));
    let additions = (0..6).map(|htlc_id| build_add(htlc_id, amount_msat, 400, ()));
    incoming.receive_updates(node, additions.collect()).unwrap();
    let unrouted = node.certified[&1].clone();
    let build_operation = |htlc_id| Operation::RouteHtlc {
        htlc_id,
        circuit: PaymentCircuit {
            slot: 2,
            offer_id: htlc_id,
            amount_msat,
            cltv_expiry: 300,
        },
    };
    node.submit(1, (0..5).map(build_operation).collect())
        .unwrap();
    let offer = build_add(100, amount_msat, 300, (0, Backing::DailyLimit));
    let first_version = incoming.build_sign_remote(node, vec![offer]).unwrap();
    let fulfillments = (0..5).map(|htlc_id| Update::Fulfill {
        htlc_id,
        preimage: build_preimage(htlc_id),
    });
    let replacement = Operation::SignRemote {
        number: 2,
        updates: fulfillments.collect(),
        dropped_htlc_ids: vec![0],
    };
    node.submit(1, vec![first_version]).unwrap();
    node.submit(1, vec![replacement]).unwrap();
    incoming.settle(node).unwrap();

    node.submit(1, vec![build_operation(5)]).unwrap();
    let backing = Backing::Forward(IncomingHtlcId {
        slot: 1,
        htlc_id: 5,
    });
    let result = outgoing.sign_remote(node, vec![build_add(5, amount_msat, 300, (5, backing))]);
    assert_eq!(result.unwrap_err().get_rule(), Some(Rule::DustExposure));

    // A device whose state lacks the circuits must ask for a later one.
    node.certified.insert(1, unrouted);
    let result = node.with_validation_context(&cluster.ledger, ClusterKeys::NOW_S, |context| {
        run_sign_checks(&node.get_state(2).unwrap(), context, |_| Ok(()))
    });
    assert_eq!(result, Err(Missing::State(1).into()));
}
