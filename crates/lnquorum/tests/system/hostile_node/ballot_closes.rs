//! Closes with a version of our commitment that no certified state holds.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_client::Client;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{OnChain, OnChainConfig};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Slot, Update};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{ChannelOptions, build_add};

use super::testbed::*;
use crate::command::wait_until;
use crate::onchain::ledger_account::find_output;

const CLOSING_NUMBER: u64 = 3;

/// Has two honest devices vote to hold the next commitment of `slot` and to revoke the current one.
fn split_merged_step(testbed: &mut Testbed, slot: Slot) {
    let (channel, node) = testbed.get_channel(slot);
    let hold = channel.build_hold(node, Vec::new()).unwrap();
    let operations = vec![hold, node.build_revocation(slot).unwrap()];
    node.targets = vec![2, 3];
    let step = node.prepare_step(slot, operations);
    assert_eq!(node.collect_votes(&step).votes.len(), 4);
    node.targets = HONEST_VOTERS.into();
}

#[test]
fn the_watchtower_claims_a_commitment_that_only_a_ballot_has() {
    let testbed = &mut Testbed::start();
    testbed.start_forward().unwrap();
    split_merged_step(testbed, 2);
    testbed.wait_for_close(2, OUTGOING_EXPIRY + 4);
    let commitment = testbed.get_spend(testbed.get_funding_outpoint(2)).unwrap();
    let htlc = find_output(&commitment, AMOUNT_SAT);
    testbed.wait_for_watchtower(|testbed| testbed.get_spend(htlc).is_some());
    assert!(testbed.get_spend(htlc).is_some(), "no timeout of {htlc}");
    testbed.close_as_operator(1);
    testbed.check_gross_balance(ChannelOptions::default().funding_sat, testbed.operator_sat);
}

#[test]
fn a_resolver_without_the_ballot_does_not_take_its_commitment_for_a_breach() {
    check_close_with_stale_record(ChannelOptions::default());
}

/// The peer's secret then passes the check against the scripts of our commitment.
#[test]
fn a_colliding_anchor_does_not_make_our_commitment_a_breach() {
    check_close_with_stale_record(ChannelOptions {
        colliding_anchor_number: Some(CLOSING_NUMBER),
        ..ChannelOptions::default()
    });
}

/// Closes through a ballot with commitment [`CLOSING_NUMBER`], a number that the peer has revoked,
/// and checks that a resolver which starts with the certified state alone claims the whole balance.
fn check_close_with_stale_record(terms: ChannelOptions) {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    testbed.open_channel(1, terms).unwrap();
    let (channel, node) = testbed.get_channel(1);
    let additions = (0..4).map(|id| build_add(id, AMOUNT_MSAT, INCOMING_EXPIRY, ()));
    channel.receive_updates(node, additions.collect()).unwrap();
    for htlc_id in 0..4 {
        (channel.sign_remote(node, vec![Update::Fail { htlc_id }])).unwrap();
        channel.store_remote_secret(node).unwrap();
    }
    channel.settle(node).unwrap();
    let state = node.get_state(1).unwrap();
    assert_eq!(state.get_next_local_number(), CLOSING_NUMBER);
    assert!(CLOSING_NUMBER < state.get_channel().unwrap().history.count);
    split_merged_step(testbed, 1);

    let directory = testbed.cluster.load_coordinator(Name::Watchtower(0));
    let client = (testbed.runtime).block_on(Client::connect(&directory.unwrap()));
    let client = client.unwrap();
    let mut is_mined = false;
    wait_until("the force close", || {
        if let Ok(close) = testbed.runtime.block_on(client.force_close(1)) {
            is_mined = testbed.mine_transaction(&close.transaction);
        }
        is_mined
    });
    let funding_outpoint: OutPoint = testbed.get_funding_outpoint(1);
    let onchain = testbed.runtime.block_on(async {
        let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
        let chain_tracker = ChainTracker::start(testbed.ledger.get_rpc().clone(), config);
        chain_tracker.watch_outpoint(funding_outpoint);
        OnChain::start(Arc::new(client), chain_tracker, OnChainConfig::for_node()).0
    });
    onchain.update_state(state);
    let commitment = testbed.get_spend(funding_outpoint).unwrap();
    let balance = find_output(&commitment, terms.push_msat / 1000);
    testbed.mine(144);
    wait_until("the sweep", || testbed.get_spend(balance).is_some());
    testbed.check_gross_balance(terms.funding_sat, testbed.operator_sat);
}
