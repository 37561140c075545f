//! The upgrade of a payment whose inbound payment record the voters of format 5 have, while none has its preimage.

use std::fs;
use std::path::Path;
use std::time::Duration;

use lnquorum_channel::wire::{ChannelId, OnionPacket};
use lnquorum_node::control::Invoice;
use lnquorum_protocol::{IncomingHtlcId, LegacyInboundPaymentStage, StoredRecord};
use lnquorum_setup::CONFIG_FILE;
use lnquorum_testkit::cluster::{LocalCluster, Process};
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Resolution};

use super::generator::{PART_MSAT, VOTER_NAMES, build_part, save_channels};
use super::resumption::{get_path, list_records, open_snapshot_store, read_expected};
use super::snapshot::*;
use crate::node::fixture::{Fixture, wait_until};
use crate::onchain::ledger_account::{confirm_spend, find_output};

const FORMAT: u8 = 5;
const SNAPSHOT_NAME: &str = "pending-receipt";
/// A watchtower closes a channel this many blocks before an HTLC with a known preimage expires.
const CLOSE_MARGIN_BLOCKS: u32 = 13;
/// Our balances in the two channels, without the parts.
const BALANCES_FILE: &str = "balances.json";

/// Resumes the snapshot `name`. Without `has_peers`, no peer knows a channel. `prepare` runs before any
/// participant starts.
async fn resume_snapshot(
    name: &str,
    has_peers: bool,
    prepare: impl FnOnce(&mut LocalCluster),
) -> Fixture {
    let (expected, directory) = (read_expected(FORMAT), get_path(FORMAT, name));
    let bytes = fs::read(directory.join(PEERS_FILE)).unwrap();
    let mut saved_channels: Vec<_> = borsh::from_slice(&bytes).unwrap();
    saved_channels.retain(|_| has_peers);
    let mut fixture = Fixture::resume(
        |options| {
            configure_cluster(options);
            // That start reads the watchtower's pass with this release's frames, which older voters refuse.
            options.starts_watchtower = false;
        },
        async |cluster| {
            restore_snapshot(cluster, &directory).await;
            prepare(cluster);
            cluster.start(Process::Watchtower).unwrap();
        },
        &saved_channels,
    )
    .await;
    fixture.incoming = ChannelId(expected.incoming.channel_id);
    fixture.outgoing = ChannelId(expected.outgoing.channel_id);
    fixture
}

#[test]
fn devices_have_a_released_inbound_payment_and_no_preimage() {
    let slot = read_expected(FORMAT).outgoing.slot;
    for name in ["device0", "device1", "device2"] {
        let (store, _copy) = open_snapshot_store(FORMAT, SNAPSHOT_NAME, name);
        let (mut stages, mut recorded_ids) = (Vec::new(), Vec::new());
        for record in list_records(&store) {
            match record {
                StoredRecord::InboundPayments(other, inbound_payments) if other == slot => {
                    stages.extend(
                        inbound_payments
                            .iter()
                            .map(|(&id, item)| (id, item.header.stage)),
                    );
                }
                StoredRecord::PreimageHeights(other, preimages) if other == slot => {
                    recorded_ids.extend(preimages.keys().map(|item| item.htlc_id));
                }
                _ => {}
            }
        }
        // HTLC 0 is the part of the running snapshot.
        assert_eq!(stages, [(1, LegacyInboundPaymentStage::Released)], "{name}");
        assert!(!recorded_ids.contains(&Some(1)), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_fulfills_both_parts_with_or_without_its_data() {
    let balances_msat: [u64; 2] = read_json(&get_path(FORMAT, SNAPSHOT_NAME).join(BALANCES_FILE));
    for keeps_data in [true, false] {
        let prepare = |cluster: &mut LocalCluster| {
            if !keeps_data {
                cluster.wipe(Process::Node).unwrap();
            }
        };
        let fixture = resume_snapshot(SNAPSHOT_NAME, true, prepare).await;
        let (mut actual_msat, channel_ids) = (Vec::new(), [fixture.incoming, fixture.outgoing]);
        // The first channel also has the forward into the closing channel.
        for (channel_id, htlc_count) in channel_ids.into_iter().zip([1, 0]) {
            let summary = fixture.wait_until_idle(channel_id, htlc_count).await;
            actual_msat.push(summary.local_balance_msat - PART_MSAT);
        }
        assert_eq!(actual_msat, balances_msat, "keeps_data={keeps_data}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn watchtower_claims_both_parts_if_the_node_is_lost_after_the_conversion() {
    let mut fixture = resume_snapshot(SNAPSHOT_NAME, false, |_| {}).await;
    let observer = fixture.connect_watchtower().await;
    let min_expiry = wait_until("the converted receipt or its records", async || {
        observer.list_records().await.ok()?;
        let slot = read_expected(FORMAT).outgoing.slot;
        let part = observer.find_part(IncomingHtlcId { slot, htlc_id: 1 })?;
        let has_record = !observer.read_preimages(slot).await.ok()?.is_empty();
        (has_record || !observer.get_inbound_payments().is_empty()).then_some(part.htlc.cltv_expiry)
    })
    .await;
    fixture.cluster.kill(Process::Node);
    let (ledger, expected) = (&fixture.ledger, read_expected(FORMAT));
    let block_count = min_expiry - CLOSE_MARGIN_BLOCKS - ledger.mine(0).await.unwrap();
    ledger.mine(block_count).await.unwrap();
    for channel in [expected.incoming, expected.outgoing] {
        let commitment = confirm_spend(ledger, channel.funding_outpoint).await;
        confirm_spend(ledger, find_output(&commitment, PART_MSAT / 1000)).await;
    }
    assert!(ledger.mine(0).await.unwrap() < min_expiry);
}

/// A node of format 5 withholds a released inbound payment record's preimage while no peer of a part is connected.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a new snapshot with the programs of format 5; see docs/formats.md"]
async fn generate_pending_inbound_payment() {
    let directory = std::env::var("LNQUORUM_OLD_BIN").expect("LNQUORUM_OLD_BIN is not set");
    let executable = Path::new(&directory).join("lnquorum");
    let prepare = |cluster: &mut LocalCluster| {
        cluster.set_executable(executable);
        // The restoration has written a key that format 5 lacks.
        let path = cluster.get_directory(Process::Node).join(CONFIG_FILE);
        let text = fs::read_to_string(&path).unwrap();
        let lines =
            (text.split_inclusive('\n')).filter(|line| !line.starts_with("nonce_pool_size"));
        fs::write(&path, String::from_iter(lines)).unwrap();
    };
    let mut fixture = resume_snapshot(RUNNING_DIRECTORY, true, prepare).await;
    let (expected, channel_ids) = (read_expected(FORMAT), [fixture.incoming, fixture.outgoing]);
    while u64::from(fixture.allocate_id()) < expected.unsent_payment_ids[1] {}
    let action = ChannelAction::ResolveHtlc {
        payment_id: expected.held_payment_id,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(fixture.outgoing, action).await;
    let outcome = fixture.wait_for_outcome(expected.held_payment_id).await;
    assert_eq!(outcome, HtlcChange::Fulfilled);
    let balances_msat = [
        fixture.wait_until_idle(fixture.incoming, 1).await,
        fixture.wait_until_idle(fixture.outgoing, 0).await,
    ]
    .map(|summary| summary.local_balance_msat);

    let arguments = format!("invoice --amount-msat {}", 2 * PART_MSAT);
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&arguments).await.unwrap()).unwrap();
    // The peers disconnect during the rounds of the inbound payment record.
    let conditions = LinkConditions {
        round_trip: Duration::from_millis(500),
        ..LinkConditions::default()
    };
    fixture.set_voter_links(0..VOTER_NAMES.len(), conditions);
    for (channel_id, htlc_count) in channel_ids.into_iter().zip([2, 1]) {
        let part = build_part(&fixture, &invoice).await;
        // Format 5 reads this packet as a payment to itself.
        let packet = std::array::from_fn(|index| if index == 0 { 0x81 } else { 0 });
        let action = ChannelAction::AddHtlcWithOnion(part, OnionPacket::from_bytes(&packet));
        fixture.send_action(channel_id, action).await;
        fixture.wait_until_idle(channel_id, htlc_count).await;
    }
    let opening_id = ChannelId(expected.opening_channel_id);
    let channels = [(0, channel_ids[0]), (0, opening_id), (1, channel_ids[1])];
    let saved_channels = save_channels(&fixture, &channels).await;
    // No event shows the release. `devices_have_a_released_inbound_payment_and_no_preimage` checks the result.
    tokio::time::sleep(Duration::from_secs(8)).await;
    fixture.set_voter_links(0..VOTER_NAMES.len(), LinkConditions::default());
    let voters = (0..fixture.cluster.voter_count()).map(Process::Voter);
    for process in [Process::Node, Process::Watchtower]
        .into_iter()
        .chain(voters)
    {
        fixture.cluster.stop(process).unwrap();
    }

    let directory = get_path(FORMAT, SNAPSHOT_NAME);
    let names = [&VOTER_NAMES[..], &["node", "watchtower", "operator"]].concat();
    let start_height = Ledger::new().get_height();
    save_snapshot(&fixture.cluster, &names, start_height, &directory).await;
    let bytes = borsh::to_vec(&saved_channels).unwrap();
    fs::write(directory.join(PEERS_FILE), bytes).unwrap();
    write_json(&directory.join(BALANCES_FILE), &balances_msat);
}
