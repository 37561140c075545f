//! Attacks on the claims of forwards, which only their budgets can pay for.
//!
//! Unless a test deposits others, each budget has the least value that the devices accept.

mod concurrent_closes;
mod device_rules;
mod feerates;
mod mutations;
mod pool_claims;
mod pool_rules;
mod selection;

use std::ops::Range;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{BUDGET_CHANGE_SAT, HtlcPreimage, Request, Slot};
use lnquorum_testkit::ledger::{Behavior, MempoolPolicy, TransactionReport};
use lnquorum_testkit::script::{ChannelOptions, build_add, build_preimage};

use super::testbed::*;
use super::watchtower_attacks::INCOMING_CLOSE_HEIGHT;
use crate::onchain::ledger_account::find_output;

/// From a watchtower's close of the outgoing channel to the deadline of its HTLC-timeout.
const OUTGOING_CLOSE_HEIGHTS: Range<u32> = OUTGOING_EXPIRY + 4..OUTGOING_EXPIRY + 17;
const BUDGET_SAT: u64 = AMOUNT_SAT / 2 + BUDGET_CHANGE_SAT;
const POLICIES: [MempoolPolicy; 2] = [MempoolPolicy::Core29, MempoolPolicy::Core31];

/// Starts without fee outputs, and with no maintenance that would create any.
fn start_with_daily_limit(daily_fee_limit_sat: u64) -> Testbed {
    Testbed::start_with(|options| {
        (options.funds_fee_reserve, options.limits.fee_reserve_sat) = (false, 0);
        options.limits.daily_fee_limit_sat = daily_fee_limit_sat;
    })
}

/// Starts with fee outputs of `values_sat`. The daily limit keeps the pool and the wallet from paying.
fn start_with_outputs(values_sat: &[u64]) -> Testbed {
    let mut testbed = start_with_daily_limit(0);
    deposit_outputs(&mut testbed, values_sat);
    testbed
}

fn deposit_outputs(testbed: &mut Testbed, values_sat: &[u64]) {
    let build_output = |value_sat: &u64| TxOut {
        value: Amount::from_sat(*value_sat),
        script_pubkey: testbed.node.cluster.get_script(Account::FeeOutput).clone(),
    };
    let outputs = Vec::from_iter(values_sat.iter().map(build_output));
    (testbed.runtime.block_on(testbed.ledger.fund(&outputs))).unwrap();
    testbed.mine(testbed.node.settings.limits.confirmation_depth);
}

/// Forwards from slot 1 to slot 2, which have `terms`.
fn start_forward(terms: ChannelOptions, values_sat: &[u64]) -> Testbed {
    let mut testbed = start_with_outputs(values_sat);
    for slot in [1, 2] {
        testbed.open_channel(slot, terms).unwrap();
    }
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.forward_htlc(build_circuit(2)).unwrap();
    testbed
}

fn start_pending_forward() -> Testbed {
    start_forward(ChannelOptions::default().with_zero_fee(), &[BUDGET_SAT; 2])
}

fn start_paid_forward() -> Testbed {
    let mut testbed = start_pending_forward();
    testbed.fulfill_forward().unwrap();
    testbed
}

/// Gives the voters the preimage of `payment_id` for HTLC 0 of `slot`.
pub fn record_preimage(testbed: &mut Testbed, slot: Slot, payment_id: u64) {
    testbed.send_to_voters(&Request::RecordPreimages {
        slot,
        sequence: testbed.node.get_state(slot).unwrap().sequence,
        preimages: vec![HtlcPreimage {
            htlc_id: Some(0),
            preimage: build_preimage(payment_id),
        }],
    });
}

fn build_terms_without_balance() -> ChannelOptions {
    ChannelOptions {
        push_msat: 0,
        ..ChannelOptions::default().with_zero_fee()
    }
}

/// Runs `check` on all `variants` at once. Each has its own cluster, and mostly waits for its watchtower.
fn check_variants<T: Send>(variants: impl IntoIterator<Item = T>, check: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for variant in variants {
            scope.spawn(|| check(variant));
        }
    });
}

pub fn open_channels(testbed: &mut Testbed, slots: impl IntoIterator<Item = Slot>) {
    for slot in slots {
        (testbed.open_channel(slot, ChannelOptions::default().with_zero_fee())).unwrap();
    }
}

/// The peer adds 113 HTLCs, so that the commitment and its anchor spend have about 5,300 vB.
fn fill_commitment(testbed: &mut Testbed, slot: Slot) {
    let additions = (1..114).map(|id| build_add(id, 1_000_000, INCOMING_EXPIRY, ()));
    let (channel, node) = testbed.get_channel(slot);
    channel.receive_updates(node, additions.collect()).unwrap();
}

/// Sets the feerate that blocks take, and the estimate for every target.
fn set_feerates(testbed: &Testbed, mining_sat_per_vb: u32, estimate_sat_per_vb: u32) {
    let behavior = Behavior {
        mining_sat_per_vb: mining_sat_per_vb.into(),
        estimate_sat_per_vb: Some(estimate_sat_per_vb),
        ..Behavior::default()
    };
    (testbed
        .runtime
        .block_on(testbed.ledger.set_behavior(&behavior)))
    .unwrap();
}

fn set_policy(testbed: &Testbed, policy: MempoolPolicy) {
    (testbed.runtime.block_on(testbed.ledger.set_policy(policy))).unwrap();
}

fn mine_between_passes(testbed: &mut Testbed, block_count: u32) {
    for _ in 0..block_count {
        testbed.wait_for_watchtower_pass();
        testbed.mine(1);
    }
}

fn get_balance_sat(testbed: &Testbed, account: Account) -> u64 {
    let balance = (testbed.ledger).get_balance(testbed.node.cluster.get_script(account));
    testbed.runtime.block_on(balance).unwrap().to_sat()
}

fn find_close(testbed: &Testbed, slot: Slot) -> Option<TransactionReport> {
    testbed.get_spend(testbed.get_funding_outpoint(slot))
}

/// Returns the spend of the shared anchor of `slot`.
fn find_anchor_spend(testbed: &Testbed, slot: Slot) -> Option<TransactionReport> {
    testbed.get_spend(find_output(&find_close(testbed, slot)?, 0))
}

fn find_claim(testbed: &Testbed, slot: Slot, amount_sat: u64) -> Option<TransactionReport> {
    testbed.get_spend(find_output(&find_close(testbed, slot)?, amount_sat))
}

fn is_claimed(testbed: &Testbed, slot: Slot, amount_sat: u64) -> bool {
    find_claim(testbed, slot, amount_sat).is_some_and(|claim| claim.height.is_some())
}

fn list_fee_inputs(report: &TransactionReport) -> Vec<OutPoint> {
    Vec::from_iter((report.transaction.input[1..].iter()).map(|input| input.previous_output))
}

#[track_caller]
pub fn assert_incoming_htlc_is_claimed(testbed: &mut Testbed) {
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
}

/// Mines blocks until the HTLC of `slot` has a confirmed claim, at most up to `deadline`.
#[track_caller]
fn assert_htlc_is_claimed(testbed: &mut Testbed, slot: Slot, deadline: u32) {
    let is_claimed = (testbed.mine(0)..deadline).any(|_| {
        mine_between_passes(testbed, 1);
        is_claimed(testbed, slot, AMOUNT_SAT)
    });
    assert!(is_claimed, "slot {slot} has an HTLC at height {deadline}");
}
