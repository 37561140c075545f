//! One forward against high feerates, false estimates, filled commitments and pins.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Transaction, TxIn};
use lnquorum_channel::Claim;
use lnquorum_testkit::cluster::Process;

use lnquorum_protocol::Operation;

use super::*;
use crate::command::wait_until;
use crate::hostile_node::mempool::{build_keyless_input, build_keyless_output};

/// At 90 sat/vB, the close and the HTLC transaction cost the whole share.
#[test]
fn forward_is_claimed_on_a_commitment_that_the_peer_has_filled() {
    check_variants(
        [60, 90].into_iter().zip(POLICIES),
        |(sat_per_vb, policy)| {
            let testbed = &mut start_paid_forward();
            fill_commitment(testbed, 1);
            set_policy(testbed, policy);
            testbed.set_feerate(sat_per_vb);
            assert_incoming_htlc_is_claimed(testbed);
        },
    );
}

#[test]
fn forward_is_claimed_before_the_outgoing_peer_revokes() {
    let testbed = &mut start_pending_forward();
    let (channel, node) = testbed.get_channel(2);
    channel
        .store_local_commitment(node, vec![build_fulfill(0)])
        .unwrap();
    channel.revoke_local(node).unwrap();
    fill_commitment(testbed, 1);
    testbed.set_feerate(60);
    assert_incoming_htlc_is_claimed(testbed);
}

#[test]
fn forward_is_claimed_once_the_outgoing_peer_claims_it_on_the_ledger() {
    let testbed = &mut start_pending_forward();
    testbed.close_and_claim(2);
    fill_commitment(testbed, 1);
    testbed.set_feerate(60);
    assert_incoming_htlc_is_claimed(testbed);
}

/// Expires the unpaid forward on two filled commitments.
fn expire_forward_on_filled_commitments(testbed: &mut Testbed, sat_per_vb: u64) {
    fill_commitment(testbed, 1);
    fill_commitment(testbed, 2);
    testbed.set_feerate(sat_per_vb);
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
}

/// The close costs 32% of the forward, and each of a budget's two outputs has 25%.
#[test]
fn forward_is_timed_out_with_a_budget_of_two_outputs() {
    let terms = ChannelOptions::default().with_zero_fee();
    let testbed = &mut start_forward(terms, &[AMOUNT_SAT / 4 + BUDGET_CHANGE_SAT; 4]);
    expire_forward_on_filled_commitments(testbed, 60);
    assert_htlc_is_claimed(testbed, 2, OUTGOING_CLOSE_HEIGHTS.end);
    let (anchor_spend, claim) = (
        find_anchor_spend(testbed, 2),
        find_claim(testbed, 2, AMOUNT_SAT),
    );
    let txid = anchor_spend.unwrap().txid;
    assert_eq!(
        list_fee_inputs(&claim.unwrap()),
        [0, 1].map(|vout| OutPoint { txid, vout })
    );
    assert_eq!(get_balance_sat(testbed, Account::FeeChange), 0);
    assert!(get_balance_sat(testbed, Account::FeeReserve) > RESERVE_SAT);
}

/// Each close costs 45% of the forward.
#[test]
fn budgets_pay_for_both_closes_of_a_forward_on_filled_commitments() {
    let testbed = &mut start_pending_forward();
    expire_forward_on_filled_commitments(testbed, 85);
    mine_between_passes(testbed, 1);
    let closing = find_close(testbed, 2).unwrap();
    assert!(closing.height.is_some());
    let state = testbed.node.get_state(2).unwrap();
    let point = (state.get_newest_local_commitment().unwrap().content).per_commitment_point;
    let claim = Claim::RemoteHtlcPreimage {
        preimage: build_preimage(0),
    };
    let peer = &testbed.channels[&2].peer;
    let spend = peer.build_claim(&state, &closing.transaction, &claim, point, None);
    assert!(testbed.mine_transaction(&spend.unwrap()));
    assert_incoming_htlc_is_claimed(testbed);
}

/// Blocks need about 320,000 sat of the close. At the second estimate, no HTLC of this amount would be
/// worth claiming without a budget.
#[test]
fn close_below_an_overstated_estimate_pays_its_cap_at_once() {
    check_variants([200, 2_000], |estimate_sat_per_vb| {
        let terms = build_terms_without_balance();
        let testbed = &mut start_with_outputs(&[BUDGET_SAT; 2]);
        testbed.open_channel(1, terms).unwrap();
        open_channels(testbed, [2]);
        testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
        testbed.forward_htlc(build_circuit(2)).unwrap();
        testbed.fulfill_forward().unwrap();
        fill_commitment(testbed, 1);
        set_feerates(testbed, 60, estimate_sat_per_vb);
        testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
        assert_htlc_is_claimed(testbed, 1, INCOMING_CLOSE_HEIGHT + 2);
    });
}

/// Blocks take 400 sat/vB. With keyed anchors, the commitment alone pays the estimate.
#[test]
fn claims_rise_from_an_understated_estimate_to_their_cap_in_four_blocks() {
    let formats = [
        ChannelOptions::default(),
        ChannelOptions::default().with_zero_fee(),
    ];
    check_variants(
        formats
            .into_iter()
            .flat_map(|terms| POLICIES.map(|policy| (terms, policy))),
        |(terms, policy)| {
            let testbed = &mut start_forward(terms, &[BUDGET_SAT; 2]);
            testbed.fulfill_forward().unwrap();
            set_policy(testbed, policy);
            set_feerates(testbed, 400, 1);
            assert_incoming_htlc_is_claimed(testbed);
            let reports = [find_close(testbed, 1), find_claim(testbed, 1, AMOUNT_SAT)];
            let heights = reports.map(|report| report.unwrap().height.unwrap());
            assert_eq!(heights, [INCOMING_EXPIRY - 8, INCOMING_EXPIRY - 4]);
        },
    );
}

/// The commitment and its anchor spend have less than 400 vB, and the HTLC transaction less than 300.
/// Returns the fees of the anchor spend and the HTLC transaction of `slot`.
fn sum_fees_sat(testbed: &Testbed, slot: Slot) -> u64 {
    let reports = [
        find_anchor_spend(testbed, slot),
        find_claim(testbed, slot, AMOUNT_SAT),
    ];
    reports
        .map(|report| report.unwrap().fee.to_sat())
        .iter()
        .sum()
}

#[test]
fn claims_pay_an_accurate_estimate() {
    let testbed = &mut start_paid_forward();
    set_feerates(testbed, 10, 10);
    assert_incoming_htlc_is_claimed(testbed);
    let fee_sat = sum_fees_sat(testbed, 1);
    assert!(fee_sat <= 10 * 700, "fee_sat {fee_sat}");
}

/// The forward's expiry gap has 18 more blocks than the minimum, and the estimate is 10 sat/vB.
#[test]
fn late_timeout_pays_its_cap_only_near_the_incoming_expiry() {
    let variants = [
        (OUTGOING_EXPIRY + 15, 10, 10 * 800),
        (INCOMING_EXPIRY - 18, 200, BUDGET_SAT),
    ];
    check_variants(variants, |(height, mining_sat_per_vb, max_fee_sat)| {
        let testbed = &mut start_pending_forward();
        testbed.cluster.kill(Process::Watchtower);
        set_feerates(testbed, mining_sat_per_vb, 10);
        testbed.mine_to_height(height);
        testbed.cluster.start(Process::Watchtower).unwrap();
        assert_htlc_is_claimed(testbed, 2, height + 2);
        let fee_sat = sum_fees_sat(testbed, 2);
        assert!(fee_sat <= max_fee_sat, "fee_sat {fee_sat}");
    });
}

/// As for our own commitment, with the same slack.
#[test]
fn late_sweep_of_an_outgoing_htlc_pays_its_cap_only_near_the_incoming_expiry() {
    let variants = [
        (OUTGOING_EXPIRY + 15, 10, 10 * 200),
        (INCOMING_EXPIRY - 18, 400, AMOUNT_SAT / 2),
    ];
    check_variants(variants, |(height, mining_sat_per_vb, max_fee_sat)| {
        let testbed = &mut start_pending_forward();
        testbed.cluster.kill(Process::Watchtower);
        set_feerates(testbed, mining_sat_per_vb, 10);
        testbed.mine_to_height(height - 1);
        let commitment = testbed.channels[&2].peer.commitments.last().unwrap();
        assert!(testbed.mine_transaction(&commitment.transaction));
        testbed.cluster.start(Process::Watchtower).unwrap();
        assert_htlc_is_claimed(testbed, 2, height + 1);
        let fee_sat = find_claim(testbed, 2, AMOUNT_SAT).unwrap().fee.to_sat();
        assert!(fee_sat <= max_fee_sat, "fee_sat {fee_sat}");
    });
}

/// The sweep pays its own fee, and has no missed block to learn the feerate from.
#[test]
fn sweep_of_the_peers_commitment_pays_its_cap_at_any_estimate() {
    check_variants([1, 10_000], |estimate_sat_per_vb| {
        let testbed = &mut start_paid_forward();
        testbed.cluster.kill(Process::Watchtower);
        set_feerates(testbed, 400, estimate_sat_per_vb);
        testbed.mine_to_height(INCOMING_EXPIRY - 2);
        let commitment = testbed.channels[&1].peer.commitments.last().unwrap();
        assert!(testbed.mine_transaction(&commitment.transaction));
        testbed.cluster.start(Process::Watchtower).unwrap();
        assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
    });
}

/// The expiry gap exceeds the least by 16 blocks, so a close may confirm after the timeout's usual deadline.
/// A small forward with the same payment hash and no such excess must not end the guarantee.
#[test]
fn forward_is_timed_out_on_a_late_commitment_of_the_peer_at_any_estimate() {
    const FORWARD_SAT: u64 = 30_000;
    check_variants(
        [(1, false), (400, false), (400, true)],
        |(estimate_sat_per_vb, has_decoy)| {
            let testbed = &mut start_with_outputs(&[BUDGET_SAT; 2]);
            open_channels(testbed, [1, 2]);
            testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
            let mut circuit = build_circuit(2);
            circuit.amount_msat = FORWARD_SAT * 1000;
            testbed.forward_htlc(circuit).unwrap();
            if has_decoy {
                (circuit.offer_id, circuit.amount_msat) = (1, 5_000_000);
                let addition = build_add(0, circuit.amount_msat, OUTGOING_EXPIRY + 34, ());
                testbed.receive_update(1, addition).unwrap();
                (testbed.submit(
                    1,
                    Operation::RouteHtlc {
                        htlc_id: 1,
                        circuit,
                    },
                ))
                .unwrap();
                testbed.send_update(2, build_forward(0, circuit)).unwrap();
            }
            testbed.cluster.kill(Process::Watchtower);
            set_feerates(testbed, 2, estimate_sat_per_vb);
            testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.end + 2);
            let commitment = testbed.channels[&2].peer.commitments.last().unwrap();
            assert!(testbed.mine_transaction(&commitment.transaction));
            testbed.cluster.start(Process::Watchtower).unwrap();
            let is_claimed = (0..13).any(|_| {
                mine_between_passes(testbed, 1);
                is_claimed(testbed, 2, FORWARD_SAT)
            });
            assert!(is_claimed, "no timeout at {estimate_sat_per_vb} sat/vB");
        },
    );
}

/// Broadcasts `commitment` with a child of almost 1,000 vB, at just below `sat_per_vb`.
fn pin_commitment(testbed: &mut Testbed, commitment: &Transaction, sat_per_vb: u64) {
    const PADDING_COUNT: u64 = 20;
    let fee_sat = (sat_per_vb - 1) * (commitment.vsize() as u64 + 960);
    let fee_outpoint = testbed.confirm_output(build_keyless_output(fee_sat + 330 * PADDING_COUNT));
    let anchor = TxIn {
        previous_output: OutPoint::new(commitment.compute_txid(), 0),
        ..TxIn::default()
    };
    let child = Transaction {
        version: Version(3),
        lock_time: LockTime::ZERO,
        input: vec![anchor, build_keyless_input(fee_outpoint)],
        output: vec![build_keyless_output(330); PADDING_COUNT as usize],
    };
    let package = [commitment, &child];
    (testbed
        .runtime
        .block_on(testbed.ledger.get_rpc().submit_package(&package)))
    .unwrap();
}

/// The replacement takes from the part of the HTLC transaction, which keeps the guaranteed 43 sat/vB.
#[test]
fn two_watchtowers_replace_a_pin_on_either_commitment() {
    check_variants(
        POLICIES
            .into_iter()
            .flat_map(|policy| [(policy, false), (policy, true)]),
        |(policy, is_local)| {
            let testbed = &mut start_paid_forward();
            fill_commitment(testbed, 1);
            testbed.cluster.kill(Process::Watchtower);
            let commitment = match is_local {
                true => testbed.node.force_close(1).unwrap().0,
                false => (testbed.channels[&1]
                    .peer
                    .commitments
                    .last()
                    .unwrap()
                    .transaction)
                    .clone(),
            };
            set_policy(testbed, policy);
            set_feerates(testbed, 79, 1);
            pin_commitment(testbed, &commitment, 79);
            for process in [Process::Watchtower, Process::SecondWatchtower] {
                testbed.cluster.start(process).unwrap();
            }
            testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
            mine_between_passes(testbed, 1);
            assert!(
                find_close(testbed, 1).unwrap().height.is_some(),
                "the pin has held"
            );
            set_feerates(testbed, 43, 43);
            assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
        },
    );
}

#[test]
fn second_watchtower_claims_with_the_change_of_the_first_ones_anchor_spend() {
    let testbed = &mut start_pending_forward();
    testbed.set_feerate(450);
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
    testbed.wait_for_watchtower_pass();
    testbed.cluster.kill(Process::Watchtower);
    testbed.cluster.start(Process::SecondWatchtower).unwrap();
    testbed.mine(1);
    wait_until("the HTLC transaction", || {
        find_claim(testbed, 2, AMOUNT_SAT).is_some()
    });
    testbed.mine(1);
    assert!(is_claimed(testbed, 2, AMOUNT_SAT));
}

/// The anchor spend pays 420,000 sat, far more than `max_bump_feerate_per_kw` allows an HTLC transaction.
#[test]
fn htlc_is_claimed_if_the_commitment_confirms_without_its_anchor_spend() {
    check_variants(POLICIES, |policy| {
        let testbed = &mut start_paid_forward();
        fill_commitment(testbed, 1);
        set_policy(testbed, policy);
        set_feerates(testbed, 80, 80);
        testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
        testbed.wait_for_watchtower_pass();
        assert!(testbed.mine_transaction(&find_close(testbed, 1).unwrap().transaction));
        assert_htlc_is_claimed(testbed, 1, INCOMING_CLOSE_HEIGHT + 3);
    });
}

/// The close costs 53% of the forward, which exceeds its budget. Half of the channel's value at risk covers that.
fn start_close_above_the_budget(daily_fee_limit_sat: u64) -> Testbed {
    let mut testbed = start_with_daily_limit(daily_fee_limit_sat);
    deposit_outputs(&mut testbed, &[BUDGET_SAT; 2]);
    open_channels(&mut testbed, [1, 2]);
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.forward_htlc(build_circuit(2)).unwrap();
    testbed.fulfill_forward().unwrap();
    fill_commitment(&mut testbed, 1);
    set_feerates(&testbed, 100, 100);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    testbed.wait_for_watchtower_pass();
    testbed
}

#[test]
fn pool_pays_for_a_close_only_after_it_has_missed_a_block_at_the_cap_of_its_budget() {
    let testbed = &mut start_close_above_the_budget(RESERVE_SAT);
    let pool_inputs = [testbed.reserve.outpoint];
    assert_ne!(
        list_fee_inputs(&find_anchor_spend(testbed, 1).unwrap()),
        pool_inputs
    );
    assert_htlc_is_claimed(testbed, 1, INCOMING_CLOSE_HEIGHT + 3);
    assert_eq!(
        list_fee_inputs(&find_anchor_spend(testbed, 1).unwrap()),
        pool_inputs
    );
    assert_eq!(get_balance_sat(testbed, Account::FeeOutput), BUDGET_SAT);
}

#[test]
fn close_above_its_budget_stays_at_the_cap_and_confirms_once_blocks_take_that() {
    let testbed = &mut start_close_above_the_budget(0);
    mine_between_passes(testbed, 1);
    testbed.mine_to_height(INCOMING_EXPIRY - 2);
    assert_eq!(find_close(testbed, 1).unwrap().height, None);
    set_feerates(testbed, 90, 100);
    assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
}
