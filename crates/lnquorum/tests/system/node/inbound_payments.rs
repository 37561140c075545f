//! What a node without its disk learns from the voters and the ledger before it settles an invoice.

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::StepRequest;
use lnquorum_node::PaymentStore;
use lnquorum_node::control::{ChannelPhase, ChannelSummary, Invoice};
use lnquorum_protocol::{
    HtlcPreimage, InboundPayment, InboundPaymentUpdate, IncomingHtlcId, Operation, PAYMENT_SLOT,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, HtlcChange, Payment, Resolution};

use super::fixture::{FORWARD_MSAT, Fixture, PUSH_SAT, wait_for_all_voters, wait_until};
use super::payments::take_over_node;
use crate::rotation::runbook::rotate_keys;

/// Kills the node with two pending parts, and returns the preimage and those parts.
async fn stop_with_two_parts() -> (Fixture, [u8; 32], Vec<IncomingHtlcId>) {
    let mut fixture = Fixture::start().await;
    // The node keeps both parts pending, because it waits for a third.
    let arguments = format!("invoice --amount-msat {}", 3 * FORWARD_MSAT);
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&arguments).await.unwrap()).unwrap();
    let (height, mut incoming_htlc_ids) = (fixture.ledger.mine(0).await.unwrap(), Vec::new());
    for (channel_id, expiry_blocks) in [(fixture.incoming, 20), (fixture.outgoing, 200)] {
        let part = Payment {
            payment_hash: Some(invoice.payment_hash),
            cltv_expiry: height + expiry_blocks,
            forward: None,
            ..fixture.build_forward(Resolution::Hold).await
        };
        (fixture.send_action(channel_id, ChannelAction::AddHtlc(part))).await;
        let slot = fixture.wait_until_idle(channel_id, 1).await.slot;
        incoming_htlc_ids.push(IncomingHtlcId { slot, htlc_id: 0 });
    }
    // The node delays its last certificates, without which the second part is revocable. Its own
    // inbound payment record would first deliver them to an update quorum, as this empty record does.
    let watchtower = fixture.connect_watchtower().await;
    for incoming_htlc_id in &incoming_htlc_ids {
        wait_until("an irrevocable part at the voters", async || {
            watchtower.list_records().await.ok()?;
            let state = watchtower.get_state(incoming_htlc_id.slot)?;
            let channel = state.channel.as_ref()?;
            channel.is_irrevocable(channel.htlcs.first()?).then_some(())
        })
        .await;
        watchtower
            .record_preimages(incoming_htlc_id.slot, &[])
            .await
            .unwrap();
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
    (fixture, preimage, incoming_htlc_ids)
}

/// Certifies an inbound payment record for `incoming_htlc_ids`, and with `is_published` records the preimage of the second. It kills the
/// watchtower, which would publish the inbound payment record.
async fn certify_inbound_payment(
    fixture: &mut Fixture,
    preimage: [u8; 32],
    incoming_htlc_ids: &[IncomingHtlcId],
    is_published: bool,
) {
    fixture.cluster.kill(Process::Watchtower);
    let identity = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .identity;
    let client = take_over_node(fixture).await;
    let inbound_payment = InboundPayment::encrypt(
        &preimage,
        incoming_htlc_ids.to_vec(),
        &identity,
        &client.get_settings(),
        &mut rand::rng(),
    );
    let update = InboundPaymentUpdate {
        added: vec![inbound_payment.into()],
        removed: Vec::new(),
    };
    wait_until("a certified receipt", async || {
        let request = StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![Operation::UpdateInboundPayments(update.clone())],
            step_metadata: Vec::new(),
            peer_nonce: None,
        };
        client.submit(request).await.ok()
    })
    .await;
    client.store_state_on_quorum(PAYMENT_SLOT).await.unwrap();
    if is_published {
        let record = HtlcPreimage {
            htlc_id: Some(0),
            preimage,
        };
        client
            .record_preimages(incoming_htlc_ids[1].slot, &[record])
            .await
            .unwrap();
    }
    client.shut_down().await;
}

/// Restarts the node without its disk, `downtime_blocks` after an inbound payment record whose first part expires in 20 blocks.
async fn restart_with_inbound_payment(is_published: bool, downtime_blocks: u32) -> Fixture {
    let (mut fixture, preimage, incoming_htlc_ids) = stop_with_two_parts().await;
    certify_inbound_payment(&mut fixture, preimage, &incoming_htlc_ids, is_published).await;
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.ledger.mine(downtime_blocks).await.unwrap();
    fixture.start_node().await;
    fixture
}

/// Waits until neither channel has an HTLC, and returns what each has received.
async fn list_received_msat(fixture: &Fixture) -> [u64; 2] {
    (fixture.wait_until_both_idle(0).await)
        .map(|summary| summary.local_balance_msat - PUSH_SAT * 1000)
}

#[tokio::test(flavor = "multi_thread")]
async fn late_inbound_payment_without_a_record_fails_each_part_one_block_before_its_expiry() {
    let mut fixture = restart_with_inbound_payment(false, 16).await;
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.wait_for_watchtower_state(true).await;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    fixture.wait_until_both_idle(1).await;
    fixture.ledger.mine(3).await.unwrap();
    fixture.wait_until_idle(fixture.incoming, 0).await;
    fixture.wait_until_idle(fixture.outgoing, 1).await;
    fixture.ledger.mine(180).await.unwrap();
    assert_eq!(list_received_msat(&fixture).await, [0; 2]);
}

/// A new payment needs 20 blocks, but a decided one is not checked again.
#[tokio::test(flavor = "multi_thread")]
async fn inbound_payment_within_19_blocks_of_an_expiry_fulfills_all_parts() {
    let fixture = restart_with_inbound_payment(false, 1).await;
    assert_eq!(list_received_msat(&fixture).await, [FORWARD_MSAT; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unpublished_inbound_payment_survives_a_rotation_that_replaces_two_devices() {
    let (mut fixture, preimage, incoming_htlc_ids) = stop_with_two_parts().await;
    certify_inbound_payment(&mut fixture, preimage, &incoming_htlc_ids, false).await;
    rotate_keys(&mut fixture.cluster, &[0, 1]);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.cluster.start_all().unwrap();
    fixture.start_node().await;
    assert_eq!(list_received_msat(&fixture).await, [FORWARD_MSAT; 2]);
}

/// The node's disk has the invoice but not its inbound payment record, like a standby's copy.
#[tokio::test(flavor = "multi_thread")]
async fn invoice_that_is_paid_by_an_inbound_payment_of_the_voters_refuses_a_second_payment() {
    let (mut fixture, preimage, incoming_htlc_ids) = stop_with_two_parts().await;
    certify_inbound_payment(&mut fixture, preimage, &incoming_htlc_ids, false).await;
    fixture.cluster.start(Process::Watchtower).unwrap();
    for _ in 0..2 {
        fixture.start_node().await;
        for summary in fixture.wait_until_both_idle(0).await {
            assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000 + FORWARD_MSAT);
        }
        let payment = Payment {
            payment_hash: Some(compute_payment_hash(&preimage)),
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
    let fixture = restart_with_inbound_payment(true, 1).await;
    assert_eq!(list_received_msat(&fixture).await, [FORWARD_MSAT; 2]);
}

/// Formats 1 to 3 fulfilled a part before any voter had the preimage of the others.
#[tokio::test(flavor = "multi_thread")]
async fn legacy_inbound_payment_with_a_finished_part_fulfills_the_other_parts() {
    let (mut fixture, preimage, mut incoming_htlc_ids) = stop_with_two_parts().await;
    // No state has this third part.
    incoming_htlc_ids.push(IncomingHtlcId {
        htlc_id: 1,
        ..incoming_htlc_ids[0]
    });
    let payment_hash = compute_payment_hash(&preimage);
    let bytes: Vec<_> = (incoming_htlc_ids.iter().zip(0u8..))
        .flat_map(|(incoming_htlc_id, index)| {
            borsh::to_vec(&(payment_hash, incoming_htlc_id, index, 3u8)).unwrap()
        })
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
