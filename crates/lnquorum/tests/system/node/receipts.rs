//! What a node without its disk learns from the voters and the ledger before it settles an invoice.

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::Client;
use lnquorum_node::PaymentStore;
use lnquorum_node::control::{ChannelPhase, ChannelSummary, Invoice};
use lnquorum_protocol::{Receipt, ReceiptStage, Source};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, HtlcChange, Payment, Resolution};

use super::fixture::{FORWARD_MSAT, Fixture, PUSH_SAT, wait_for_all_voters, wait_until};

/// Kills the node with two pending parts, and returns their unrecorded receipt.
async fn stop_with_two_parts() -> (Fixture, Receipt) {
    let mut fixture = Fixture::start().await;
    // The node keeps both parts pending, because it waits for a third.
    let arguments = format!("invoice --amount-msat {}", 3 * FORWARD_MSAT);
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&arguments).await.unwrap()).unwrap();
    let (height, mut sources) = (fixture.ledger.mine(0).await.unwrap(), Vec::new());
    for (channel_id, expiry_blocks) in [(fixture.incoming, 20), (fixture.outgoing, 200)] {
        let part = Payment {
            payment_hash: Some(invoice.payment_hash),
            cltv_expiry: height + expiry_blocks,
            forward: None,
            ..fixture.build_forward(Resolution::Hold).await
        };
        (fixture.send_action(channel_id, ChannelAction::AddHtlc(part))).await;
        let slot = fixture.wait_until_idle(channel_id, 1).await.slot;
        sources.push(Source { slot, htlc_id: 0 });
    }
    // The node delays its last certificates, without which the second part is revocable. Its own
    // receipt would first deliver them to an update quorum, as this empty record does.
    let watchtower = fixture.connect_watchtower().await;
    for source in &sources {
        wait_until("an irrevocable part at the voters", async || {
            watchtower.list_records().await.ok()?;
            let state = watchtower.get_state(source.slot)?;
            let channel = state.channel.as_ref()?;
            channel.is_irrevocable(channel.htlcs.first()?).then_some(())
        })
        .await;
        watchtower.record_preimages(source.slot, &[]).await.unwrap();
    }
    watchtower.shut_down().await;
    fixture.cluster.kill(Process::Node);

    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let records = PaymentStore::open(&directory.data_directory)
        .and_then(|store| store.take_snapshot())
        .unwrap();
    let preimage = (records.values().flat_map(|value| value.windows(32)))
        .map(|bytes| bytes.try_into().unwrap())
        .find(|bytes| compute_payment_hash(bytes) == invoice.payment_hash)
        .unwrap();
    (fixture, Receipt { preimage, sources })
}

/// Stores a receipt for two parts, and with `is_disclosed` the preimage of the second. The first part
/// expires in 20 blocks. The node restarts after `downtime_blocks`.
async fn restart_with_receipt(
    stage: ReceiptStage,
    is_disclosed: bool,
    downtime_blocks: u32,
) -> Fixture {
    let (mut fixture, receipt) = stop_with_two_parts().await;
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let client = Client::connect(&directory).await.unwrap();
    client.list_records().await.unwrap();
    client.record_receipt(&receipt, stage).await.unwrap();
    if is_disclosed {
        let slot = receipt.sources[1].slot;
        let preimages = receipt.list_preimages(slot);
        client.record_preimages(slot, &preimages).await.unwrap();
    }
    client.shut_down().await;

    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.cluster.kill(Process::Watchtower);
    fixture.ledger.mine(downtime_blocks).await.unwrap();
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.start_node().await;
    fixture
}

/// Returns what each channel receives after [`restart_with_receipt`].
async fn resume_receipt(stage: ReceiptStage, is_disclosed: bool, downtime_blocks: u32) -> [u64; 2] {
    let fixture = restart_with_receipt(stage, is_disclosed, downtime_blocks).await;
    (fixture.wait_until_both_idle(0).await)
        .map(|summary| summary.local_balance_msat - PUSH_SAT * 1000)
}

#[tokio::test(flavor = "multi_thread")]
async fn undisclosed_receipt_with_an_unclaimable_part_fails_all_parts() {
    for stage in [ReceiptStage::Accepted, ReceiptStage::Released] {
        assert_eq!(resume_receipt(stage, false, 16).await, [0; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unreleased_receipt_with_claimable_parts_fulfills_all_parts() {
    let received_msat = resume_receipt(ReceiptStage::Accepted, false, 0).await;
    assert_eq!(received_msat, [FORWARD_MSAT; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreleased_receipt_within_19_blocks_of_an_expiry_fails_all_parts() {
    let fixture = restart_with_receipt(ReceiptStage::Accepted, false, 1).await;
    fixture.wait_for_watchtower_state(true).await;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    // A minority may have the release, so the parts stay until the failure height.
    fixture.wait_until_both_idle(1).await;
    fixture.ledger.mine(15).await.unwrap();
    for summary in fixture.wait_until_both_idle(0).await {
        assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000);
    }
}

/// A watchtower may disclose a released receipt, so the node cannot fail it 19 blocks before an expiry.
#[tokio::test(flavor = "multi_thread")]
async fn released_receipt_within_19_blocks_of_an_expiry_fulfills_all_parts() {
    let received_msat = resume_receipt(ReceiptStage::Released, false, 1).await;
    assert_eq!(received_msat, [FORWARD_MSAT; 2]);
}

/// The node's disk has the invoice but not its receipt, like a standby's copy.
#[tokio::test(flavor = "multi_thread")]
async fn invoice_that_is_paid_by_a_receipt_of_the_voters_refuses_a_second_payment() {
    let (mut fixture, receipt) = stop_with_two_parts().await;
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let client = Client::connect(&directory).await.unwrap();
    client.list_records().await.unwrap();
    (client
        .record_receipt(&receipt, ReceiptStage::Accepted)
        .await)
        .unwrap();
    client.shut_down().await;
    for _ in 0..2 {
        fixture.start_node().await;
        for summary in fixture.wait_until_both_idle(0).await {
            assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000 + FORWARD_MSAT);
        }
        let payment = Payment {
            payment_hash: Some(compute_payment_hash(&receipt.preimage)),
            amount_msat: 3 * FORWARD_MSAT,
            forward: None,
            ..fixture.build_forward(Resolution::Hold).await
        };
        let payment_id = fixture.send_payment(payment).await;
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Failed
        );
        fixture.wait_until_both_idle(0).await;
        fixture.cluster.kill(Process::Node);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn preimage_recorded_for_one_part_fulfills_all_parts() {
    assert_eq!(
        resume_receipt(ReceiptStage::Released, true, 1).await,
        [FORWARD_MSAT; 2]
    );
}

/// Formats 1 to 3 fulfilled a part before any voter had the preimage of the others.
#[tokio::test(flavor = "multi_thread")]
async fn legacy_receipt_with_a_finished_part_fulfills_the_other_parts() {
    let (
        mut fixture,
        Receipt {
            preimage,
            mut sources,
        },
    ) = stop_with_two_parts().await;
    // No state has this third part.
    sources.push(Source {
        htlc_id: 1,
        ..sources[0]
    });
    let payment_hash = compute_payment_hash(&preimage);
    let bytes: Vec<_> = (sources.iter().zip(0u8..))
        .flat_map(|(source, index)| borsh::to_vec(&(payment_hash, source, index, 3u8)).unwrap())
        .collect();
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    std::fs::write(directory.data_directory.join("receipts-v1"), bytes).unwrap();
    fixture.start_node().await;
    for summary in fixture.wait_until_both_idle(0).await {
        assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000 + FORWARD_MSAT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn channel_is_closing_while_its_closing_transaction_is_searched() {
    let mut fixture = Fixture::start_with_anchors().await;
    let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
    fixture.send_action(fixture.incoming, action).await;
    fixture.wait_for_closing(fixture.incoming).await;
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.ledger.mine(3).await.unwrap();
    let behavior = Behavior::default().with_error("getblock", -1, "Block not found on disk");
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    fixture.start_node().await;
    let is_closing = |summary: &ChannelSummary| summary.phase == ChannelPhase::Closing;
    let summary = fixture.wait_for_summary(fixture.incoming, is_closing).await;
    assert_eq!(summary.close_reason.unwrap(), "the funding output is spent");
}
