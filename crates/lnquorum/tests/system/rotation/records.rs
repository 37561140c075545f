//! What the next roster has of the old one's records, even if the node's drain has not checked them.

use std::fs;
use std::sync::Arc;

use lnquorum_client::{Client, StepRequest};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::{Cluster, HtlcPreimage, Operation, Request, Response};
use lnquorum_setup::Name;
use lnquorum_storage::{Batch, StorageError, Store};
use lnquorum_testkit::cluster::{LocalRotation, Process};
use lnquorum_testkit::peers::Resolution;
use lnquorum_voter::RECORD_TABLE;

use super::runbook::{COMPLETE_TEXT, RotationSteps, rotate_keys};
use super::{restart_cluster, start_fixture};
use crate::admin::{amend_settings, run_command};
use crate::node::fixture::{Fixture, wait_until};
use crate::node::quiescence::wait_for_last_steps;

#[tokio::test]
async fn voter_without_the_peer_secrets_seals_only_after_it_has_copied_them() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);

    // The store of a voter to which a hostile node has given the states, but no history.
    let path = fixture.cluster.directory().join("device0/data/store");
    let mut batch = Batch::default();
    let result = Store::open(&path)
        .unwrap()
        .scan(RECORD_TABLE, |key, value| {
            batch.put(RECORD_TABLE, key, value.to_vec());
            Ok::<_, StorageError>(())
        });
    result.unwrap();
    fs::remove_dir_all(&path).unwrap();
    Store::open(&path).unwrap().commit(batch).unwrap();
    rotation.assert_step_fails("switch", "device0", "peer secrets");

    restart_cluster(&mut fixture).await;
    rotation.drain_and_stop(&mut fixture.cluster);
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
}

#[tokio::test]
async fn console_gives_a_replacement_the_last_amendment_of_the_old_roster() {
    let mut fixture = start_fixture().await;
    let root = fixture.cluster.directory().to_owned();
    amend_settings(&root, "limits", "limits daily_spending_limit_sat=12345");
    fixture.wait_for_settings_version(1).await;
    rotate_keys(&mut fixture.cluster, &[4]);
    super::interruptions::start_voters(&mut fixture);
    let output = run_command(&root, "approval submit --dir device0 limits");
    assert!(!output.contains("approve the same file again"), "{output}");
    let console = lnquorum_admin::Operator::load(&root.join("device0")).unwrap();
    let status = console.connect_voter(4).await.unwrap().read_status().await;
    assert_eq!(status.unwrap().settings_version, 1);
}

/// Stops the node, and starts a client with its key and log.
async fn take_over_node(fixture: &mut Fixture) -> Client {
    fixture.cluster.kill(Process::Node);
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let ledger = ChainTracker::start(
        RpcClient::new(&directory.config.ledger).unwrap(),
        ChainTrackerConfig::for_accounts(&Cluster::new(directory.manifest.clone()).unwrap(), &[]),
    );
    let client = Client::open(&directory, Arc::new(ledger)).await.unwrap();
    client.wait_until_recovered().await;
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn device_that_is_lost_during_a_table_step_is_replaced_without_witnesses() {
    let mut fixture = Fixture::start_with(|options| options.witness_count = Some(0), |_| {}).await;
    fixture.check_forwarding().await;
    // An unfinished step of a channel would need the lost device.
    let watchtower = fixture.connect_watchtower().await;
    wait_for_last_steps(&watchtower).await;
    watchtower.shut_down().await;
    let client = take_over_node(&mut fixture).await;
    let slot = client.get_settings().limits.allowance_slot;
    let submit_step = async || {
        let update = Operation::UpdateAllowances(Default::default());
        client
            .submit(StepRequest {
                slot,
                operations: vec![update],
                step_metadata: Vec::new(),
                peer_nonce: None,
            })
            .await
    };
    wait_until("a table step", async || submit_step().await.ok()).await;
    fixture.cluster.pause(Process::Voter(4)).unwrap();
    let find_vote = async || {
        let response = client.request(0, Request::GetRecord(slot)).await.ok()?;
        matches!(response, Response::Record(record) if !record.pending.is_empty()).then_some(())
    };
    let (result, ()) = tokio::join!(submit_step(), async {
        wait_until("a pending step", find_vote).await;
        client.shut_down().await
    });
    assert!(result.is_err());
    drop(client);

    rotate_keys(&mut fixture.cluster, &[4]);
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

/// Device 0 is the only honest voter that continues with these records, and gives the replacement no report.
#[tokio::test]
async fn replacement_has_the_preimages_of_every_continuing_voter() {
    let mut fixture = start_fixture().await;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    let preimage = fixture.peer_options.seed.derive_preimage(payment_id);
    let [incoming, _] = fixture.wait_until_both_idle(1).await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);

    fixture.cluster.start(Process::Voter(0)).unwrap();
    let watchtower = fixture.connect_watchtower().await;
    let expected_preimage = HtlcPreimage {
        htlc_id: Some(0),
        preimage,
    };
    let record_preimage = Request::RecordPreimages {
        slot: incoming.slot,
        sequence: 0,
        preimages: vec![expected_preimage],
    };
    request_until_served(&watchtower, 0, record_preimage).await;
    watchtower.shut_down().await;
    fixture.cluster.kill(Process::Voter(0));
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
    rotation.join_coordinators().unwrap();
    for entry in rotation.exchange_directory.read_dir().unwrap() {
        let bytes = fs::read(entry.unwrap().path()).unwrap_or_default();
        assert!(
            bytes
                .windows(32)
                .all(|window| window != expected_preimage.preimage)
        );
    }

    for voter in 1..6 {
        fixture.cluster.start(Process::Voter(voter)).unwrap();
    }
    let watchtower = fixture.connect_watchtower().await;
    let response =
        request_until_served(&watchtower, 4, Request::GetPreimages(vec![incoming.slot])).await;
    assert!(
        matches!(&response, Response::Preimages(reports) if reports[0].preimages.contains_key(&expected_preimage)),
        "{response:?}"
    );
}

async fn request_until_served(client: &Client, voter: u8, request: Request) -> Response {
    wait_until("a response", async || {
        let response = client.request(voter, request.clone()).await.ok();
        response.filter(|response| !matches!(response, Response::Refused(_)))
    })
    .await
}
