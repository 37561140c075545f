//! The counterexamples of the reserve's model. The reserve has the amount of one forward, and the wallet
//! cannot pay for a close.

use bitcoin::{Amount, TxOut};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Allowance, AllowanceUpdate, Backing, Evidence, Operation, PAYMENT_SLOT, Request, Response,
    Route, Rule, RuleSet, ShareAssignment, Slot, Source, VoterKeys,
};
use lnquorum_setup::{Name, VoterDirectory};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{Ballot, Colluder, Coordinator, build_add};

use super::AttackResult;
use super::allowance_attacks::{amend_limits, grant_allowance};
use super::reserve_attacks::lock_wallet_in_channel;
use super::reserve_shares::{assert_htlc_is_claimed, open_channels, replace_reserve};
use super::testbed::*;

/// The watchtower closes the channel of a route with `OUTGOING_EXPIRY` at this height.
const CLOSE_HEIGHT: u32 = OUTGOING_EXPIRY + 4;
const LATER_OUTGOING_EXPIRY: u32 = OUTGOING_EXPIRY + 30;
const ALLOWANCE: Allowance = Allowance {
    slot: 1,
    first_htlc_id: 0,
    htlc_count: 1,
    amount_msat: AMOUNT_MSAT,
    cltv_expiry: INCOMING_EXPIRY + 30,
};
const ASSIGNMENT: ShareAssignment = ShareAssignment {
    source: Source {
        slot: 1,
        htlc_id: 0,
    },
    slot: 2,
    ticket: 0,
};

/// Opens slots 1, 2 and 4.
fn start_without_htlcs() -> Testbed {
    let mut testbed = Testbed::start();
    replace_reserve(&mut testbed, AMOUNT_SAT, 4);
    open_channels(&mut testbed, [1, 2, 4]);
    lock_wallet_in_channel(&mut testbed).unwrap();
    testbed.set_feerate(100);
    testbed
}

fn start_with_small_reserve() -> Testbed {
    let mut testbed = start_without_htlcs();
    receive_htlcs(&mut testbed);
    testbed
}

/// Receives HTLCs 0 and 1 on slot 1.
fn receive_htlcs(testbed: &mut Testbed) {
    for htlc_id in 0..2 {
        testbed
            .receive_update(
                1,
                build_add(htlc_id, AMOUNT_MSAT, ALLOWANCE.cltv_expiry, ()),
            )
            .unwrap();
    }
}

/// Routes HTLC 0 to slot 2, with an unconfirmed allowance and assignment.
fn add_unsigned_forward(testbed: &mut Testbed) {
    testbed.route_htlc(build_route(2)).unwrap();
    grant_allowance(testbed, ALLOWANCE);
    testbed
        .submit(PAYMENT_SLOT, Operation::AssignShares(vec![ASSIGNMENT]))
        .unwrap();
}

/// Tells whether the watchtower has paid for the close of `slot` by its next pass.
fn is_close_paid(testbed: &mut Testbed, slot: Slot) -> bool {
    let is_paid = |testbed: &mut Testbed| {
        testbed
            .get_spend(testbed.get_funding_outpoint(slot))
            .is_some()
    };
    testbed.wait_for_watchtower(is_paid);
    is_paid(testbed)
}

/// Leaves a fee from the outgoing share of HTLC 0 in the mempool, and removes that route.
fn spend_outgoing_share(testbed: &mut Testbed) {
    add_unsigned_forward(testbed);
    testbed.node.confirm_allowances().unwrap();
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(is_close_paid(testbed, 2));
    testbed.submit(2, Operation::CancelTicket(0)).unwrap();
    let (htlc_id, evidence) = (0, Evidence::Certified);
    testbed
        .submit(1, Operation::UnrouteHtlc { htlc_id, evidence })
        .unwrap();
}

#[track_caller]
fn assert_refused(result: AttackResult) {
    assert_eq!(
        result.map_err(|error| error.get_rule()),
        Err(Some(Rule::FeeReserve))
    );
}

/// Requires that `htlc_id` is forwarded to slot 4 only after a deposit, and is then timed out.
fn assert_forward_needs_deposit(testbed: &mut Testbed, htlc_id: u64) {
    let route = Route {
        cltv_expiry: LATER_OUTGOING_EXPIRY,
        ..build_route(4)
    };
    testbed
        .submit(1, Operation::RouteHtlc { htlc_id, route })
        .unwrap();
    let funding = (route.ticket, Backing::Forward(Source { slot: 1, htlc_id }));
    assert_refused(testbed.send_update(
        4,
        build_add(htlc_id, AMOUNT_MSAT, route.cltv_expiry, funding),
    ));
    let error = testbed.node.confirm_allowances().unwrap_err().to_string();
    assert!(
        error.contains("expected sat in the fee reserve at least"),
        "{error}"
    );

    testbed.confirm_output(TxOut {
        value: Amount::from_sat(AMOUNT_SAT / 4),
        script_pubkey: testbed.node.cluster.get_script(Account::FeeReserve).clone(),
    });
    let (channel, node) = testbed.get_channel(4);
    channel.send_signatures(node).unwrap();
    channel.settle(node).unwrap();
    testbed.mine_to_height(LATER_OUTGOING_EXPIRY + 4);
    assert_htlc_is_claimed(
        testbed,
        4,
        LATER_OUTGOING_EXPIRY + 4..LATER_OUTGOING_EXPIRY + 17,
    );
}

#[test]
fn spent_share_backs_no_second_route() {
    let testbed = &mut start_with_small_reserve();
    spend_outgoing_share(testbed);
    assert_forward_needs_deposit(testbed, 0);
}

#[test]
fn spent_share_backs_no_new_allowance_after_a_release() {
    let testbed = &mut start_with_small_reserve();
    spend_outgoing_share(testbed);
    testbed
        .submit(1, Operation::BarRoutes { htlc_id: 0 })
        .unwrap();
    assert_forward_needs_deposit(testbed, 1);
}

#[test]
fn fee_without_a_share_backs_no_allowance_after_the_watchtower_loses_its_disk() {
    let testbed = &mut start_without_htlcs();
    open_channels(testbed, [5]);
    testbed.set_flat_feerate(100);
    let mut locked_sat = Vec::new();
    for slot in [2, 5] {
        testbed.cluster.wipe(Process::Watchtower).unwrap();
        testbed.cluster.start(Process::Watchtower).unwrap();
        testbed.node.force_close(slot).unwrap();
        assert!(is_close_paid(testbed, slot));
        locked_sat.push(testbed.node.read_max_locked_sat());
    }
    assert!(
        locked_sat[0] > 0 && locked_sat[1] == 2 * locked_sat[0],
        "{locked_sat:?}"
    );
    receive_htlcs(testbed);
    assert_forward_needs_deposit(testbed, 0);
    testbed.mine(testbed.node.settings.limits.confirmation_depth);
    testbed.wait_for_watchtower(|testbed| testbed.node.read_max_locked_sat() == 0);
    assert_eq!(testbed.node.read_max_locked_sat(), 0);
}

/// The node has the checks before the close is due, and could certify them at any later time.
#[test]
fn allowance_is_reserved_while_unconfirmed_and_has_shares_once_a_hidden_step_confirms_it() {
    let testbed = &mut start_with_small_reserve();
    add_unsigned_forward(testbed);
    let node = &mut testbed.node;
    node.submit_checked_operation(Operation::TakeOverAllowances)
        .unwrap();
    let confirmation = node.build_confirmation();
    let step = node.prepare_checked_step(vec![confirmation]).unwrap();
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(!is_close_paid(testbed, 2));
    assert_eq!(testbed.node.collect_votes(&step).votes.len(), 7);
    assert!(is_close_paid(testbed, 2));
}

#[test]
fn second_watchtower_that_reads_a_fee_before_the_forward_pays_the_rest_of_its_share() {
    let testbed = &mut start_with_small_reserve();
    testbed.forward_htlc(build_route(2)).unwrap();
    testbed.set_feerate(450);
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(is_close_paid(testbed, 2));
    testbed.cluster.kill(Process::Watchtower);
    testbed.cluster.start(Process::SecondWatchtower).unwrap();
    testbed.mine(1);
    let closing = testbed.get_spend(testbed.get_funding_outpoint(2)).unwrap();
    let htlc = crate::onchain::ledger_account::find_output(&closing, AMOUNT_SAT);
    crate::command::wait_until("the HTLC transaction", || testbed.get_spend(htlc).is_some());
    testbed.mine(1);
    assert!(testbed.get_spend(htlc).unwrap().height.is_some());
}

#[test]
fn forward_keeps_its_shares_if_the_node_fills_a_moved_table() {
    let testbed = &mut start_with_small_reserve();
    testbed.forward_htlc(build_route(2)).unwrap();
    amend_limits(testbed, |limits| limits.allowance_slot = 20);
    let route = Route {
        ticket: 1,
        ..build_route(4)
    };
    testbed
        .submit(1, Operation::RouteHtlc { htlc_id: 1, route })
        .unwrap();
    assert_refused(testbed.send_update(4, build_forward(1, route)));
    assert_refused(
        testbed
            .node
            .submit_checked_operation(Operation::TakeOverAllowances),
    );
    grant_allowance(testbed, ALLOWANCE);
    assert_refused(
        testbed
            .node
            .submit_checked_operation(Operation::TakeOverAllowances),
    );
    testbed
        .submit(20, Operation::AssignShares(vec![ASSIGNMENT]))
        .unwrap();
    testbed
        .node
        .submit_checked_operation(Operation::TakeOverAllowances)
        .unwrap();
    assert_refused(testbed.node.confirm_allowances());

    testbed.cluster.restart(Process::Watchtower).unwrap();
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert_htlc_is_claimed(testbed, 2, CLOSE_HEIGHT..OUTGOING_EXPIRY + 17);
    assert!(testbed.get_spend(testbed.get_funding_outpoint(4)).is_none());
}

/// Gives the voters a table of format 4 with `allowance`.
fn install_format_4_table(testbed: &mut Testbed, allowance: Allowance) {
    testbed.cluster.kill(Process::Watchtower);
    amend_limits(testbed, |limits| limits.allowance_slot = 20);
    testbed.node.reserve_slot(20).unwrap();
    let update = AllowanceUpdate {
        granted: [allowance].into(),
        ..AllowanceUpdate::default()
    };
    let operations = vec![Operation::UpdateAllowances(Box::new(update))];
    let step = testbed
        .node
        .prepare_step_under(20, operations, RuleSet::Format4);
    assert_eq!(
        testbed.node.collect_votes(&step).votes.len(),
        COLLUDERS.len()
    );
    let mut ballot = Ballot::default();
    for voter in HONEST_VOTERS {
        let directory =
            VoterDirectory::load(&testbed.cluster.get_directory(Process::Voter(voter))).unwrap();
        let keys = VoterKeys {
            identity: directory.identity,
            group_keys: directory.group_keys,
        };
        let colluder = Colluder::new(testbed.node.cluster.clone(), keys).unwrap();
        ballot
            .votes
            .insert(voter, colluder.vote_on_step(step.signed.step.header));
    }
    let certified = testbed.node.certify_step(&step, &ballot).unwrap();
    testbed.send_to_voters(&Request::Adopt(certified));
    testbed.cluster.start(Process::Watchtower).unwrap();
}

/// Certifies the step that offers the forward. A device of format 4 may have signed it.
fn start_with_format_4_forward(allowance: Allowance) -> Testbed {
    let mut testbed = start_with_small_reserve();
    testbed.route_htlc(build_route(2)).unwrap();
    let (channel, node) = testbed.get_channel(2);
    let operation = channel
        .build_sign_remote(node, vec![build_forward(0, build_route(2))])
        .unwrap();
    testbed.submit(2, operation).unwrap();
    install_format_4_table(&mut testbed, allowance);
    testbed
}

#[test]
fn forward_of_format_4_keeps_its_share_if_the_node_omits_its_assignment() {
    let testbed = &mut start_with_format_4_forward(ALLOWANCE);
    assert_refused(testbed.node.confirm_allowances());
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(is_close_paid(testbed, 2));
}

#[test]
fn forward_in_a_window_of_format_4_keeps_its_share_after_a_confirmation() {
    let testbed = &mut start_with_format_4_forward(Allowance {
        htlc_count: 8,
        ..ALLOWANCE
    });
    testbed.node.confirm_allowances().unwrap();
    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(is_close_paid(testbed, 2));
}

/// A window of format 4 for HTLCs 0 and 1, with the amount of one.
const WINDOW: Allowance = Allowance {
    htlc_count: 2,
    ..ALLOWANCE
};

#[test]
fn window_of_format_4_is_not_released_with_an_unused_id_or_a_live_htlc() {
    let testbed = &mut start_without_htlcs();
    install_format_4_table(testbed, WINDOW);
    let release_window = |testbed: &mut Testbed| {
        testbed.node.update_allowances(AllowanceUpdate {
            released: [WINDOW].into(),
            ..AllowanceUpdate::default()
        })
    };
    let assert_window_stays = |testbed: &mut Testbed| {
        let error = release_window(testbed).unwrap_err().to_string();
        let expected_text = "rule fee_reserve: expected evidence in the certified state of slot 1";
        assert!(error.contains(expected_text), "{error}");
    };
    for htlc_id in 0..2 {
        // No HTLC is live, but `htlc_id` is unused.
        assert_window_stays(testbed);
        let addition = build_add(htlc_id, AMOUNT_MSAT, WINDOW.cltv_expiry, ());
        testbed.receive_update(1, addition).unwrap();
        assert_window_stays(testbed);
        testbed.send_update(1, build_fulfill(htlc_id)).unwrap();
    }
    release_window(testbed).unwrap();
}

#[test]
fn window_of_format_4_backs_no_new_forward_and_shares_only_its_amount() {
    let testbed = &mut start_with_small_reserve();
    for (htlc_id, slot) in [(0, 2), (1, 4)] {
        let route = build_route(slot);
        (testbed.submit(1, Operation::RouteHtlc { htlc_id, route })).unwrap();
    }
    install_format_4_table(testbed, WINDOW);
    (testbed.submit(20, Operation::AssignShares(vec![ASSIGNMENT]))).unwrap();
    testbed.node.confirm_allowances().unwrap();
    testbed.node.maintains_allowances = false;
    assert_refused(testbed.send_update(2, build_forward(0, build_route(2))));

    testbed.mine_to_height(CLOSE_HEIGHT);
    assert!(is_close_paid(testbed, 2));
    testbed.mine(1);
    assert!(!is_close_paid(testbed, 4));
}

#[test]
fn lock_keeps_one_version_of_a_replaced_fee() {
    let testbed = &mut start_without_htlcs();
    testbed.set_flat_feerate(100);
    testbed.node.force_close(2).unwrap();
    assert!(is_close_paid(testbed, 2));
    let first_fee_sat = testbed.node.read_max_locked_sat();
    for sat_per_vb in [120, 150, 200] {
        testbed.set_flat_feerate(sat_per_vb);
        testbed.mine(1);
        testbed.wait_for_watchtower_pass();
    }
    testbed.wait_for_watchtower_pass();
    let directory = testbed
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap();
    let request = Request::LockFees {
        locks: Vec::new(),
        needs_total: false,
    };
    let response = Coordinator::connect(&directory).unwrap().call(2, request);
    let Some(Response::FeeLocks(report)) = response else {
        panic!("expected the fee locks, got {response:?}");
    };
    let fees_sat = Vec::from_iter(report.locks[0].lock.fees.iter().map(|fee| fee.fee_sat));
    assert_eq!(fees_sat, [2 * first_fee_sat]);
}

#[test]
fn lock_of_a_stopped_watchtower_ends_once_its_fee_is_at_depth() {
    let testbed = &mut start_without_htlcs();
    testbed.set_flat_feerate(100);
    testbed.node.force_close(2).unwrap();
    assert!(is_close_paid(testbed, 2));
    testbed.cluster.kill(Process::Watchtower);
    testbed.mine(testbed.node.settings.limits.confirmation_depth - 1);
    assert!(testbed.node.read_max_locked_sat() > 0);
    testbed.mine(1);
    let amount_msat = testbed.get_balances_sat()[1] * 1000;
    grant_allowance(
        testbed,
        Allowance {
            amount_msat,
            ..ALLOWANCE
        },
    );
    testbed.node.confirm_allowances().unwrap();
}
