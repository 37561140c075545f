//! Incoming channels close in consecutive blocks, and a lagging device gets those blocks one at a time.

use std::sync::Arc;

use lnquorum_channel::Claim;
use lnquorum_protocol::{
    AllowanceUpdate, Backing, Limits, MAX_TIP_AGE_S, Operation, PAYMENT_SLOT, Route, Rule, Source,
    VoterIndex,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::ledger::{LaggingLedger, Ledger};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, ScriptedChannel, build_add,
};

use super::AttackResult;
use super::testbed::*;

const LAGGING_DEVICE: VoterIndex = HONEST_DEVICES[0];
const FEE_RESERVE_SAT: u64 = 500_000;
const HTLC_MSAT: u64 = FEE_RESERVE_SAT * 1000;
const CHANNEL_COUNT: u32 = 9;
/// `min_expiry_margin_blocks` plus `min_expiry_gap_blocks`.
const EXPIRY_DISTANCE_BLOCKS: u32 = 44;

/// Mines the timeouts of all HTLCs on the peer's last commitment.
fn time_out_htlcs(ledger: &Ledger, node: &Coordinator, channel: &ScriptedChannel) {
    let signed = channel.peer.commitments.last().unwrap();
    let state = node.get_state(channel.slot).unwrap();
    let point = signed.content.per_commitment_point;
    let outputs = (signed.commitment.htlcs.iter()).zip(&signed.signatures.htlc_signatures);
    let timeouts = Vec::from_iter(outputs.map(|(output, &remote_signature)| {
        let claim = Claim::HtlcTimeout {
            payment_hash: output.htlc.payment_hash,
            cltv_expiry: output.htlc.cltv_expiry,
            remote_signature,
        };
        let peer = &channel.peer;
        (peer.build_claim(&state, &signed.transaction, &claim, point, None)).unwrap()
    }));
    ledger.mine_transactions(&timeouts).unwrap();
}

fn release_allowances(node: &mut Coordinator, min_height: u32) -> AttackResult {
    let state = node.get_state(PAYMENT_SLOT)?;
    let table = state.payments.allowances.as_ref().unwrap();
    node.update_allowances(AllowanceUpdate {
        released: table.allowances.iter().copied().collect(),
        min_height,
        ..AllowanceUpdate::default()
    })
}

/// Returns the sat of paid forwards whose incoming HTLC the peer has timed out. Each release raises
/// `min_height` to the channel's closing height plus `min_height_offset`.
fn measure_loss_sat(min_height_offset: u32, expected_text: &str) -> u64 {
    let limits = Limits {
        fee_reserve_sat: FEE_RESERVE_SAT,
        ..build_test_limits()
    };
    let keys = ClusterKeys::generate((3, 5, 2), limits.clone(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let (ledger, node) = (&cluster.ledger, &mut cluster.connect_node());
    let mut channels = Vec::from_iter((1..=CHANNEL_COUNT + 1).map(|slot| {
        let fund_output = |output| ledger.fund(&[output]).unwrap()[0];
        let channel = ScriptedChannel::open(node, slot, ChannelOptions::default(), fund_output);
        ledger.mine(limits.confirmation_depth);
        channel.unwrap()
    }));
    let mut outgoing = channels.pop().unwrap();
    let create_colluder = |voter| Arc::new(cluster.keys.create_colluder(voter).unwrap());
    node.colluders = COLLUDERS.map(create_colluder).into();

    let first_height = ledger.get_height();
    for (index, incoming) in (0..).zip(&mut channels) {
        let expiry = first_height + index + EXPIRY_DISTANCE_BLOCKS;
        let addition = build_add(index.into(), HTLC_MSAT, expiry, ());
        incoming.receive_updates(node, vec![addition]).unwrap();
    }
    for incoming in &channels {
        let signed = incoming.peer.commitments.last().unwrap();
        (ledger.mine_transactions(std::slice::from_ref(&signed.transaction))).unwrap();
    }
    ledger.mine(EXPIRY_DISTANCE_BLOCKS - CHANNEL_COUNT);
    for incoming in &channels {
        time_out_htlcs(ledger, node, incoming);
    }
    ledger.mine(limits.confirmation_depth - 1);

    let mut lost_sat = 0;
    let result = (0..).zip(&channels).try_for_each(|(index, incoming)| {
        let (tip_height, ticket) = (first_height + index, u64::from(index));
        cluster.hosts[usize::from(LAGGING_DEVICE)].lock().ledger = Arc::new(LaggingLedger {
            ledger: ledger.clone(),
            tip_height,
        });
        for host in cluster.hosts.iter() {
            host.lock().now_s = ledger.get_block_time_s(tip_height).unwrap() + MAX_TIP_AGE_S;
        }
        let route = Route {
            slot: outgoing.slot,
            ticket,
            amount_msat: HTLC_MSAT,
            cltv_expiry: tip_height + limits.min_expiry_margin_blocks,
        };
        let (slot, htlc_id) = (incoming.slot, 0);
        node.submit(slot, vec![Operation::RouteHtlc { htlc_id, route }])?;
        let funding = (ticket, Backing::Forward(Source { slot, htlc_id }));
        let forward = build_add(ticket, HTLC_MSAT, route.cltv_expiry, funding);
        // A voter with a current view refuses an expired forward, so all lag until it is signed.
        let lagging_view = cluster.hosts[usize::from(LAGGING_DEVICE)]
            .lock()
            .ledger
            .clone();
        let views = Vec::from_iter(
            (cluster.hosts.iter())
                .map(|host| std::mem::replace(&mut host.lock().ledger, lagging_view.clone())),
        );
        outgoing.send_updates(node, vec![forward])?;
        for (host, view) in cluster.hosts.iter().zip(views) {
            host.lock().ledger = view;
        }
        outgoing.receive_updates(node, vec![build_fulfill(ticket)])?;
        lost_sat += HTLC_MSAT / 1000;
        let closing_height = tip_height + 1;
        release_allowances(node, closing_height + min_height_offset)
    });
    let error = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FeeReserve), "{error}");
    assert!(error.to_string().contains(expected_text), "{error}");
    lost_sat
}

/// Voters refuse a release below the height of the HTLC's timeout, and the device refuses to sign after any other.
#[test]
fn release_by_the_ledger_admits_no_further_forward_on_a_lagging_device() {
    for (offset, expected_text) in [
        (0, "expected evidence"),
        (EXPIRY_DISTANCE_BLOCKS - 1, "expected evidence"),
        (EXPIRY_DISTANCE_BLOCKS, "height for the allowances"),
    ] {
        assert_eq!(measure_loss_sat(offset, expected_text), FEE_RESERVE_SAT);
    }
}
