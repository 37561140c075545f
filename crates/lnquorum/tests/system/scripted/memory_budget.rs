//! A node that fills many slots with large pending steps and states.

use bitcoin::OutPoint;
use lnquorum_protocol::{
    AdminOperation, InboundPayment, InboundPaymentUpdate, IncomingHtlcId, Limits, Missing,
    Operation, PAYMENT_SLOT, Refusal, RemoteUpdate, Request, Response, Update,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, InProcessCluster, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};

use super::oversized_steps::prepare_padded_opening;

/// The padding of a step of 506,000 bytes.
const PADDING_COUNT: usize = 11_500;

fn start_cluster() -> InProcessCluster {
    let limits = Limits {
        max_slot_count: 1_000,
        allow_anchor_channels: true,
        ..Limits::default()
    };
    assert_eq!(limits.get_memory_budget_bytes(), 64 << 20);
    InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap())
}

fn build_additions(count: u64) -> Vec<RemoteUpdate> {
    Vec::from_iter((0..count).map(|id| build_add(id, 1_000, 400, ())))
}

#[track_caller]
fn assert_delayed<T>(result: Result<T, ScriptError>) {
    let Err(ScriptError::Refused(refusals)) = result else {
        panic!("expected a refusal by the voters");
    };
    let expected = Vec::from_iter((0..4).map(|voter| (voter, Refusal::NotYet(Missing::Capacity))));
    assert_eq!(refusals, expected);
}

#[test]
fn pending_steps_are_bounded_and_funded_channels_go_on() {
    let cluster = start_cluster();
    let mut node = cluster.connect_node();
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let [mut small, mut large] = [1, 2].map(|slot| {
        ScriptedChannel::open(&mut node, slot, ChannelOptions::default(), fund).unwrap()
    });
    cluster.ledger.mine(3);
    large
        .receive_updates(&mut node, build_additions(400))
        .unwrap();

    let mut voted_steps = Vec::new();
    let delayed = (3..200).find_map(|slot| {
        node.reserve_slot(slot).ok()?;
        let step = prepare_padded_opening(&node, slot, PADDING_COUNT);
        let ballot = node.collect_votes(&step);
        voted_steps.push((step, ballot));
        node.reserve_slot(500 + slot).is_err().then_some(500 + slot)
    });
    assert_eq!(voted_steps.len(), (64 << 20) / 506_000 + 1);
    for host in cluster.hosts.iter() {
        host.lock().reboot();
    }
    node.relay_reports();
    assert_delayed(node.reserve_slot(delayed.unwrap()));
    let step = prepare_padded_opening(&node, 503, 0);
    let ballot = node.collect_votes(&step);
    assert_delayed(node.certify_step(&step, &ballot));

    assert_delayed(small.store_local_commitment(&mut node, build_additions(100)));
    small
        .receive_updates(&mut node, build_additions(30))
        .unwrap();
    let failures = (0..200).map(|htlc_id| Update::Fail { htlc_id }).collect();
    large.send_updates(&mut node, failures).unwrap();
    node.force_close(1).unwrap();

    // The delay has locked no voter, and a certificate makes room.
    let (voted, ballot) = &voted_steps[0];
    let certified = node.certify_step(voted, ballot).unwrap();
    node.deliver_certificate(&certified);
    assert_eq!(node.collect_votes(&step).votes.len(), 4);
}

#[test]
fn states_are_bounded_until_an_amendment_raises_the_budget() {
    let cluster = start_cluster();
    let mut node = cluster.connect_node();
    let mut fill_slot = |slot| {
        let terms = ChannelOptions::default();
        let mut channel = ScriptedChannel::open(&mut node, slot, terms, |_| OutPoint::null())?;
        channel.store_local_commitment(&mut node, build_additions(483))
    };
    let delayed_slot = (1..500).find(|&slot| fill_slot(slot).is_err()).unwrap();
    assert_eq!(delayed_slot, (64 << 20) / (483 * 384 - 2048) + 2);
    assert_delayed(node.reserve_slot(999));
    // An unfunded channel takes only small steps on its offer ids, which do not grow a large state.
    assert_delayed(node.submit(1, vec![Operation::CancelOfferId(7)]));
    assert_delayed(node.submit(1, vec![Operation::RaiseOfferIdFloor(0); 300]));
    node.submit(1, vec![Operation::RaiseOfferIdFloor(0)])
        .unwrap();

    node.settings.version += 1;
    node.settings.limits.max_slot_count = 1_000_000;
    let approval = (cluster.keys)
        .approve_admin_operation(AdminOperation::Amend(node.settings.clone()), u64::MAX);
    for voter in 0..4 {
        let response = node.call(voter, Request::SubmitApproval(approval.clone().into()));
        assert_eq!(response, Some(Response::Recorded));
    }
    node.reserve_slot(999).unwrap();
}

#[test]
fn multi_part_inbound_payment_and_its_preimage_are_admitted_above_the_budget() {
    let cluster = start_cluster();
    let mut node = cluster.connect_node();
    node.reserve_slot(PAYMENT_SLOT).unwrap();
    for (slot, is_funded, htlc_count) in [(1, true, 1), (2, true, 80), (3, false, 1)] {
        let fund = |output| match is_funded {
            true => cluster.ledger.fund(&[output]).unwrap()[0],
            false => OutPoint::null(),
        };
        let terms = ChannelOptions::default();
        let mut channel = ScriptedChannel::open(&mut node, slot, terms, fund).unwrap();
        (channel.store_local_commitment(&mut node, build_additions(htlc_count))).unwrap();
    }
    cluster.ledger.mine(3);
    for slot in 4..200 {
        if node.reserve_slot(slot).is_err() {
            break;
        }
        let step = prepare_padded_opening(&node, slot, PADDING_COUNT);
        node.collect_votes(&step);
    }
    assert_delayed(node.reserve_slot(999));

    let build_parts =
        |count| Vec::from_iter((1..=count).map(|slot| IncomingHtlcId { slot, htlc_id: 0 }));
    let inbound_payment = InboundPayment {
        payment_hash: [0; 32],
        parts: build_parts(64),
        node_key: node.settings.node_key,
        ciphertexts: Vec::new(),
    };
    let update = InboundPaymentUpdate {
        added: vec![inbound_payment.into()],
        removed: Vec::new(),
    };
    node.submit(PAYMENT_SLOT, vec![Operation::UpdateInboundPayments(update)])
        .unwrap();
    let request = Request::RecordPaymentPreimage {
        preimage: build_preimage(0),
        parts: build_parts(3),
    };
    assert_eq!(node.call(0, request), Some(Response::Recorded));
}
