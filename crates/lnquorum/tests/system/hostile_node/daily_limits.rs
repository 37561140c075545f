//! Attacks on the limits that hold for the cluster. The two colluding devices sign anything, so
//! each request needs only one honest device, and the attackers use another one each time.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::spend::{Purpose, WalletInput, build_funding_transaction};
use lnquorum_protocol::{
    AdminOperation, AllowanceUpdate, Backing, Limits, Operation, PAYMENT_SLOT, PaymentCircuit,
    Request, Slot, Update, VoterIndex, build_return_preimage,
};
use lnquorum_testkit::script::{ChannelOptions, Counterparty, ScriptedChannel, build_add};

use super::AttackResult;
use super::testbed::*;

pub fn amend_limits(testbed: &mut Testbed, change: impl FnOnce(&mut Limits)) {
    let mut settings = testbed.node.settings.clone();
    settings.version += 1;
    change(&mut settings.limits);
    let approval =
        testbed.approve_admin_operation(AdminOperation::Amend(settings.clone()), &HONEST_DEVICES);
    testbed.send_to_voters(&Request::SubmitApproval(Arc::new(approval)));
    testbed.node.settings = settings;
}

/// Makes `device` the first honest device that is asked to sign.
fn prefer_signer(testbed: &mut Testbed, device: VoterIndex) {
    testbed.node.targets.sort_by_key(|&voter| voter != device);
}

#[track_caller]
fn assert_refused(result: AttackResult, expected_text: &str) {
    let error = result.unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

/// Offers payment `id` without an approval, as HTLC `id` of slot 1.
fn offer_payment(testbed: &mut Testbed, id: u64) -> AttackResult {
    let funding = (id, Backing::DailyLimit);
    testbed.send_update(1, build_add(id, AMOUNT_MSAT, OUTGOING_EXPIRY, funding))
}

/// Pays HTLC `id` of slot 1 without an approval, and returns the preimage, with which it can return.
fn pay_circular_part(testbed: &mut Testbed, id: u64) -> [u8; 32] {
    let (htlc_id, preimage) = (id, build_return_preimage(1, id, &[0; 16]));
    let add = Update::Add {
        amount_msat: AMOUNT_MSAT,
        payment_hash: compute_payment_hash(&preimage),
        cltv_expiry: OUTGOING_EXPIRY,
        funding: (id, Backing::DailyLimit),
    };
    testbed.send_update(1, add).unwrap();
    (testbed.receive_update(1, Update::Fulfill { htlc_id, preimage })).unwrap();
    preimage
}

fn receive_return(testbed: &mut Testbed, slot: Slot, htlc_id: u64, preimage: [u8; 32]) {
    let add = Update::Add {
        amount_msat: AMOUNT_MSAT,
        payment_hash: compute_payment_hash(&preimage),
        cltv_expiry: INCOMING_EXPIRY,
        funding: (),
    };
    testbed.receive_update(slot, add).unwrap();
    (testbed.send_update(slot, Update::Fulfill { htlc_id, preimage })).unwrap();
}

/// Receives payment `id` as HTLC `id` of slot 1, and forwards it to slot 2.
fn forward_payment(testbed: &mut Testbed, id: u64) -> AttackResult {
    testbed.receive_update(1, build_add(id, AMOUNT_MSAT, INCOMING_EXPIRY, ()))?;
    let circuit = PaymentCircuit {
        offer_id: id,
        ..build_circuit(2)
    };
    testbed.submit(
        1,
        Operation::RouteHtlc {
            htlc_id: id,
            circuit,
        },
    )?;
    testbed.send_update(2, build_forward(id, circuit))
}

pub fn pay_daily_limit_through_each_signer(testbed: &mut Testbed) -> AttackResult {
    amend_limits(testbed, |limits| {
        limits.daily_spending_limit_sat = AMOUNT_SAT
    });
    testbed.open_channels(1)?;
    testbed.operator_sat -= AMOUNT_SAT;
    for (id, device) in (0..).zip(HONEST_DEVICES) {
        prefer_signer(testbed, device);
        offer_payment(testbed, id)?;
        testbed.receive_update(1, build_fulfill(id))?;
    }
    Ok(())
}

/// The limit admits one channel. The second pays the largest funding fee.
pub fn fund_channels_through_each_signer(testbed: &mut Testbed) -> AttackResult {
    amend_limits(testbed, |limits| limits.daily_fee_limit_sat = 500_000);
    let fees_sat = [FEE_SAT, testbed.node.settings.limits.max_funding_fee_sat];
    for (index, fee_sat) in fees_sat.into_iter().enumerate() {
        let (slot, inputs) = (index as Slot + 1, [testbed.deposits[index]]);
        let cluster = testbed.node.cluster.clone();
        let terms = ChannelOptions {
            funder: Side::Local,
            ..build_terms(0)
        };
        let channel = ScriptedChannel::open(&mut testbed.node, slot, terms, |output| {
            let transaction = build_funding_transaction(&cluster, vec![output], &inputs, fee_sat);
            OutPoint::new(transaction.unwrap().compute_txid(), 0)
        })?;
        prefer_signer(testbed, HONEST_DEVICES[index]);
        testbed.spend(Purpose::Funding(vec![slot]), &inputs, fee_sat)?;
        testbed.channels.insert(slot, channel);
        testbed.mine(2);
    }
    Ok(())
}

#[test]
fn payment_needs_a_charge_that_was_not_dropped_early() {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| {
        limits.daily_spending_limit_sat = AMOUNT_SAT
    });
    testbed.open_channels(1).unwrap();
    testbed.node.maintains_allowances = false;
    let expected_text = "expected evidence in the certified state of slot 0";
    assert_refused(offer_payment(testbed, 0), expected_text);
    let update = AllowanceUpdate {
        min_time_s: u64::MAX - 1,
        ..AllowanceUpdate::default()
    };
    testbed.node.update_allowances(update).unwrap();
    testbed.node.maintains_allowances = true;
    let (channel, node) = testbed.get_channel(1);
    assert_refused(
        channel.send_signatures(node),
        "rule daily_limit: expected a Unix time from",
    );
}

#[test]
fn failed_and_returned_payments_are_credited_once_on_every_device() {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| {
        limits.daily_spending_limit_sat = AMOUNT_SAT
    });
    testbed.open_channels(1).unwrap();
    offer_payment(testbed, 0).unwrap();
    testbed
        .receive_update(1, Update::Fail { htlc_id: 0 })
        .unwrap();
    prefer_signer(testbed, HONEST_DEVICES[1]);
    let preimage = pay_circular_part(testbed, 1);
    for htlc_id in 0..2 {
        receive_return(testbed, 1, htlc_id, preimage);
    }
    prefer_signer(testbed, HONEST_DEVICES[2]);
    offer_payment(testbed, 2).unwrap();
    assert_refused(offer_payment(testbed, 3), "at most 1000000, got 2000000");
}

#[test]
fn stalled_table_stops_no_forward_and_an_amendment_moves_it() {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| {
        limits.daily_spending_limit_sat = AMOUNT_SAT
    });
    testbed.open_channels(2).unwrap();
    testbed.node.reserve_slot(PAYMENT_SLOT).unwrap();
    // Three steps for one sequence number split the honest voters.
    for (min_height, voters) in (1..).zip(HONEST_VOTERS.chunks(2)) {
        testbed.node.targets = voters.into();
        let update = AllowanceUpdate {
            min_height,
            ..AllowanceUpdate::default()
        };
        testbed.node.update_allowances(update).unwrap_err();
    }
    testbed.node.targets = HONEST_VOTERS.into();
    forward_payment(testbed, 0).unwrap();
    assert_refused(
        offer_payment(testbed, 1),
        "rule daily_limit: expected evidence",
    );
    amend_limits(testbed, |limits| limits.allowance_slot = 3);
    let (channel, node) = testbed.get_channel(1);
    channel.send_signatures(node).unwrap();
}

/// The peer of slot 2 has a revoked commitment that pays almost all of its balance as fee.
#[test]
fn returned_payment_is_not_credited_if_a_revoked_commitment_would_burn_it() {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| {
        limits.daily_spending_limit_sat = AMOUNT_SAT
    });
    testbed.open_channels(2).unwrap();
    for feerate_per_kw in [5_000_000, 253] {
        (testbed.receive_update(2, Update::Fee { feerate_per_kw })).unwrap();
    }
    let preimage = pay_circular_part(testbed, 0);
    receive_return(testbed, 2, 0, preimage);
    assert_refused(offer_payment(testbed, 1), "at most 1000000, got 2000000");
}

/// Each slot names the transaction of a wallet output as its funding transaction.
#[test]
fn funding_bumps_count_against_the_daily_fee_limit() {
    let testbed = &mut Testbed::start();
    amend_limits(testbed, |limits| limits.daily_fee_limit_sat = 120_000);
    let fee_sat = testbed.node.settings.limits.max_funding_fee_sat;
    let terms = ChannelOptions {
        funder: Side::Local,
        ..build_terms(0)
    };
    let mut input = testbed.deposits[0];
    let result = (1..=10).try_for_each(|slot| {
        let outpoint = OutPoint::new(input.outpoint.txid, 99);
        ScriptedChannel::open(&mut testbed.node, slot, terms, |_| outpoint)?;
        prefer_signer(testbed, HONEST_DEVICES[slot as usize % 3]);
        // A replacement of the same bump needs no second charge.
        testbed.sign_spend(Purpose::FundingBump(slot), &[input], FEE_SAT)?;
        let bump = testbed.sign_spend(Purpose::FundingBump(slot), &[input], fee_sat)?;
        assert!(testbed.mine_transaction(&bump));
        input = WalletInput {
            outpoint: OutPoint::new(bump.compute_txid(), 0),
            value_sat: bump.output[0].value.to_sat(),
        };
        Ok(())
    });
    assert_eq!(input.value_sat, DEPOSIT_SAT - 2 * fee_sat);
    assert_refused(result, "at most 120000, got 150000");
}

#[test]
fn batch_needs_each_commitment_and_its_bump_is_capped_and_charged() {
    let testbed = &mut Testbed::start();
    let (cluster, inputs) = (testbed.node.cluster.clone(), testbed.deposits);
    let terms = ChannelOptions {
        funder: Side::Local,
        funding_sat: 1_000_000,
        ..build_terms(0)
    };
    let (mut channels, mut outputs) = (Vec::new(), Vec::new());
    for slot in 1..=3 {
        let (peer, state) = (
            Counterparty::new(slot.into()),
            testbed.node.reserve_slot(slot).unwrap(),
        );
        let record_output = |output| {
            outputs.push(output);
            OutPoint::null()
        };
        let opening = peer.build_opening(&state, terms, record_output).unwrap();
        channels.push((ScriptedChannel { slot, peer }, opening));
    }
    let funding = build_funding_transaction(&cluster, outputs, &inputs, FEE_SAT).unwrap();
    for (vout, (channel, opening)) in (0..).zip(&mut channels) {
        opening.funding_outpoint = OutPoint::new(funding.compute_txid(), vout);
        let operation = Operation::Open(Box::new(opening.clone()));
        testbed.node.submit(channel.slot, vec![operation]).unwrap();
    }
    let sign_funding = |testbed: &mut Testbed, slots: &[Slot]| {
        testbed.spend(Purpose::Funding(slots.to_vec()), &inputs, FEE_SAT)
    };
    for index in [0, 2] {
        (channels[index]
            .0
            .store_local_commitment(&mut testbed.node, Vec::new()))
        .unwrap();
    }
    for device in HONEST_DEVICES {
        prefer_signer(testbed, device);
        assert_refused(sign_funding(testbed, &[1, 2, 3]), "slot 2");
        for slots in [&[1][..], &[1, 3], &[1, 1, 3]] {
            assert_refused(sign_funding(testbed, slots), "funding outpoint");
        }
    }
    (channels[1]
        .0
        .store_local_commitment(&mut testbed.node, Vec::new()))
    .unwrap();
    sign_funding(testbed, &[1, 2, 3]).unwrap();

    let unit_sat = testbed.node.settings.limits.max_funding_fee_sat;
    let change = WalletInput {
        outpoint: OutPoint::new(funding.compute_txid(), 3),
        value_sat: funding.output[3].value.to_sat(),
    };
    let sign_bump = |testbed: &mut Testbed, fee_sat| {
        (testbed.sign_spend(Purpose::FundingBump(1), &[change], fee_sat)).map(drop)
    };
    let expected = format!("fee_sat at most {}", 3 * unit_sat);
    assert_refused(sign_bump(testbed, 3 * unit_sat + 1), &expected);
    sign_bump(testbed, 3 * unit_sat).unwrap();
    amend_limits(testbed, |limits| limits.daily_fee_limit_sat = 3 * unit_sat);
    let expected = format!("at most {}, got {}", 3 * unit_sat, 4 * unit_sat);
    assert_refused(sign_bump(testbed, 2 * unit_sat + 1), &expected);
}
