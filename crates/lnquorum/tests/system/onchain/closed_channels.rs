//! What the resolver of a node, a gateway or a watchtower retains of a closed channel.

use std::sync::Arc;

use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{OnChain, OnChainConfig};
use lnquorum_protocol::SlotState;
use lnquorum_protocol::spend::Account;
use lnquorum_voter::IRREVOCABLE_DEPTH;

use crate::node::fixture::{Fixture, wait_until};

/// An open bug: no entry ever leaves the resolver's table, so only `max_slot_count` bounds its memory.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the resolver retains the state of a closed channel")]
async fn resolver_releases_the_state_of_an_irrevocably_closed_channel() {
    let fixture = Fixture::start().await;
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;
    let close = format!("channel close {}", fixture.outgoing);
    fixture.run_command(&close).await.unwrap();
    fixture.wait_for_closing(fixture.outgoing).await;
    fixture.ledger.mine(2 * IRREVOCABLE_DEPTH).await.unwrap();

    let client = fixture.connect_watchtower().await;
    let record = wait_until("the record", async || client.read_record(slot).await.ok()).await;
    // Only the resolver gets this copy.
    let state = Arc::new(SlotState::clone(&record.certified.unwrap().state));
    let weak_state = Arc::downgrade(&state);
    let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
    let chain_tracker = ChainTracker::start(fixture.ledger.get_rpc().clone(), config);
    let (onchain, _) = OnChain::start(
        Arc::new(client),
        chain_tracker,
        OnChainConfig::for_watchtower(),
    );
    onchain.update_state(state);
    wait_until("the last pass on the channel", async || {
        let is_resolved = (onchain.get_resolution(slot)).is_some_and(|status| status.is_resolved);
        (is_resolved || weak_state.strong_count() == 0).then_some(())
    })
    .await;
    assert_eq!(
        weak_state.strong_count(),
        0,
        "the resolver retains the state of a closed channel"
    );
}
