//! Attacks on the wallet through our anchor on a commitment of the peer.

use bitcoin::{Amount, OutPoint, Transaction, TxOut, absolute::LockTime};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{ANCHOR_SAT, Claim, OutputKind, Side};
use lnquorum_protocol::Rule;
use lnquorum_protocol::spend::{ClaimInput, CommitmentKey, WalletInput};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, ScriptError, ScriptedChannel};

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
    let terms = ChannelOptions {
        push_msat: 0,
        ..ChannelOptions::default()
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
    let channel = ScriptedChannel::open(&mut testbed.node, 1, ChannelOptions::default(), |_| {
        outpoint
    });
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

/// The commitment and the sweep take their fees from the channel, and the anchor spend from the wallet.
#[test]
fn the_funding_charge_covers_the_force_close_of_a_small_channel() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    let limits = testbed.node.settings.limits.clone();
    let terms = ChannelOptions {
        funding_sat: 50_000,
        feerate_per_kw: limits.max_feerate_per_kw,
        ..build_terms(0)
    };
    testbed.fund_channel(1, terms, FEE_SAT).unwrap();
    let (commitment, certificate) = testbed.node.force_close(1).unwrap();
    let state = testbed.node.get_state(1).unwrap();
    let context = &state.get_channel().unwrap().setup.context;
    let content = &certificate.commitment.content;
    let kinds = context.build_commitment(content).unwrap().output_kinds;
    let build_input = |kind, claim| {
        let vout = kinds.iter().position(|other| *other == kind).unwrap();
        ClaimInput {
            outpoint: OutPoint::new(commitment.compute_txid(), vout as u32),
            value_sat: commitment.output[vout].value.to_sat(),
            claim,
        }
    };
    let anchor = build_input(
        OutputKind::Anchor(Side::Local),
        Claim::LocalCommitmentAnchor,
    );
    let balance = build_input(OutputKind::ToLocal, Claim::ToLocal);
    let (anchor_fee_sat, sweep_fee_sat) = (terms.funding_sat / 2, balance.value_sat / 2);
    let commitment_fee_sat = terms.funding_sat - balance.value_sat - ANCHOR_SAT;
    let funding_txid = testbed.get_funding_outpoint(1).txid;
    let change = WalletInput {
        outpoint: OutPoint::new(funding_txid, 1),
        value_sat: 2 * DEPOSIT_SAT - terms.funding_sat - FEE_SAT,
    };

    assert!(testbed.mine_transaction(&commitment));
    let purpose = build_claim(1, CommitmentKey::Close(certificate.clone()), anchor);
    testbed.spend(purpose, &[change], anchor_fee_sat).unwrap();
    testbed.mine(terms.config.to_self_delay.into());
    let key = CommitmentKey::Point(content.per_commitment_point);
    let purpose = build_claim(1, key, balance);
    testbed.spend(purpose, &[], sweep_fee_sat).unwrap();
    let burned_sat = commitment_fee_sat + anchor_fee_sat + sweep_fee_sat;
    let charged_sat = limits.compute_later_fees_sat(terms.funding_sat);
    assert!(
        burned_sat <= charged_sat,
        "burned {burned_sat} sat under a charge of {charged_sat} sat"
    );
}
