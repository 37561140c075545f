//! The voters' rules for confirmations, takeovers and fee locks.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Act, Allowance, AllowanceUpdate, FeeLock, LockedFee, Operation, PAYMENT_SLOT, Refusal, Request,
    Response, Settings, ShareAssignment, SignedFeeLock, VoterIndex,
};
use lnquorum_testkit::ledger::LaggingLedger;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, Disk, InProcessCluster, ScriptError, build_add,
};

use crate::life_cycle::open_channel;
use crate::offer_statements::start_cluster;
use crate::rotation::refresh_keys;

const ALLOWANCE: Allowance = Allowance {
    slot: 1,
    first_htlc_id: 0,
    htlc_count: 1,
    amount_msat: 1_000_000_000,
    cltv_expiry: 200,
};
const SHORTAGE_TEXT: &str = "expected sat in the fee reserve at least";

fn grant_allowance(node: &mut Coordinator, allowance: Allowance) -> Result<(), ScriptError> {
    node.update_allowances(AllowanceUpdate {
        granted: [allowance].into(),
        ..AllowanceUpdate::default()
    })
}

fn build_lock_request(
    sender: &Coordinator,
    version: u64,
    min_height: u32,
    fee_sat: u64,
) -> Request {
    let fee = LockedFee {
        funding_outpoint: OutPoint::null(),
        claimed_outpoint: OutPoint::null(),
        is_anchor_spend: true,
        fee_outpoint: OutPoint::null(),
        input_height: None,
        fee_sat,
    };
    let lock = FeeLock {
        version,
        min_height,
        fees: [fee].into(),
    };
    let signature = sender.sign_request(&lock);
    Request::LockFees {
        locks: vec![Arc::new(SignedFeeLock { lock, signature })],
        needs_total: false,
    }
}

/// Stores a lock that leaves `unlocked_sat` of the reserve on voters 0 to 4.
fn store_lock(cluster: &InProcessCluster, version: u64, unlocked_sat: u64) {
    let watchtower = &mut cluster.connect(cluster.keys.watchtower.clone());
    let balance = (cluster.ledger).get_balance(watchtower.cluster.get_script(Account::FeeReserve));
    let request = build_lock_request(
        watchtower,
        version,
        cluster.ledger.get_height(),
        balance.to_sat() - unlocked_sat,
    );
    for voter in 0..5 {
        let response = watchtower.call(voter, request.clone());
        assert!(
            matches!(response, Some(Response::FeeLocks(_))),
            "{response:?}"
        );
    }
}

/// Makes voters 0 and 1 collude, so that `voter` is the only honest one with the lock in a quorum.
fn select_quorum(cluster: &InProcessCluster, node: &mut Coordinator, voter: VoterIndex) {
    node.colluders = [0, 1]
        .map(|index| Arc::new(cluster.keys.create_colluder(index).unwrap()))
        .into();
    node.targets = vec![voter, 5, 6];
}

#[track_caller]
fn assert_refused<T>(result: Result<T, ScriptError>, expected_text: &str) {
    let error = result.map(drop).unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[test]
fn lock_limits_a_confirmation_after_a_crash_a_rotation_and_a_wipe() {
    let mut cluster = start_cluster();
    let node = &mut cluster.connect_node();
    grant_allowance(node, ALLOWANCE).unwrap();
    store_lock(&cluster, 2, 999_999);
    cluster.hosts.iter().for_each(|host| host.lock().reboot());
    node.relay_reports();
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);
    refresh_keys(&mut cluster, node);
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);
    cluster.hosts[2].lock().disk = Disk::default();
    cluster.hosts[2].lock().reboot();
    node.relay_reports();
    node.colluders = [0, 1, 5, 6]
        .map(|index| Arc::new(cluster.keys.create_colluder(index).unwrap()))
        .into();
    node.targets = vec![2];
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);

    store_lock(&cluster, 1, 1_000_000);
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);
    store_lock(&cluster, 3, 1_000_000);
    node.confirm_allowances().unwrap();
}

#[test]
fn one_honest_voter_with_the_lock_refuses_a_lower_bound_and_an_earlier_balance() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    grant_allowance(node, ALLOWANCE).unwrap();
    node.submit_checked_operation(Operation::TakeOverAllowances)
        .unwrap();
    cluster.ledger.mine(1);
    store_lock(&cluster, 1, 1_000_000);
    select_quorum(&cluster, node, 4);
    let confirmation = Operation::ConfirmAllowances { max_locked_sat: 0 };
    assert_refused(
        node.submit_checked_operation(confirmation),
        "locked fees at most 0",
    );
    cluster.hosts[4].lock().ledger = Arc::new(LaggingLedger {
        ledger: cluster.ledger.clone(),
        tip_height: cluster.ledger.get_height() - 1,
    });
    assert_refused(node.confirm_allowances(), "a later view of the ledger");
    select_quorum(&cluster, node, 3);
    node.confirm_allowances().unwrap();
}

#[test]
fn only_a_current_watchtower_key_locks_the_reserve() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    let request = build_lock_request(node, 1, 0, u64::MAX);
    assert_eq!(
        node.call(0, request),
        Some(Response::Refused(Refusal::Unauthorized))
    );
    grant_allowance(node, ALLOWANCE).unwrap();
    store_lock(&cluster, u64::MAX, 0);
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);
    node.settings.version = 1;
    node.settings.watchtower_keys = vec![cluster.keys.identities[6].public_identity()];
    let approval = Arc::new(
        cluster
            .keys
            .approve_act(Act::Amend(node.settings.clone()), u32::MAX.into()),
    );
    for voter in 0..7 {
        assert_eq!(
            node.call(voter, Request::SubmitApproval(approval.clone())),
            Some(Response::Recorded)
        );
    }
    node.confirm_allowances().unwrap();
}

#[test]
fn table_steps_need_checks_a_takeover_and_a_confirmation_in_that_order() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    grant_allowance(node, ALLOWANCE).unwrap();
    let confirmation = node.build_confirmation();
    assert_refused(
        node.submit_checked_operation(confirmation.clone()),
        "a takeover from",
    );
    for operation in [Operation::TakeOverAllowances, confirmation.clone()] {
        assert_refused(
            node.submit(PAYMENT_SLOT, vec![operation]),
            "attached checks",
        );
    }
    node.submit_checked_operation(Operation::TakeOverAllowances)
        .unwrap();
    let next = Allowance {
        first_htlc_id: 1,
        ..ALLOWANCE
    };
    assert_refused(
        grant_allowance(node, next),
        "ConfirmAllowances after TakeOverAllowances",
    );
    node.submit_checked_operation(confirmation).unwrap();
    grant_allowance(node, next).unwrap();
}

#[test]
fn assignment_is_replaced_only_after_its_ticket_is_released_and_expires_with_its_allowance() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    open_channel(&cluster, node, 2);
    grant_allowance(node, ALLOWANCE).unwrap();
    let [first, second] = [0, 1].map(|ticket| ShareAssignment {
        source: ALLOWANCE.get_source(),
        slot: 2,
        ticket,
    });
    let assign_share = |node: &mut Coordinator, assignment| {
        node.submit(
            PAYMENT_SLOT,
            vec![Operation::AssignShares(vec![assignment])],
        )
    };
    assign_share(node, first).unwrap();
    node.confirm_allowances().unwrap();
    assert_refused(
        assign_share(node, second),
        "evidence in the certified state of slot 2",
    );
    node.submit(2, vec![Operation::CancelTicket(0)]).unwrap();
    let table = assign_share(node, second)
        .unwrap()
        .payments
        .allowances
        .clone()
        .unwrap();
    assert!(table.has_assignment(&second) && !table.backs_assignment(&second));
    assert!(table.backs_allowance(&ALLOWANCE) && !table.has_assignment(&first));

    // Neither a lock nor an unspent output holds an expired allowance.
    store_lock(&cluster, 1, 0);
    cluster.ledger.mine(ALLOWANCE.cltv_expiry);
    let min_height = ALLOWANCE.cltv_expiry + 1;
    node.update_allowances(AllowanceUpdate {
        min_height,
        ..AllowanceUpdate::default()
    })
    .unwrap();
    let table = node
        .get_state(PAYMENT_SLOT)
        .unwrap()
        .payments
        .allowances
        .clone()
        .unwrap();
    assert_eq!(table.count_entry_bytes(), 0);
}

fn amend_settings(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    change: impl FnOnce(&mut Settings),
) {
    node.settings.version += 1;
    change(&mut node.settings);
    let approval =
        Arc::new((cluster.keys).approve_act(Act::Amend(node.settings.clone()), u32::MAX.into()));
    for voter in node.targets.clone() {
        assert_eq!(
            node.call(voter, Request::SubmitApproval(approval.clone())),
            Some(Response::Recorded)
        );
    }
}

#[test]
fn confirmation_without_witnesses_leaves_minimum_locks_and_counts_after_an_expiry() {
    let limits = lnquorum_testkit::build_test_limits();
    let cluster = InProcessCluster::start(ClusterKeys::generate((3, 5, 0), limits, 1).unwrap());
    let node = &mut cluster.connect_node();
    let balance_sat = (cluster.ledger)
        .get_balance(node.cluster.get_script(Account::FeeReserve))
        .to_sat();
    amend_settings(&cluster, node, |settings| {
        settings.limits.fee_reserve_sat = balance_sat;
        (settings.watchtower_keys).push(cluster.keys.identities[0].public_identity());
    });
    let min_lock_sat = node.settings.compute_min_lock_sat(&node.cluster);
    let total_sat = balance_sat - 2 * (min_lock_sat + 700);
    grant_allowance(
        node,
        Allowance {
            amount_msat: total_sat * 1000,
            ..ALLOWANCE
        },
    )
    .unwrap();
    for operation in [
        Operation::TakeOverAllowances,
        Operation::ConfirmAllowances {
            max_locked_sat: min_lock_sat + 700,
        },
    ] {
        node.submit_checked_operation(operation).unwrap();
    }
    let next = Allowance {
        first_htlc_id: 1,
        amount_msat: 1_401_000,
        cltv_expiry: 900,
        ..ALLOWANCE
    };
    grant_allowance(node, next).unwrap();
    assert_refused(node.confirm_allowances(), SHORTAGE_TEXT);

    cluster.ledger.mine(ALLOWANCE.cltv_expiry);
    node.update_allowances(AllowanceUpdate {
        min_height: ALLOWANCE.cltv_expiry + 1,
        ..AllowanceUpdate::default()
    })
    .unwrap();
    let request = Request::LockFees {
        locks: Vec::new(),
        needs_total: true,
    };
    let response = (cluster.connect(cluster.keys.watchtower.clone())).call(2, request);
    let Some(Response::FeeLocks(report)) = response else {
        panic!("expected the fee locks, got {response:?}");
    };
    assert_eq!(report.allowance_total_sat, Some(1_401));
    assert_eq!(report.committed_sat, Some(total_sat + 1_401 + 700));
}

/// Receives the HTLC of [`ALLOWANCE`].
fn receive_htlc(cluster: &InProcessCluster, node: &mut Coordinator) {
    let addition = build_add(0, ALLOWANCE.amount_msat, ALLOWANCE.cltv_expiry, ());
    (open_channel(cluster, node, ALLOWANCE.slot).receive_updates(node, vec![addition])).unwrap();
}

#[test]
fn table_that_was_left_unconfirmed_takes_over_after_a_move_back() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    receive_htlc(&cluster, node);
    node.update_allowances(AllowanceUpdate::default()).unwrap();
    node.submit_checked_operation(Operation::TakeOverAllowances)
        .unwrap();
    for slot in [20, PAYMENT_SLOT] {
        amend_settings(&cluster, node, |settings| {
            settings.limits.allowance_slot = slot
        });
        if slot == PAYMENT_SLOT {
            node.confirm_allowances().unwrap();
        }
        grant_allowance(node, ALLOWANCE).unwrap();
        // The earlier takeover backs no new entry.
        let confirmation = node.build_confirmation();
        assert_refused(
            node.submit_checked_operation(confirmation),
            "a takeover from",
        );
        node.submit_checked_operation(Operation::TakeOverAllowances)
            .unwrap();
        node.confirm_allowances().unwrap();
    }
}

/// An open bug: a takeover needs the same allowance, not one that suffices for its HTLC.
#[test]
#[should_panic(expected = "Evidence(FeeReserve, 1)")]
fn moved_table_takes_over_without_an_oversized_allowance() {
    let cluster = start_cluster();
    let node = &mut cluster.connect_node();
    receive_htlc(&cluster, node);
    let amount_msat = node.settings.limits.fee_reserve_sat * 1000;
    grant_allowance(
        node,
        Allowance {
            amount_msat,
            ..ALLOWANCE
        },
    )
    .unwrap();
    node.confirm_allowances().unwrap();
    amend_settings(&cluster, node, |settings| {
        settings.limits.allowance_slot = 20
    });
    grant_allowance(node, ALLOWANCE).unwrap();
    node.confirm_allowances().unwrap();
}
