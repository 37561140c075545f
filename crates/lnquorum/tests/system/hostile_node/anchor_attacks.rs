//! Attacks on the wallet through our anchor on a commitment of the peer.

use bitcoin::{Amount, OutPoint, Transaction, TxOut, absolute::LockTime};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{ANCHOR_SAT, Claim, OutputKind, Side};
use lnquorum_protocol::Rule;
use lnquorum_protocol::spend::{ClaimInput, CommitmentKey};
use lnquorum_sim::script::{ChannelTerms, ScriptError, ScriptedChannel};

use super::testbed::*;
use super::wallet_attacks::build_claim;

/// Returns the peer's newest commitment on slot 1, and our anchor on it.
fn get_remote_commitment(testbed: &Testbed) -> (Transaction, OutPoint) {
    let signed = testbed.channels[&1].peer.commitments.last().unwrap();
    let mut kinds = signed.commitment.output_kinds.iter();
    let vout = kinds.position(|kind| *kind == OutputKind::Anchor(Side::Local));
    let anchor = OutPoint::new(signed.commitment.txid, vout.unwrap() as u32);
    (signed.transaction.clone(), anchor)
}

fn sign_anchor_spend(
    testbed: &mut Testbed,
    commitment: &Transaction,
    outpoint: OutPoint,
    fee_sat: u64,
) -> Result<Transaction, ScriptError> {
    let input = ClaimInput {
        outpoint,
        value_sat: ANCHOR_SAT,
        claim: Claim::RemoteCommitmentAnchor,
    };
    let key = CommitmentKey::RemoteCommitment(Consensus(commitment.clone()));
    testbed.sign_spend(build_claim(1, key, input), &[testbed.deposits[0]], fee_sat)
}

#[track_caller]
fn assert_broken_rule(result: Result<Transaction, ScriptError>, rule: Rule) {
    let error = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(rule), "{error}");
}

#[test]
fn the_wallet_pays_only_for_an_anchor_on_a_commitment_of_the_peer() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(1).unwrap();
    let (commitment, anchor) = get_remote_commitment(testbed);
    let output = TxOut {
        value: Amount::from_sat(ANCHOR_SAT),
        script_pubkey: commitment.output[anchor.vout as usize]
            .script_pubkey
            .clone(),
    };
    let forged = (testbed.runtime.block_on(testbed.ledger.fund(&[output]))).unwrap()[0];
    assert_broken_rule(
        sign_anchor_spend(testbed, &commitment, forged, FEE_SAT),
        Rule::ClaimDestination,
    );

    let mut unrelated = commitment.clone();
    unrelated.input[0].previous_output = forged;
    let mutual_close = Transaction {
        lock_time: LockTime::ZERO,
        ..commitment.clone()
    };
    let (local, _) = testbed.node.force_close(1).unwrap();
    for parent in [unrelated, mutual_close, local] {
        let outpoint = OutPoint::new(parent.compute_txid(), anchor.vout);
        assert_broken_rule(
            sign_anchor_spend(testbed, &parent, outpoint, FEE_SAT),
            Rule::ClaimDestination,
        );
    }

    // 500 sat/vB on about 410 vB, however large the witness is.
    let mut padded = commitment.clone();
    padded.input[0].witness.push(vec![0; 100_000]);
    assert_broken_rule(
        sign_anchor_spend(testbed, &padded, anchor, 220_000),
        Rule::ClaimFee,
    );
    let spend = sign_anchor_spend(testbed, &commitment, anchor, 190_000).unwrap();
    assert!(testbed.mine_transaction(&commitment) && testbed.mine_transaction(&spend));
}

#[test]
fn the_node_pays_no_anchor_fee_for_an_htlc_that_returns_to_the_peer() {
    let testbed = &mut Testbed::start();
    let terms = ChannelTerms {
        push_msat: 0,
        ..ChannelTerms::default()
    };
    testbed.open_channel(1, terms).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    let (commitment, anchor) = get_remote_commitment(testbed);
    assert_broken_rule(
        sign_anchor_spend(testbed, &commitment, anchor, FEE_SAT),
        Rule::ClaimFee,
    );
    testbed.settle_payment().unwrap();
    sign_anchor_spend(testbed, &commitment, anchor, FEE_SAT).unwrap();
}

/// The funding outpoint is an output of the attackers, so they can sign any parent of the anchor.
#[test]
fn the_node_pays_no_anchor_fee_for_a_channel_without_a_funding_output() {
    let testbed = &mut Testbed::start();
    let output = TxOut {
        value: Amount::from_sat(100_000),
        script_pubkey: build_foreign_script(),
    };
    let funded = (testbed.runtime).block_on(testbed.ledger.fund(std::slice::from_ref(&output)));
    let outpoint = funded.unwrap()[0];
    let channel =
        ScriptedChannel::open(&mut testbed.node, 1, ChannelTerms::default(), |_| outpoint);
    testbed.channels.insert(1, channel.unwrap());
    testbed.mine(3);
    let (mut parent, anchor) = get_remote_commitment(testbed);
    parent.output.extend(vec![output; 200]);
    let anchor = OutPoint::new(parent.compute_txid(), anchor.vout);
    assert_broken_rule(
        sign_anchor_spend(testbed, &parent, anchor, 2_400_000),
        Rule::FundingConfirmed,
    );
}
