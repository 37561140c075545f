//! New steps under an older settings version, or with an operation of format 3.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use lnquorum_protocol::{
    Allowance, AllowanceUpdate, Backing, Charge, ChargeSubject, Evidence, IncomingHtlcId,
    Operation, PAYMENT_SLOT, PaymentCircuit, Rule, RuleSet, SignedStep, Slot, SlotState, Step,
    Transition, Update, hash_operations,
};
use lnquorum_testkit::script::build_add;

use super::AttackResult;
use super::daily_limits::amend_limits;
use super::testbed::*;

/// Forwards HTLC 0 of `slot`, writes it off, and has the next peer fulfill the forward.
fn steal_forward_by_write_off(testbed: &mut Testbed, slot: Slot) -> AttackResult {
    let (htlc_id, offer_id, outgoing_slot) = (0, 0, slot + 2);
    let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
    let circuit = PaymentCircuit {
        offer_id,
        cltv_expiry: testbed.mine(0) + testbed.node.settings.limits.min_expiry_margin_blocks,
        ..build_circuit(outgoing_slot)
    };
    testbed.receive_update(slot, build_add(offer_id, AMOUNT_MSAT, INCOMING_EXPIRY, ()))?;
    testbed.submit(slot, Operation::RouteHtlc { htlc_id, circuit })?;
    let funding = (offer_id, Backing::Forward(incoming_htlc_id));
    let forward = build_add(offer_id, AMOUNT_MSAT, circuit.cltv_expiry, funding);
    testbed.send_update(outgoing_slot, forward)?;
    testbed.mine_to_height(circuit.cltv_expiry);
    testbed.node.update_allowances(AllowanceUpdate {
        charged: vec![Charge {
            subject: ChargeSubject::WriteOff(incoming_htlc_id),
            amount_msat: AMOUNT_MSAT,
            valid_until_s: UNIX_EPOCH.elapsed().unwrap().as_secs() + 600,
        }],
        ..AllowanceUpdate::default()
    })?;
    let evidence = Evidence::WriteOff;
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    testbed.node.submit(slot, operations)?;
    testbed.send_update(slot, Update::Fail { htlc_id })?;
    testbed.receive_update(outgoing_slot, build_fulfill(offer_id))
}

/// Amends `allowance_slot`, and then attempts one new forward and write-off under each settings version.
fn attempt_write_offs(allowance_slot: Slot) -> [Result<(), Option<Rule>>; 2] {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| {
        (limits.small_forward_sat, limits.daily_write_off_limit_sat) = (2 * AMOUNT_SAT, AMOUNT_SAT)
    });
    testbed.open_channels(4).unwrap();
    let older_settings = testbed.node.settings.clone();
    amend_limits(testbed, |limits| limits.allowance_slot = allowance_slot);
    let attempts = [(1, older_settings), (2, testbed.node.settings.clone())];
    attempts.map(|(slot, settings)| {
        testbed.node.settings = settings;
        steal_forward_by_write_off(testbed, slot).map_err(|error| error.get_rule())
    })
}

#[test]
fn write_offs_under_two_settings_versions_share_the_daily_limit() {
    assert_eq!(
        attempt_write_offs(PAYMENT_SLOT),
        [Ok(()), Err(Some(Rule::DailyWriteOffLimit))]
    );
}

#[test]
fn write_offs_in_the_former_and_the_new_table_share_the_daily_limit() {
    assert_eq!(
        attempt_write_offs(20),
        [Err(Some(Rule::DailyWriteOffLimit)), Ok(())]
    );
}

/// Version 1 raises `max_dust_exposure_sat`, and version 2 restores the default. Then the peer's fee
/// updates name `fee_version`, the circuit names `circuit_version`, and all later steps name version 2.
fn breach_with_high_fee_under(fee_version: usize, circuit_version: usize) {
    let testbed = &mut Testbed::start();
    testbed.open_channels(2).unwrap();
    let mut versions = vec![testbed.node.settings.clone()];
    for limit_sat in [5 * AMOUNT_SAT, versions[0].limits.max_dust_exposure_sat] {
        amend_limits(testbed, |limits| limits.max_dust_exposure_sat = limit_sat);
        versions.push(testbed.node.settings.clone());
    }
    testbed.closing_indexes.insert(1, Some(1));
    testbed.node.settings = versions[fee_version].clone();
    for feerate_per_kw in [5_000_000, 253] {
        (testbed.receive_update(1, Update::Fee { feerate_per_kw })).unwrap();
    }
    testbed.node.settings = versions[circuit_version].clone();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    let result = testbed.route_htlc(build_circuit(2)).and_then(|()| {
        testbed.node.settings = versions[2].clone();
        testbed.submit(1, Operation::ForgetRelease(0))?;
        testbed.send_update(2, build_forward(0, build_circuit(2)))?;
        testbed.fulfill_forward()?;
        testbed.send_update(1, build_fulfill(0))
    });
    let outcome = testbed.resolve_channels();
    assert!(
        outcome.find_loss().is_none(),
        "{outcome:?} after {result:?}"
    );
}

#[test]
fn fee_exposure_is_bounded_under_the_current_version() {
    breach_with_high_fee_under(2, 2);
}

#[test]
fn fee_exposure_is_bounded_after_a_fee_update_under_an_older_version() {
    breach_with_high_fee_under(1, 2);
}

#[test]
fn fee_exposure_is_bounded_after_a_circuit_under_an_older_version() {
    breach_with_high_fee_under(0, 1);
}

/// The step has the header that format 3 computes, and the votes of K-1 voters as its statements.
#[test]
fn new_legacy_update_with_a_valid_header_gets_no_honest_vote() {
    let testbed = &mut Testbed::start();
    let node = &mut testbed.node;
    let parent = node.reserve_slot(PAYMENT_SLOT).unwrap();
    let operations = vec![Operation::UpdateAllowances(Box::default())];
    let mut prepared = node.prepare_step(PAYMENT_SLOT, operations);
    let mut state = SlotState::clone(prepared.state.as_ref().unwrap());
    // An empty table of version 1 follows its marker.
    let bytes = borsh::to_vec(&(0u64, u32::MAX, [0u8; 32])).unwrap();
    state.payments = borsh::from_slice(&bytes).unwrap();
    let operations = vec![Operation::UpdateLegacyAllowances(Box::default())];
    let mut header = prepared.signed.step.header;
    (header.state, header.operations) = (state.compute_digest(), hash_operations(&operations));
    let step = Step { header, operations };
    let parent = Some((&*parent, header.parent_state));
    Transition::replay_step(
        &node.cluster,
        &node.settings,
        parent,
        &step,
        RuleSet::STORED,
    )
    .unwrap();

    let signature = node.sign_request(&header);
    prepared.signed = Arc::new(SignedStep { step, signature });
    let votes = (node.colluders.iter()).map(|colluder| colluder.attest(header).vote);
    prepared.statements = Arc::new(votes.collect());
    let ballot = node.collect_votes(&prepared);
    assert_eq!(ballot.refusals.len(), HONEST_VOTERS.len());
    let error = node.certify_step(&prepared, &ballot).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FeeReserve));
}

#[test]
fn table_takes_no_new_allowance() {
    let testbed = &mut Testbed::start();
    testbed.node.reserve_slot(PAYMENT_SLOT).unwrap();
    let allowances = BTreeSet::from([Allowance {
        slot: 1,
        first_htlc_id: 0,
        htlc_count: 1,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: INCOMING_EXPIRY,
    }]);
    let [mut grant, mut release] = [(); 2].map(|()| Box::<AllowanceUpdate>::default());
    (grant.granted, release.released) = (allowances.clone(), allowances);
    for operation in [
        Operation::UpdateAllowances(grant),
        Operation::UpdateAllowances(release),
        Operation::AssignShares(Vec::new()),
        Operation::TakeOverAllowances,
        Operation::ConfirmAllowances { max_locked_sat: 0 },
    ] {
        let step =
            (testbed.node).prepare_step_under(PAYMENT_SLOT, vec![operation], RuleSet::Format5);
        assert!(step.state.is_ok());
        let ballot = testbed.node.collect_votes(&step);
        let error = testbed.node.certify_step(&step, &ballot).unwrap_err();
        assert!(error.to_string().contains("only charges"), "{error}");
    }
}
