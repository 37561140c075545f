//! A hostile node has the devices sign our own claims in a form that is neither mined nor replaced.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxOut, absolute::LockTime, transaction::Version,
};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{ANCHOR_SAT, Claim, Side};
use lnquorum_protocol::spend::{
    ChannelClaims, ClaimInput, CommitmentKey, Purpose, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{RemoteSecret, Rule};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, ScriptedChannel, build_add, build_preimage};

use super::anchor_attacks::assert_broken_rule;
use super::mempool::{build_keyless_input, build_keyless_output};
use super::testbed::*;
use crate::command::wait_until;

/// The number of outputs that gives a transaction 99 kvB.
const PADDING_COUNT: usize = 2_300;
const BREACHED_CHANNEL_SAT: u64 = 1_200_000;

/// Starts the watchtower on a ledger that mines 10 sat/vB.
fn start_watchtower(testbed: &mut Testbed) {
    testbed.set_flat_feerate(10);
    testbed.cluster.start(Process::Watchtower).unwrap();
}

/// Broadcasts a transaction of 99 kvB at 1 sat/vB, and returns its output of `value_sat` to
/// `script_pubkey`.
fn broadcast_large_parent(
    testbed: &mut Testbed,
    script_pubkey: ScriptBuf,
    value_sat: u64,
) -> OutPoint {
    let source = build_keyless_output(value_sat + 330 * PADDING_COUNT as u64 + 100_000);
    let mut output = vec![build_keyless_output(330); PADDING_COUNT];
    output.push(TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey,
    });
    let parent = Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![build_keyless_input(testbed.confirm_output(source))],
        output,
    };
    assert!(testbed.broadcast_transaction(&parent));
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

/// Confirms a revoked commitment of slot 1, and returns the penalty on the peer's balance.
fn confirm_breach(testbed: &mut Testbed) -> ChannelClaims {
    testbed.cluster.kill(Process::Watchtower);
    let terms = ChannelOptions {
        funding_sat: BREACHED_CHANNEL_SAT,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    testbed.open_channel(1, terms).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.settle_payment().unwrap();
    let peer = &testbed.channels[&1].peer;
    let breach = &peer.commitments[0];
    assert!(testbed.mine_transaction(&breach.transaction));
    ChannelClaims {
        slot: 1,
        key: CommitmentKey::Secret(RemoteSecret(peer.derive_secret(0))),
        inputs: vec![ClaimInput {
            outpoint: OutPoint::new(breach.commitment.txid, 1),
            value_sat: breach.transaction.output[1].value.to_sat(),
            claim: Claim::RevokedToLocal,
        }],
        extra_change_sat: Vec::new(),
    }
}

fn build_purpose(claims: &ChannelClaims) -> Purpose {
    Purpose::Claims(Box::new(claims.clone()))
}

#[test]
fn the_node_can_neither_pin_a_penalty_nor_pay_half_of_it_as_fee() {
    let testbed = &mut Testbed::start();
    let penalty = confirm_breach(testbed);
    let input = &penalty.inputs[0];
    let breach = &testbed.channels[&1].peer.commitments[0].transaction;
    let (script, mut enlarged) = (breach.output[1].script_pubkey.clone(), penalty.clone());
    enlarged.inputs.push(ClaimInput {
        outpoint: broadcast_large_parent(testbed, script, 1_000),
        value_sat: 1_000,
        claim: Claim::RevokedToLocal,
    });
    assert_broken_rule(
        testbed.sign_spend(build_purpose(&enlarged), &[], 300),
        Rule::ClaimFee,
    );

    // The penalty has about 145 vB, and its cap is twice the devices' estimate.
    assert_broken_rule(
        testbed.sign_spend(build_purpose(&penalty), &[], 350),
        Rule::ClaimFee,
    );
    testbed.set_feerate(4);
    let mut result = None;
    wait_until("the devices have the new estimate", || {
        result = testbed.sign_spend(build_purpose(&penalty), &[], 1_000).ok();
        result.is_some()
    });
    assert_broken_rule(
        testbed.sign_spend(build_purpose(&penalty), &[], 1_300),
        Rule::ClaimFee,
    );
    assert!(testbed.broadcast_transaction(&result.unwrap()));
    confirm_watchtower_claim(testbed, input.outpoint);
    let expected_sat = 2 * DEPOSIT_SAT + RESERVE_SAT + testbed.fee_output_sat + input.value_sat;
    testbed.check_gross_balance(BREACHED_CHANNEL_SAT, expected_sat);
}

/// A funding transaction has descendants of any size: the peer's commitment and its anchor spend.
#[test]
fn the_output_of_an_unconfirmed_claim_funds_no_channel() {
    let testbed = &mut Testbed::start();
    let penalty = build_purpose(&confirm_breach(testbed));
    let parent = testbed.sign_spend(penalty, &[], 200).unwrap();
    assert!(testbed.broadcast_transaction(&parent));
    let cluster = testbed.node.cluster.clone();
    let input = WalletInput {
        outpoint: OutPoint::new(parent.compute_txid(), 0),
        value_sat: parent.output[0].value.to_sat(),
    };
    let inputs = [input, testbed.deposits[0]];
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
    assert!(!testbed.broadcast_transaction(&funding));
    testbed.mine(1);
    assert!(testbed.broadcast_transaction(&funding));
}

/// The node confirms our commitment with the incoming HTLC of a paid forward and 14 small ones, and
/// asks for one transaction of 51 sat/vB that claims all 15. Blocks take 60 sat/vB.
#[test]
fn node_cannot_pin_a_forward_with_sixteen_inputs() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    testbed.start_forward().unwrap();
    testbed.fulfill_forward().unwrap();
    let additions = (1..15).map(|id| build_add(id, 354_000, INCOMING_EXPIRY, ()));
    let (channel, node) = testbed.get_channel(1);
    channel.receive_updates(node, additions.collect()).unwrap();
    let (transaction, certificate) = node.force_close(1).unwrap();
    assert!(testbed.mine_transaction(&transaction));
    let (state, local) = (testbed.node.get_state(1).unwrap(), &certificate.commitment);
    let context = &state.get_channel().unwrap().setup.context;
    let commitment = context.build_commitment(&local.content).unwrap();
    let inputs = (commitment.htlcs.iter())
        .zip(&local.signatures.htlc_signatures)
        .map(|(output, signature)| ClaimInput {
            outpoint: OutPoint::new(commitment.txid, output.output_index),
            value_sat: output.htlc.amount_msat / 1000,
            claim: Claim::HtlcSuccess {
                preimage: build_preimage(output.htlc.id),
                cltv_expiry: INCOMING_EXPIRY,
                remote_signature: signature.0,
            },
        });
    let purpose = build_purpose(&ChannelClaims {
        slot: 1,
        key: CommitmentKey::Commitment {
            transaction: Consensus(transaction),
            local_point: Some(local.content.per_commitment_point),
        },
        inputs: inputs.collect(),
        extra_change_sat: Vec::new(),
    });
    let result = testbed.sign_spend(purpose, &[testbed.deposits[0]], 141_000);
    if let Ok(pin) = &result {
        assert!(testbed.broadcast_transaction(pin));
    }
    testbed.run_watchtower_until_expiry(60);
    testbed.assert_only_fees_are_lost(30_000);
    assert_broken_rule(result, Rule::ClaimFee);
}

/// The funding outpoint is an output of the attackers, so they can give its spend any size.
#[test]
fn the_watchtower_pays_no_anchor_fee_for_a_channel_without_its_funding_output() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    let terms = ChannelOptions::default();
    let mut channel = ScriptedChannel::open(&mut testbed.node, 1, terms, |output| {
        let outputs = [build_keyless_output(output.value.to_sat())];
        (testbed.runtime.block_on(testbed.ledger.fund(&outputs))).unwrap()[0]
    })
    .unwrap();
    testbed.open_channel(2, terms).unwrap();
    let mut forged = channel.peer.commitments.remove(0).transaction;
    forged.input[0].witness = build_keyless_input(OutPoint::null()).witness;
    forged
        .output
        .retain(|output| output.value.to_sat() == ANCHOR_SAT);
    let padding = build_keyless_output(4_300);
    forged.output.extend(vec![padding; PADDING_COUNT]);
    assert!(testbed.broadcast_transaction(&forged));
    for slot in [1, 2] {
        testbed.node.force_close(slot).unwrap();
    }
    start_watchtower(testbed);
    testbed.check_gross_balance(terms.funding_sat, testbed.operator_sat);
    let spend = testbed.get_spend(testbed.get_funding_outpoint(1)).unwrap();
    assert_eq!(spend.height, None, "the wallet paid for {}", spend.txid);
}
