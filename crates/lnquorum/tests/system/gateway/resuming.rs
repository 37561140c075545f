//! `GetChannel` has all that a node with an empty disk needs.

use std::time::Duration;

use lnquorum_testkit::link::{LinkConditions, ShapedLink};

use super::contract::{build_closing, build_offer};
use super::*;
use crate::node::fixture::wait_until;

const ROUND_TRIP: Duration = Duration::from_millis(100);
const VOTER_COUNT: u8 = 7;

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_suffices_to_retransmit_a_commitment() {
    let mut fixture = Fixture::start_with(|options| {
        options.limits.daily_spending_limit_sat = AMOUNT_MSAT / 1000;
    })
    .await;
    fixture.open_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let expiry = fixture.ledger.mine(0).await.unwrap() + 100;
    let updates = vec![build_fulfillment(0, PREIMAGE), build_offer(4, expiry)];
    let signing = fixture.build_signing(updates).await;
    call_twice!(fixture, sign_counterparty_commitment, signing.clone()).unwrap();
    fixture.restart_gateway(false).await;

    let (channel, setup) = (fixture.get_channel().await, &fixture.setup);
    let restored = proto::SetupChannelRequest {
        slot: channel.slot,
        counterparty_node_id: channel.counterparty_node_id.clone(),
        is_funder: channel.is_funder,
        funding_outpoint: channel.funding_outpoint.clone(),
        funding_sat: channel.funding_sat,
        push_msat: channel.holder_balance_msat,
        push_approval: Vec::new(),
        feerate_per_kw: channel.feerate_per_kw,
        holder_config: channel.holder_config,
        counterparty_config: channel.counterparty_config,
        counterparty_keys: channel.counterparty_keys.clone(),
        counterparty_first_point: setup.counterparty_first_point.clone(),
    };
    assert_eq!(&restored, setup);
    let derive_point = |number| fixture.peer.derive_point(number).to_compressed();
    assert_eq!(channel.counterparty_points, [1, 2].map(derive_point));
    assert_eq!(channel.phase(), proto::channel::Phase::Ready);
    assert_eq!(channel.next_incoming_htlc_id, 1);
    let removal = channel.htlcs[0].removal.as_ref().unwrap();
    assert_eq!(removal.stage(), proto::Stage::Proposed);
    assert_eq!(removal.preimage, PREIMAGE);
    assert_eq!(channel.unacknowledged_updates, signing.updates);
    assert!(!channel.is_force_closing && !channel.is_ledger_stale);

    let retransmission = proto::SignCounterpartyCommitmentRequest {
        slot: channel.slot,
        commitment_number: channel.next_counterparty_commitment_number - 1,
        updates: channel.unacknowledged_updates,
        counterparty_nonce: fixture.peer.generate_nonce().unwrap().to_bytes().into(),
        dropped_tickets: Vec::new(),
    };
    call_twice!(fixture, sign_counterparty_commitment, retransmission).unwrap();
    let revocation = fixture.validate_revocation(1, fixture.peer.derive_secret(1));
    assert_eq!(revocation.await.unwrap().unacknowledged_updates, []);
    fixture.validate_commitment(Vec::new(), Vec::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_takes_ownership_once_without_a_call() {
    let mut fixture = Fixture::start_with_channel().await;
    let before = fixture.read_state().await;
    fixture.restart_gateway(false).await;
    wait_until("the step without effect", async || {
        (fixture.read_state().await.sequence > before.sequence).then_some(())
    })
    .await;
    fixture.get_channel().await;
    assert_eq!(fixture.read_state().await.sequence, before.sequence + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_takes_ownership_of_the_payment_slot() {
    let mut fixture = Fixture::start().await;
    let removal = proto::UpdatePaymentRequest {
        payment_hash: vec![1; 32],
        kind: Some(proto::update_payment_request::Kind::RemovePayment(true)),
    };
    call_twice!(fixture, update_payment, removal.clone()).unwrap();
    fixture.restart_gateway(false).await;
    call_twice!(fixture, update_payment, removal).unwrap();
    fixture.slot = lnquorum_protocol::PAYMENT_SLOT;
    assert_eq!(fixture.read_state().await.sequence, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_shows_each_phase_of_a_mutual_close() {
    let mut fixture = Fixture::start_with_channel().await;
    assert!(!fixture.get_channel().await.has_sent_shutdown);
    let request = proto::ChannelRequest { slot: fixture.slot };
    call_twice!(fixture, create_closing_nonce, request).unwrap();
    fixture.restart_gateway(false).await;
    let channel = fixture.get_channel().await;
    assert!(channel.has_sent_shutdown && channel.phase() == proto::channel::Phase::Ready);
    let request = build_closing(&mut fixture, true, 500);
    call_twice!(fixture, sign_mutual_close, request).unwrap();
    let channel = fixture.get_channel().await;
    assert_eq!(channel.phase(), proto::channel::Phase::Shutdown);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_gateway_shows_a_close_by_the_watchtower() {
    let fixture = Fixture::start_with_channel().await;
    let watchtower = fixture.cluster.load_coordinator(Name::Watchtower(0));
    let watchtower = Client::connect(&watchtower.unwrap()).await.unwrap();
    wait_until("the watchtower's close", async || {
        watchtower.force_close(fixture.slot).await.ok()
    })
    .await;
    assert!(fixture.get_channel().await.is_force_closing);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_shows_a_close_by_the_peer() {
    let mut fixture = Fixture::start_with_channel().await;
    let commitment = fixture.peer.commitments[0].transaction.clone();
    let rpc = fixture.ledger.get_rpc();
    rpc.send_transaction(&commitment).await.unwrap();
    fixture.ledger.mine(6).await.unwrap();
    fixture.restart_gateway(false).await;
    let channel = wait_until("a current ledger view", async || {
        Some(fixture.get_channel().await).filter(|channel| !channel.is_ledger_stale)
    })
    .await;
    assert_eq!(
        channel.closing_transaction,
        consensus::serialize(&commitment)
    );
    assert_eq!(
        (channel.closing_depth, channel.is_force_closing),
        (6, false)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_gateway_neither_answers_nor_refuses_from_its_state() {
    let mut fixture = Fixture::start_with_channel().await;
    let (slot, mut replaced) = (fixture.slot, fixture.signer.clone());
    let _replaced_server = fixture.start_successor().await;
    receive_htlc(&mut fixture, PREIMAGE).await;

    let result = replaced.list_channels(proto::ListChannelsRequest {}).await;
    assert_code(result, Code::Unavailable);
    // The replaced gateway has seen neither commitment 1.
    let signing = fixture.build_signing(vec![update::Kind::Fail(0)]).await;
    let result = replaced.sign_counterparty_commitment(signing).await;
    assert_code(result, Code::Unavailable);
    let result = replaced.setup_channel(fixture.setup.clone()).await;
    assert_code(result, Code::Unavailable);
    let result = replaced.get_channel(proto::ChannelRequest { slot }).await;
    assert_code(result, Code::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_gateway_does_not_report_a_payment_as_removed() {
    let mut fixture = Fixture::start_with_channel().await;
    let mut replaced = fixture.signer.clone();
    let removal = proto::UpdatePaymentRequest {
        payment_hash: vec![1; 32],
        kind: Some(proto::update_payment_request::Kind::RemovePayment(true)),
    };
    replaced.update_payment(removal.clone()).await.unwrap();
    let _replaced_server = fixture.start_successor().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    assert_code(replaced.update_payment(removal).await, Code::Unavailable);
}

/// Restarts the gateway with an empty disk, behind new links to all voters. Dropping `links` first
/// discards the certificate of the last step, which is in transit for half of [`ROUND_TRIP`].
async fn restart_without_certificate(fixture: &mut Fixture, links: &mut Vec<ShapedLink>) {
    let conditions = LinkConditions {
        round_trip: ROUND_TRIP,
        ..LinkConditions::default()
    };
    links.clear();
    for voter in 0..VOTER_COUNT {
        let address = fixture.cluster.get_voter_address(voter);
        let link = ShapedLink::start(address, conditions, 0).unwrap();
        (fixture.cluster.set_dial_address(voter, link.get_address())).unwrap();
        links.push(link);
    }
    fixture.restart_gateway(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answered_step_is_visible_after_its_certificate_is_lost() {
    let (mut fixture, mut links) = (Fixture::start().await, Vec::new());
    restart_without_certificate(&mut fixture, &mut links).await;

    let request = proto::NewChannelRequest {
        request_id: vec![1],
    };
    fixture.slot = call_until_final!(fixture, new_channel, request)
        .unwrap()
        .slot;
    restart_without_certificate(&mut fixture, &mut links).await;
    let slot = fixture.slot;
    let build = proto::BuildFundingRequest {
        slot,
        counterparty_funding_key: fixture.peer.derive_point(0).to_compressed().into(),
        ..Default::default()
    };
    call_twice!(fixture, build_funding, build).unwrap();

    let fund = async |_: &Fixture, _: &_, _| bitcoin::OutPoint::new(Hash::all_zeros(), 0);
    fixture.prepare_setup(ChannelOptions::default(), fund).await;
    call_until_final!(fixture, setup_channel, fixture.setup.clone()).unwrap();
    restart_without_certificate(&mut fixture, &mut links).await;
    let listing = call_until_final!(fixture, list_channels, proto::ListChannelsRequest {});
    assert_eq!(listing.unwrap().slots, [slot]);

    let validation = fixture.build_validation(Vec::new(), Vec::new()).await;
    call_until_final!(fixture, validate_holder_commitment, validation).unwrap();
    restart_without_certificate(&mut fixture, &mut links).await;
    call_twice!(fixture, force_close, proto::ChannelRequest { slot }).unwrap();
}
