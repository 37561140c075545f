//! Calls that end before their work does: by a deadline, a lost quorum or a restart.

use std::time::Duration;

use lnquorum_protocol::PAYMENT_SLOT;
use lnquorum_testkit::link::LinkConditions;
use proto::channel_closing::Reason;
use proto::event::Kind;
use tokio::time::timeout;

use super::events::{EVENT_TIMEOUT, follow_events};
use super::fixture::VoterLinks;
use super::*;
use crate::node::fixture::wait_until;

const CALL_TIMEOUT: Duration = Duration::from_millis(50);
/// Longer than [`CALL_TIMEOUT`], so a call is cancelled in its first round.
const ROUND_TRIP: Duration = Duration::from_millis(200);
/// The gateway closes a channel this many blocks before an HTLC with a known preimage expires.
const FULFILL_MARGIN_BLOCKS: u32 = 17;
/// At a new block, the deadline check races the reload of all states, which can hide a stale one.
const HTLC_COUNT: u8 = 8;

#[derive(Clone, Copy, PartialEq)]
enum Interruption {
    Cancellation,
    QuorumLoss,
    Restart,
}

/// Gives every quorum a round trip of [`ROUND_TRIP`].
pub async fn delay_quorum(fixture: &mut Fixture) -> VoterLinks {
    let links = fixture.shape_device_links().await;
    links.set_conditions(LinkConditions {
        round_trip: ROUND_TRIP,
        ..LinkConditions::default()
    });
    links
}

/// Drops `call` after [`CALL_TIMEOUT`], which resets its HTTP/2 stream.
pub async fn cancel_call(call: impl Future) {
    drop(timeout(CALL_TIMEOUT, call).await);
}

/// Mines `block_count` blocks, and waits for the gateway's ledger view with a call that locks no slot.
async fn mine_and_synchronize(fixture: &Fixture, block_count: u32) {
    fixture.ledger.mine(block_count).await.unwrap();
    call_twice!(fixture, list_outputs, proto::ListOutputsRequest {}).unwrap();
}

async fn read_close_reason(fixture: &Fixture) -> Reason {
    let mut stream = follow_events(fixture, &[]).await;
    let event = timeout(EVENT_TIMEOUT, stream.message()).await;
    match event.expect("no event").unwrap().unwrap().kind {
        Some(Kind::Closing(closing)) => closing.reason(),
        other => panic!("expected a closing event, got {other:?}"),
    }
}

/// Receives and fulfills an HTLC. Returns the revocation that removes it from the state.
async fn prepare_last_revocation(
    fixture: &mut Fixture,
    htlc_id: u8,
    cltv_expiry: u32,
) -> proto::RevokeHolderCommitmentRequest {
    let preimage = [htlc_id; 32];
    let (update, encoded) = build_expiring_addition(AMOUNT_MSAT, preimage, cltv_expiry);
    fixture.receive_update(update, encoded).await;
    let fulfillment = build_fulfillment(htlc_id.into(), preimage);
    fixture.sign_commitment(vec![fulfillment]).await.unwrap();
    let validation = fixture.build_validation(Vec::new(), Vec::new()).await;
    call_twice!(fixture, validate_holder_commitment, validation.clone()).unwrap();
    proto::RevokeHolderCommitmentRequest {
        slot: fixture.slot,
        commitment_number: validation.commitment_number - 1,
    }
}

/// Interrupts the call that settles an HTLC, and mines to its deadline without another call on the slot.
async fn assert_settled_htlcs_close_no_channel(interruption: Interruption) {
    let mut fixture = Fixture::start_with_channel().await;
    // K devices stay reachable. A revocation is proposed only with its next point, which the gateway fetches
    // again if a device has connected since the first fetch, as after a restart.
    let (links, slot) = (fixture.shape_links([0, 5, 6]).await, fixture.slot);
    for htlc_id in 0..HTLC_COUNT {
        let height = fixture.ledger.mine(1).await.unwrap();
        let cltv_expiry = height + 60;
        let request = prepare_last_revocation(&mut fixture, htlc_id, cltv_expiry).await;
        let block_count = cltv_expiry - FULFILL_MARGIN_BLOCKS - 1 - height;
        mine_and_synchronize(&fixture, block_count).await;

        links.set_partitioned(true);
        let mut signer = fixture.signer.clone();
        let call = tokio::spawn(async move { signer.revoke_holder_commitment(request).await });
        wait_until("the pending revocation", async || {
            let record = fixture.observer.read_record(slot).await.ok()?;
            (!record.pending_steps.is_empty()).then_some(())
        })
        .await;
        match interruption {
            Interruption::Cancellation => call.abort(),
            Interruption::QuorumLoss => assert_code(call.await.unwrap(), Code::Unavailable),
            Interruption::Restart => fixture.stop_gateway().await,
        }
        if interruption == Interruption::Restart {
            links.set_partitioned(false);
            fixture.restart_gateway(true).await;
        } else {
            // These requests follow the reset of the cancelled stream on the connection.
            call_twice!(fixture, get_info, proto::GetInfoRequest {}).unwrap();
            links.set_partitioned(false);
        }
        let state = fixture.read_state().await;
        assert_eq!(state.get_channel().unwrap().htlcs.len(), 0);

        mine_and_synchronize(&fixture, 1).await;
        assert!(!fixture.get_channel().await.is_force_closing);
    }
    call_twice!(fixture, force_close, proto::ChannelRequest { slot }).unwrap();
    assert_eq!(read_close_reason(&fixture).await, Reason::Requested);
}

#[tokio::test(flavor = "multi_thread")]
async fn htlc_that_a_cancelled_call_settles_closes_no_channel() {
    assert_settled_htlcs_close_no_channel(Interruption::Cancellation).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn htlc_that_is_settled_after_a_lost_quorum_closes_no_channel() {
    assert_settled_htlcs_close_no_channel(Interruption::QuorumLoss).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn htlc_that_is_settled_after_a_restart_closes_no_channel() {
    assert_settled_htlcs_close_no_channel(Interruption::Restart).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_mutual_close_of_the_closee_can_be_repeated() {
    let mut fixture = Fixture::start_with_channel().await;
    let (_links, slot) = (delay_quorum(&mut fixture).await, fixture.slot);
    let mut request = proto::SignMutualCloseRequest {
        slot,
        is_closer: true,
        counterparty_script: fixture.peer.build_payout_script().into_bytes(),
        fee_sat: 500,
        counterparty_nonce: fixture.peer.generate_nonce().unwrap().to_bytes().into(),
        ..Default::default()
    };
    call_twice!(
        fixture,
        create_closing_nonce,
        proto::ChannelRequest { slot }
    )
    .unwrap();
    // This call takes the last step, so the closee's first round is the one that uses its nonce.
    call_twice!(fixture, sign_mutual_close, request.clone()).unwrap();
    request.is_closer = false;
    cancel_call(fixture.signer.sign_mutual_close(request.clone())).await;
    call_twice!(fixture, sign_mutual_close, request).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn resolver_finishes_a_cancelled_force_close() {
    let mut fixture = Fixture::start_with_channel().await;
    let (_links, slot) = (delay_quorum(&mut fixture).await, fixture.slot);
    // A call can be cancelled before it reaches the gateway.
    wait_until("the broadcast of the commitment", async || {
        let mut signer = fixture.signer.clone();
        cancel_call(signer.force_close(proto::ChannelRequest { slot })).await;
        (fixture.ledger.get_mempool_size().await.unwrap() > 0).then_some(())
    })
    .await;
    assert_eq!(read_close_reason(&fixture).await, Reason::Requested);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_reservation_takes_no_second_slot() {
    let mut fixture = Fixture::start().await;
    let _links = delay_quorum(&mut fixture).await;
    let [first, second] = [1, 2].map(|id| proto::NewChannelRequest {
        request_id: vec![id],
    });
    let first_slot = call_twice!(fixture, new_channel, first).unwrap().slot;
    cancel_call(fixture.signer.new_channel(second.clone())).await;
    let second_slot = call_twice!(fixture, new_channel, second).unwrap().slot;
    fixture.slot = second_slot;
    fixture.read_state().await;
    let records = fixture.observer.list_records().await.unwrap();
    let slots = (records.iter().flat_map(|record| &record.certified))
        .map(|certified| certified.state.slot)
        .filter(|&slot| slot != PAYMENT_SLOT);
    assert_eq!(Vec::from_iter(slots), [first_slot, second_slot]);
}
