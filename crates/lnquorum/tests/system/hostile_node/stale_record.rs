//! A watchtower that follows the ledger, but is cut off from the voters for most of a contest delay.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_chain::{Follower, FollowerConfig};
use lnquorum_channel::OutputKind;
use lnquorum_client::Client;
use lnquorum_onchain::{ChannelRecord, OnChain, OnChainConfig};
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_sim::cluster::Process;

use super::testbed::{INCOMING_EXPIRY, Testbed, build_terms};
use crate::command::wait_until;

#[test]
fn breach_that_an_old_record_shows_as_resolved_is_punished_within_the_contest_delay() {
    let mut testbed = Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    // Without a balance of ours, an unrevoked commitment leaves the resolver nothing to claim.
    testbed.open_channel(1, build_terms(0)).unwrap();
    let old_state = testbed.node.get_state(1).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.settle_payment().unwrap();
    let breach = testbed.channels[&1].peer.commitments[0].clone();
    assert!(testbed.mine_transaction(&breach.transaction));
    testbed.mine(140);

    let directory = (testbed.cluster.load_coordinator(Name::Watchtower(0))).unwrap();
    let (onchain, _) = testbed.runtime.block_on(async {
        let client = Client::connect(&directory).await.unwrap();
        let config = FollowerConfig::for_accounts(client.cluster(), &Account::ALL);
        let follower = Follower::start(testbed.ledger.get_rpc().clone(), config);
        OnChain::start(Arc::new(client), follower, OnChainConfig::for_watchtower())
    });
    onchain.update_records([ChannelRecord::new(old_state)]);
    wait_until("the channel counts as resolved", || {
        (onchain.get_resolution(1)).is_some_and(|status| status.is_resolved)
    });

    onchain.update_records([ChannelRecord::new(testbed.node.get_state(1).unwrap())]);
    let mut kinds = breach.commitment.output_kinds.iter();
    let vout = kinds.position(|kind| *kind == OutputKind::ToLocal).unwrap();
    let outpoint = OutPoint::new(breach.commitment.txid, vout as u32);
    wait_until("the penalty", || testbed.get_spend(outpoint).is_some());
}
