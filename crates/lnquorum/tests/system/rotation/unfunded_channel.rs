//! A hostile node leaves an unfinished step on a ready channel, and withholds its funding.

use bitcoin::{OutPoint, Transaction};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalRotation, Process};
use lnquorum_testkit::script::{ChannelOptions, Coordinator, ScriptedChannel, build_add};

use super::restart_cluster;
use crate::node::fixture::{Fixture, wait_for_all_voters, wait_until};

/// Above the slots of the node's pool.
const SLOT: u32 = 5_000;

/// Makes the channel ready, and collects the votes on its first update. Returns the funding, and
/// the peer's commitment.
async fn leave_unfinished_step(
    fixture: &mut Fixture,
    is_merged: bool,
    enters_ballot: bool,
) -> [Transaction; 2] {
    fixture.cluster.kill(Process::Node);
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let (ledger, runtime) = (fixture.ledger.clone(), tokio::runtime::Handle::current());
    let run_script = move || {
        let (node, mut funding) = (&mut Coordinator::connect(&directory).unwrap(), None);
        let withhold_funding = |output| {
            let outpoint: OutPoint = runtime.block_on(ledger.fund(&[output])).unwrap()[0];
            let report = runtime.block_on(ledger.get_transaction(outpoint.txid));
            funding = Some(Transaction::clone(&report.unwrap().unwrap().transaction));
            runtime
                .block_on(ledger.evict_transaction(outpoint.txid))
                .unwrap();
            outpoint
        };
        let mut channel =
            ScriptedChannel::open(node, SLOT, ChannelOptions::default(), withhold_funding).unwrap();
        let updates = vec![build_add(0, 1_000_000, 400, ())];
        let operations = match is_merged {
            true => channel.build_merged_step(node, false, updates).unwrap(),
            false => vec![channel.build_hold(node, updates).unwrap()],
        };
        let ballot = node.collect_votes(&node.prepare_step(SLOT, operations));
        assert_eq!(ballot.refusals, []);
        if enters_ballot {
            node.enter_ballot(SLOT, &[]).unwrap();
        }
        [
            funding.unwrap(),
            channel.peer.commitments[0].transaction.clone(),
        ]
    };
    tokio::task::spawn_blocking(run_script).await.unwrap()
}

async fn check_replacement_and_close(witness_count: u8) {
    let configure = |options: &mut ClusterOptions| options.witness_count = Some(witness_count);
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    let [funding, _] = leave_unfinished_step(&mut fixture, witness_count > 0, false).await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[0]).unwrap();
    let watchtower = fixture.connect_watchtower().await;
    let expected = watchtower.force_close(SLOT).await.unwrap().transaction;
    watchtower.shut_down().await;
    rotation.switch_running_cluster().unwrap();
    restart_cluster(&mut fixture).await;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    fixture.check_forwarding().await;

    // The signature needs the replacement.
    fixture.cluster.kill(Process::Voter(1));
    fixture.cluster.kill(Process::Voter(2));
    let watchtower = fixture.connect_watchtower().await;
    assert!(watchtower.cluster().find_close_limit(SLOT).is_some());
    let commitment = watchtower.force_close(SLOT).await.unwrap().transaction;
    assert_eq!(commitment, expected);
    (fixture
        .ledger
        .mine_transactions(&[funding, commitment])
        .await)
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn device_is_replaced_despite_a_step_and_the_next_roster_closes() {
    check_replacement_and_close(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn device_is_replaced_despite_a_ballot_and_the_next_roster_closes() {
    check_replacement_and_close(2).await;
}

/// Without a force close, the seals have a ballot and no close certificate.
#[tokio::test(flavor = "multi_thread")]
async fn device_is_replaced_once_a_channel_without_a_safe_close_is_abandoned() {
    let configure = |options: &mut ClusterOptions| options.witness_count = Some(2);
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    let transactions = leave_unfinished_step(&mut fixture, true, true).await;
    let mut rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[0]).unwrap();
    rotation.switch_options = vec![format!("--abandon={SLOT}")];
    rotation.switch_running_cluster().unwrap();
    restart_cluster(&mut fixture).await;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    fixture.check_forwarding().await;
    let result = fixture.connect_watchtower().await.force_close(SLOT).await;
    assert_eq!(
        result.err(),
        Some(lnquorum_client::ClientError::ResolvedSlot(SLOT))
    );

    // The funding appears after all, and the peer closes.
    let initial_sat = fixture.confirm_wallet_balance().await;
    (fixture.ledger.mine_transactions(&transactions).await).unwrap();
    wait_until("the sweep of our 5,000,000 sat", async || {
        (fixture.confirm_wallet_balance().await > initial_sat + 4_990_000).then_some(())
    })
    .await;
}
