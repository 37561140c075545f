//! A hostile node has the devices sign our own claims in a form that is neither mined nor replaced.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute::LockTime,
    opcodes::OP_TRUE, transaction::Version,
};
use lnquorum_channel::{ANCHOR_SAT, Claim, Side};
use lnquorum_protocol::spend::{
    ChannelClaims, ClaimInput, CommitmentKey, Purpose, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{RemoteSecret, Rule};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::script::{ChannelOptions, ScriptError, ScriptedChannel, build_preimage};

use super::testbed::*;
use super::wallet_attacks::build_claim;
use crate::onchain::ledger_account::find_output;

/// The number of outputs that gives a transaction 99 kvB.
const PADDING_COUNT: usize = 2_300;

fn is_accepted(testbed: &Testbed, transaction: &Transaction) -> bool {
    let result = testbed.ledger.get_rpc().send_transaction(transaction);
    testbed.runtime.block_on(result).is_ok()
}

/// Starts the watchtower on a ledger that mines 10 sat/vB.
fn start_watchtower(testbed: &mut Testbed) {
    let behavior = Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::default()
    };
    (testbed.runtime)
        .block_on(testbed.ledger.set_behavior(&behavior))
        .unwrap();
    testbed.cluster.start(Process::Watchtower).unwrap();
}

/// Broadcasts a transaction of 99 kvB at 1 sat/vB, and returns its output of `value_sat` to
/// `script_pubkey`.
fn broadcast_large_parent(
    testbed: &mut Testbed,
    script_pubkey: ScriptBuf,
    value_sat: u64,
) -> OutPoint {
    let script = ScriptBuf::from(vec![OP_TRUE.to_u8()]);
    let build_output = |value_sat| TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: script.to_p2wsh(),
    };
    let source = build_output(value_sat + 330 * PADDING_COUNT as u64 + 100_000);
    let source = (testbed.runtime.block_on(testbed.ledger.fund(&[source]))).unwrap()[0];
    testbed.mine(1);
    let mut output = vec![build_output(330); PADDING_COUNT];
    output.push(TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey,
    });
    let parent = Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn {
            previous_output: source,
            witness: Witness::from_slice(&[script.as_bytes()]),
            ..TxIn::default()
        }],
        output,
    };
    assert!(is_accepted(testbed, &parent));
    OutPoint::new(parent.compute_txid(), PADDING_COUNT as u32)
}

/// Requires that the next block has the watchtower's spend of `outpoint`.
fn confirm_watchtower_claim(testbed: &mut Testbed, outpoint: OutPoint) {
    start_watchtower(testbed);
    testbed.wait_for_watchtower(|testbed| {
        (testbed.get_spend(outpoint)).is_some_and(|spend| {
            (10..50).contains(&(spend.fee.to_sat() / spend.transaction.vsize() as u64))
        })
    });
    testbed.mine(1);
    assert!(testbed.get_spend(outpoint).unwrap().height.is_some());
}

#[test]
fn the_node_can_neither_pin_a_penalty_nor_pay_half_of_it_as_fee() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    let terms = ChannelOptions {
        funding_sat: 1_200_000,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    testbed.open_channel(1, terms).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.settle_payment().unwrap();
    let peer = &testbed.channels[&1].peer;
    let (breach, secret) = (peer.commitments[0].clone(), peer.derive_secret(0));
    assert!(testbed.mine_transaction(&breach.transaction));
    let balance = &breach.transaction.output[1];
    let (outpoint, value_sat) = (
        OutPoint::new(breach.commitment.txid, 1),
        balance.value.to_sat(),
    );

    let forged = broadcast_large_parent(testbed, balance.script_pubkey.clone(), 1_000);
    let inputs = [(outpoint, value_sat), (forged, 1_000)].map(|(outpoint, value_sat)| ClaimInput {
        outpoint,
        value_sat,
        claim: Claim::RevokedToLocal,
    });
    let build_penalty = |inputs| {
        let key = CommitmentKey::Secret(RemoteSecret(secret));
        Purpose::Claims(Box::new(ChannelClaims {
            slot: 1,
            key,
            inputs,
        }))
    };
    let large = build_penalty(vec![inputs[1].clone(); 17]);
    let error = testbed.sign_spend(large, &[], FEE_SAT).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::ClaimFee));
    let claims = build_penalty(inputs.into());
    // The node's cap is 500 sat/vB on about 230 vB. A watchtower's is half of the value.
    let result = testbed.sign_spend(claims.clone(), &[], 130_000);
    assert_eq!(result.unwrap_err().get_rule(), Some(Rule::ClaimFee));
    let pin = testbed.sign_spend(claims, &[], 100_000).unwrap();
    let is_pinned = is_accepted(testbed, &pin);
    confirm_watchtower_claim(testbed, outpoint);
    assert!(!is_pinned);
    testbed.check_gross_balance(terms.funding_sat, 2 * DEPOSIT_SAT + RESERVE_SAT + value_sat);
}

/// Confirms our commitment of slot 1 with a forward that is paid. Returns the forward's claim and output.
fn close_with_paid_forward(testbed: &mut Testbed) -> (Purpose, OutPoint) {
    testbed.cluster.kill(Process::Watchtower);
    testbed.start_forward().unwrap();
    testbed.fulfill_forward().unwrap();
    let state = testbed.node.get_state(1).unwrap();
    let local = state.get_newest_local_commitment().unwrap();
    let certificate = testbed.node.certify_close(local.clone()).unwrap();
    let commitment = testbed.node.sign_close(&certificate).unwrap();
    assert!(testbed.mine_transaction(&commitment));
    let report = testbed.get_spend(testbed.get_funding_outpoint(1)).unwrap();
    let outpoint = find_output(&report, AMOUNT_SAT);
    let input = ClaimInput {
        outpoint,
        value_sat: AMOUNT_SAT,
        claim: Claim::HtlcSuccess {
            preimage: build_preimage(0),
            cltv_expiry: INCOMING_EXPIRY,
            remote_signature: local.signatures.htlc_signatures[0].0,
        },
    };
    let claim = build_claim(1, CommitmentKey::Close(certificate), input);
    (claim, outpoint)
}

#[test]
fn an_htlc_transaction_cannot_be_pinned_by_an_ancestor() {
    let testbed = &mut Testbed::start();
    let (claim, htlc) = close_with_paid_forward(testbed);
    let (wallet_script, value_sat) = (testbed.node.cluster.wallet_script().clone(), 200_000);
    let outpoint = broadcast_large_parent(testbed, wallet_script, value_sat);
    let input = WalletInput {
        outpoint,
        value_sat,
    };
    let Purpose::Claims(claims) = &claim else {
        unreachable!()
    };
    let state = testbed.node.get_state(1).unwrap();
    let terms = claims.compute_terms(&state, &testbed.node.settings.limits);
    let pin = (testbed.sign_spend(claim, &[input], terms.unwrap().max_fee_sat)).unwrap();
    let is_pinned = is_accepted(testbed, &pin);
    confirm_watchtower_claim(testbed, htlc);
    assert!(!is_pinned);
    testbed.close_as_operator(2);
    // The large parent stays unconfirmed.
    testbed.check_gross_balance(ChannelOptions::default().funding_sat, testbed.operator_sat);
}

/// A funding transaction has descendants of any size: the peer's commitment and its anchor spend.
#[test]
fn the_change_of_an_unconfirmed_htlc_transaction_funds_no_channel() {
    let testbed = &mut Testbed::start();
    let (claim, _) = close_with_paid_forward(testbed);
    let parent = (testbed.sign_spend(claim, &[testbed.deposits[0]], FEE_SAT)).unwrap();
    assert!(is_accepted(testbed, &parent));
    let cluster = testbed.node.cluster.clone();
    let vout =
        (parent.output.iter()).position(|output| output.script_pubkey == *cluster.wallet_script());
    let inputs = [WalletInput {
        outpoint: OutPoint::new(parent.compute_txid(), vout.unwrap() as u32),
        value_sat: DEPOSIT_SAT - FEE_SAT,
    }];
    let terms = ChannelOptions {
        funder: Side::Local,
        ..build_terms(0)
    };
    ScriptedChannel::open(&mut testbed.node, 3, terms, |output| {
        let transaction = build_funding_transaction(&cluster, vec![output], &inputs, FEE_SAT);
        OutPoint::new(transaction.unwrap().compute_txid(), 0)
    })
    .unwrap();
    let funding = (testbed.sign_spend(Purpose::Funding(vec![3]), &inputs, FEE_SAT)).unwrap();
    assert!(!is_accepted(testbed, &funding));
    testbed.mine(1);
    assert!(is_accepted(testbed, &funding));
}

#[test]
fn the_node_cannot_enlarge_an_htlc_transaction_with_inputs() {
    let testbed = &mut Testbed::start();
    let (claim, htlc) = close_with_paid_forward(testbed);
    let mut sign_claim = |wallet_input_count| -> Result<Transaction, ScriptError> {
        let inputs = Vec::from_iter((0..wallet_input_count).map(|index| WalletInput {
            outpoint: OutPoint::new(htlc.txid, 100 + index),
            value_sat: 10_000,
        }));
        testbed.sign_spend(claim.clone(), &inputs, FEE_SAT)
    };
    sign_claim(15).unwrap();
    assert_eq!(sign_claim(16).unwrap_err().get_rule(), Some(Rule::ClaimFee));
}

/// The funding outpoint is an output of the attackers, so they can give its spend any size.
#[test]
fn the_watchtower_pays_no_anchor_fee_for_a_channel_without_its_funding_output() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    let script = ScriptBuf::from(vec![OP_TRUE.to_u8()]);
    let terms = ChannelOptions::default();
    let mut channel = ScriptedChannel::open(&mut testbed.node, 1, terms, |output| {
        let output = TxOut {
            script_pubkey: script.to_p2wsh(),
            ..output
        };
        (testbed.runtime.block_on(testbed.ledger.fund(&[output]))).unwrap()[0]
    })
    .unwrap();
    testbed.open_channel(2, terms).unwrap();
    let mut forged = channel.peer.commitments.remove(0).transaction;
    forged.input[0].witness = Witness::from_slice(&[script.as_bytes()]);
    forged
        .output
        .retain(|output| output.value.to_sat() == ANCHOR_SAT);
    let padding = TxOut {
        value: Amount::from_sat(4_300),
        script_pubkey: script.to_p2wsh(),
    };
    forged.output.extend(vec![padding; PADDING_COUNT]);
    assert!(is_accepted(testbed, &forged));
    for slot in [1, 2] {
        testbed.node.force_close(slot).unwrap();
    }
    start_watchtower(testbed);
    testbed.check_gross_balance(terms.funding_sat, testbed.operator_sat);
    let spend = testbed.get_spend(testbed.get_funding_outpoint(1)).unwrap();
    assert_eq!(spend.height, None, "the wallet paid for {}", spend.txid);
}
