//! A hostile node and peer carry on with a channel whose commitment has confirmed.

use std::sync::Arc;

use lnquorum_channel::{Claim, compute_payment_hash};
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{
    AdminOperation, Backing, Evidence, Limits, Missing, Operation, PAYMENT_SLOT, Payment,
    PaymentCircuit, Refusal, Rule, Update,
};
use lnquorum_testkit::ledger::{Behavior, LaggingLedger};
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};

use crate::life_cycle::{forward_payment, open_channel};

const AMOUNT_MSAT: u64 = 1_000_000;
const EXPIRY: u32 = 1000;

fn start_cluster() -> (InProcessCluster, Coordinator, [ScriptedChannel; 2]) {
    let limits = Limits {
        daily_spending_limit_sat: AMOUNT_MSAT / 1000,
        ..lnquorum_testkit::build_test_limits()
    };
    let cluster = InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap());
    let mut node = cluster.connect_node();
    let channels = [1, 2].map(|slot| open_channel(&cluster, &mut node, slot));
    (cluster, node, channels)
}

/// The peer claims our only HTLC on its commitment, and waits until no penalty is possible. Then
/// it fails that HTLC off the ledger, and revokes the commitment.
fn claim_then_fail_htlc(
    cluster: &InProcessCluster,
    node: &mut Coordinator,
    channel: &mut ScriptedChannel,
) {
    let signed = channel.peer.commitments.last().unwrap().clone();
    let claim = Claim::HtlcSuccess {
        preimage: build_preimage(0),
        cltv_expiry: signed.content.htlcs[0].cltv_expiry,
        remote_signature: signed.signatures.htlc_signatures[0],
    };
    let (state, point) = (
        node.get_state(channel.slot).unwrap(),
        signed.content.per_commitment_point,
    );
    let claim = channel
        .peer
        .build_claim(&state, &signed.transaction, &claim, point, None)
        .unwrap();
    for transaction in [signed.transaction, claim] {
        cluster.ledger.mine_transactions(&[transaction]).unwrap();
    }
    cluster.ledger.mine(144);
    channel
        .receive_updates(node, vec![Update::Fail { htlc_id: 0 }])
        .unwrap();
}

#[test]
fn forward_that_was_claimed_on_the_ledger_cannot_be_failed_back() {
    let (cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    claim_then_fail_htlc(&cluster, &mut node, &mut outgoing);
    let unroute = Operation::UnrouteHtlc {
        htlc_id: 0,
        evidence: Evidence::Certified,
    };
    let error = node
        .submit(incoming.slot, vec![unroute])
        .map(drop)
        .unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FailBack));
}

/// Every voter's ledger has stopped a day and 146 blocks ago.
#[test]
fn claimed_forward_is_not_failed_back_by_voters_that_lag_a_contest_delay() {
    let (cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    for host in cluster.hosts.iter() {
        let (ledger, tip_height) = (cluster.ledger.clone(), cluster.ledger.get_height());
        let mut host = host.lock();
        host.now_s = ledger.get_tip_time_s().unwrap() + 24 * 3600;
        host.ledger = Arc::new(LaggingLedger { ledger, tip_height });
    }
    claim_then_fail_htlc(&cluster, &mut node, &mut outgoing);
    let (htlc_id, evidence) = (0, Evidence::Certified);
    let operations = vec![Operation::UnrouteHtlc { htlc_id, evidence }];
    let result = node.submit(incoming.slot, operations);
    let Err(ScriptError::Refused(refusals)) = result else {
        panic!("a claimed forward was failed back");
    };
    assert_eq!(refusals[0].1, Refusal::NotYet(Missing::Ledger));
}

/// The contest delay is 144 blocks, so the limit is 12 hours.
#[test]
fn fail_back_on_an_idle_ledger_waits_for_the_next_block() {
    let (cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    let updates = vec![Update::Fail { htlc_id: 0 }];
    outgoing.receive_updates(&mut node, updates).unwrap();
    // The simulated ledger dates each block 600 s after its parent.
    for host in cluster.hosts.iter() {
        host.lock().now_s = cluster.ledger.get_tip_time_s().unwrap() + 12 * 3600 + 600;
    }
    let mut unroute_htlc = || {
        let (htlc_id, evidence) = (0, Evidence::Certified);
        let operations = vec![Operation::UnrouteHtlc { htlc_id, evidence }];
        node.submit(incoming.slot, operations).map(drop)
    };
    let result = unroute_htlc();
    let Err(ScriptError::Refused(refusals)) = result else {
        panic!("expected refusals, got {result:?}");
    };
    assert_eq!(refusals[0].1, Refusal::NotYet(Missing::Ledger));
    cluster.ledger.mine(1);
    unroute_htlc().unwrap();
}

/// The outgoing HTLC may have been claimed on the ledger, for all that the voters know.
#[test]
fn forward_is_not_failed_back_while_the_lookup_of_its_channel_fails() {
    let (cluster, mut node, [mut incoming, mut outgoing]) = start_cluster();
    forward_payment(&mut node, &mut incoming, &mut outgoing, 0);
    let updates = vec![Update::Fail { htlc_id: 0 }];
    outgoing.receive_updates(&mut node, updates).unwrap();
    let mut unroute_htlc = |behavior| {
        cluster.ledger.set_behavior(behavior);
        let (htlc_id, evidence) = (0, Evidence::Certified);
        let operations = vec![Operation::UnrouteHtlc { htlc_id, evidence }];
        node.submit(incoming.slot, operations).map(drop)
    };
    let result = unroute_htlc(Behavior::default().with_error("gettxout", -32603, "Internal error"));
    let Err(ScriptError::Refused(refusals)) = result else {
        panic!("expected refusals, got {result:?}");
    };
    assert_eq!(refusals[0].1, Refusal::NotYet(Missing::Ledger));
    unroute_htlc(Behavior::default()).unwrap();
}

#[test]
fn replaced_payment_approval_stays_used_and_voids_no_other() {
    let (cluster, mut node, _) = start_cluster();
    let approve_payment = |hash_byte, fee_limit_msat, lifetime_s| {
        let admin_operation = AdminOperation::Pay(Payment {
            payment_hash: [hash_byte; 32],
            amount_msat: AMOUNT_MSAT,
            fee_limit_msat,
        });
        Box::new(
            cluster
                .keys
                .approve_admin_operation(admin_operation, ClusterKeys::NOW_S + lifetime_s),
        )
    };
    let approvals = [(0, 60_u64), (1, 60), (0, 61)]
        .map(|(fee_limit_msat, lifetime_s)| approve_payment(1, fee_limit_msat, lifetime_s));
    node.reserve_slot(PAYMENT_SLOT).unwrap();
    let mut is_certified = |operation| node.submit(PAYMENT_SLOT, vec![operation]).is_ok();
    assert!(is_certified(Operation::AddPayment(approvals[0].clone())));
    for (index, approval) in approvals.iter().enumerate().skip(1) {
        assert!(is_certified(Operation::ReplacePayment(approval.clone())));
        for used in &approvals[..=index] {
            assert!(!is_certified(Operation::ReplacePayment(used.clone())));
            assert!(!is_certified(Operation::AddPayment(used.clone())));
        }
    }
    assert!(is_certified(Operation::AddPayment(approve_payment(
        2, 0, 30
    ))));
    assert!(is_certified(Operation::RemovePayment {
        payment_hash: [1; 32]
    }));
    for used in approvals {
        assert!(!is_certified(Operation::ReplacePayment(used.clone())));
        assert!(!is_certified(Operation::AddPayment(used)));
    }
}

#[test]
fn payment_that_was_claimed_on_the_ledger_keeps_its_approval_used() {
    let (cluster, mut node, [mut channel, _]) = start_cluster();
    let payment_hash = compute_payment_hash(&build_preimage(0));
    let payment = Payment {
        payment_hash,
        amount_msat: AMOUNT_MSAT,
        fee_limit_msat: 0,
    };
    let approval = Box::new(
        cluster
            .keys
            .approve_admin_operation(AdminOperation::Pay(payment), ClusterKeys::NOW_S + 60),
    );
    let circuit = PaymentCircuit {
        slot: channel.slot,
        offer_id: 0,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: EXPIRY,
    };
    node.reserve_slot(PAYMENT_SLOT).unwrap();
    let operations = vec![
        Operation::AddPayment(approval),
        Operation::RoutePayment {
            payment_hash,
            circuit,
        },
    ];
    node.submit(PAYMENT_SLOT, operations).unwrap();
    channel
        .send_updates(
            &mut node,
            vec![build_add(0, AMOUNT_MSAT, EXPIRY, (0, Backing::Payment))],
        )
        .unwrap();
    claim_then_fail_htlc(&cluster, &mut node, &mut channel);
    let error = node
        .submit(
            PAYMENT_SLOT,
            vec![Operation::UnroutePayment {
                payment_hash,
                circuit,
            }],
        )
        .map(drop)
        .unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FailBack));
}

#[test]
fn payment_that_was_claimed_on_the_ledger_stays_charged_to_the_daily_limit() {
    let (cluster, mut node, [mut first, mut second]) = start_cluster();
    let build_payment = |id| vec![build_add(id, AMOUNT_MSAT, EXPIRY, (0, Backing::DailyLimit))];
    first.send_updates(&mut node, build_payment(0)).unwrap();
    claim_then_fail_htlc(&cluster, &mut node, &mut first);
    let error = second
        .send_updates(&mut node, build_payment(1))
        .unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::DailyLimit));
}
