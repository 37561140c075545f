//! The voters' rules on the commitment fee, and on what may follow `Shutdown`.

use lnquorum_channel::{Side, compute_funder_cost_sat};
use lnquorum_protocol::{Operation, Route, Rule, SlotState, Update};
use lnquorum_sim::script::{
    ChannelTerms, ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel,
    build_add,
};

const SLOT: u32 = 1;

/// Opens a channel with reserves of 1,000 sat and no push.
fn open_channel(
    funder: Side,
    funding_sat: u64,
) -> (InProcessCluster, Coordinator, ScriptedChannel) {
    let keys = ClusterKeys::generate((2, 3, 1), lnquorum_sim::build_test_limits(), 1).unwrap();
    let cluster = InProcessCluster::start(keys);
    let mut node = cluster.connect_node();
    let terms = ChannelTerms {
        funder,
        funding_sat,
        push_msat: 0,
        ..ChannelTerms::default()
    };
    let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
    let channel = ScriptedChannel::open(&mut node, SLOT, terms, fund).unwrap();
    cluster.ledger.mine(3);
    (cluster, node, channel)
}

fn build_fee<F>(feerate_per_kw: u32) -> Vec<Update<F>> {
    vec![Update::Fee { feerate_per_kw }]
}

fn build_route(amount_msat: u64) -> Operation {
    let route = Route {
        slot: 2,
        ticket: 0,
        amount_msat,
        cltv_expiry: 300,
    };
    Operation::RouteHtlc { htlc_id: 0, route }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, ScriptError>, expected_rule: Rule) {
    let error = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(expected_rule), "{error}");
}

#[test]
fn own_fee_update_leaves_the_reserve() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Local, 25_000);
    assert_eq!(compute_funder_cost_sat(24_112, 0), 24_000);
    for feerate_per_kw in [25_000, 24_113] {
        assert_refused(
            channel.send_updates(&mut node, build_fee(feerate_per_kw)),
            Rule::Feerate,
        );
    }
    channel.send_updates(&mut node, build_fee(24_112)).unwrap();
}

#[test]
fn peer_fee_update_is_accepted_while_it_leaves_an_output() {
    let (cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    assert_eq!(compute_funder_cost_sat(1_032_011, 0), 1_000_000 - 354);
    for feerate_per_kw in [u32::MAX, 1_032_012, 252] {
        assert_refused(
            channel.receive_updates(&mut node, build_fee(feerate_per_kw)),
            Rule::Feerate,
        );
    }
    channel
        .receive_updates(&mut node, build_fee(1_032_011))
        .unwrap();
    let commitment = channel.peer.commitments.pop().unwrap();
    assert_eq!(commitment.content.feerate_per_kw, 1_032_011);
    cluster.ledger.submit(&[commitment.transaction]).unwrap();
}

#[test]
fn peer_htlcs_cannot_take_our_commitment_below_the_relay_fee() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    // The peer keeps its reserve and the anchors, which pays 1,000 sat for 14,561 vB.
    let mut updates: Vec<_> = (0..332)
        .map(|id| build_add(id, 3_000_000, 400, ()))
        .collect();
    updates.push(build_add(332, 2_340_000, 400, ()));
    assert_refused(channel.hold_local(&mut node, updates), Rule::Feerate);
}

#[test]
fn route_needs_a_balance_that_covers_the_fee_of_revoked_commitments() {
    // The cost is 775,060 sat, and `max_dust_exposure_sat` is 25,000.
    for (amount_msat, is_allowed) in [(249_940_000, true), (249_941_000, false)] {
        let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
        for updates in [
            build_fee(800_000),
            build_fee(253),
            vec![build_add(0, amount_msat, 400, ())],
        ] {
            channel.receive_updates(&mut node, updates).unwrap();
        }
        let state = node.get_state(SLOT).unwrap();
        assert_eq!(
            borsh::from_slice::<SlotState>(&borsh::to_vec(&*state).unwrap()).unwrap(),
            *state
        );
        let result = node.submit(SLOT, vec![build_route(amount_msat)]);
        if is_allowed {
            result.unwrap();
        } else {
            assert_refused(result, Rule::FeeExposure);
        }
    }
}

#[test]
fn trimmed_htlcs_of_revoked_commitments_count_like_the_fee() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    let additions = (0..200).map(|id| build_add(id, 350_000, 400, ())).collect();
    channel.receive_updates(&mut node, additions).unwrap();
    let failures = (0..200).map(|htlc_id| Update::Fail { htlc_id }).collect();
    channel.send_updates(&mut node, failures).unwrap();
    channel
        .receive_updates(&mut node, vec![build_add(200, 990_000_000, 400, ())])
        .unwrap();
    let route = Route {
        slot: 2,
        ticket: 0,
        amount_msat: 1,
        cltv_expiry: 300,
    };
    assert_refused(
        node.submit(
            SLOT,
            vec![Operation::RouteHtlc {
                htlc_id: 200,
                route,
            }],
        ),
        Rule::FeeExposure,
    );
}

#[test]
fn early_route_does_not_escape_the_fee_of_the_next_commitment() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    channel.hold_local(&mut node, build_fee(800_000)).unwrap();
    channel.revoke_local(&mut node).unwrap();
    let mut updates = build_fee(253);
    updates.push(build_add(0, 900_000_000, 400, ()));
    channel.hold_local(&mut node, updates).unwrap();
    node.submit(SLOT, vec![build_route(900_000_000)]).unwrap();
    assert_refused(
        channel.sign_remote(&mut node, Vec::new()),
        Rule::FeeExposure,
    );
}

#[test]
fn only_the_peer_fee_update_follows_shutdown() {
    let (_cluster, mut node, mut channel) = open_channel(Side::Remote, 1_000_000);
    node.submit(SLOT, vec![Operation::Shutdown]).unwrap();
    let addition = vec![build_add(0, 1_000_000, 400, ())];
    assert_refused(
        channel.hold_local(&mut node, addition),
        Rule::CommitmentOrder,
    );
    channel
        .receive_updates(&mut node, build_fee(2_000))
        .unwrap();

    let (_cluster, mut node, mut channel) = open_channel(Side::Local, 1_000_000);
    node.submit(SLOT, vec![Operation::Shutdown]).unwrap();
    assert_refused(
        channel.sign_remote(&mut node, build_fee(2_000)),
        Rule::CommitmentOrder,
    );
}
