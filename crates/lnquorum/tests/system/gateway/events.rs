//! The gateway's resolver, without a watchtower, and the stream of its events.

use std::time::Duration;

use lnquorum_channel::Claim;
use proto::channel_closing::Reason;
use proto::event::Kind;
use proto::output_spent::Type;
use tokio::time::timeout;
use tonic::Streaming;

use super::*;

pub const EVENT_TIMEOUT: Duration = Duration::from_secs(120);
const MEMPOOL_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn follow_events(fixture: &Fixture, cursor: &[u8]) -> Streaming<proto::Event> {
    let request = proto::FollowEventsRequest {
        cursor: cursor.into(),
    };
    call_twice!(fixture, follow_events, request).unwrap()
}

/// Returns the events after `cursor`, up to the first that satisfies `is_last`. Meanwhile it confirms
/// each transaction that enters the mempool, at depth.
async fn read_events_until(
    fixture: &Fixture,
    cursor: &[u8],
    is_last: impl Fn(&Kind) -> bool,
) -> Vec<proto::Event> {
    let (mut stream, mut events) = (follow_events(fixture, cursor).await, Vec::new());
    let read = async {
        loop {
            if let Ok(event) = timeout(MEMPOOL_POLL_INTERVAL, stream.message()).await {
                let event = event.unwrap().unwrap();
                assert_eq!(event.slot, fixture.slot);
                events.push(event.clone());
                if is_last(&event.kind.unwrap()) {
                    return;
                }
            } else if fixture.ledger.get_mempool_size().await.unwrap() > 0 {
                fixture.ledger.mine_mempool().await.unwrap();
                // Empty blocks, because a later transaction in them would stay below the depth.
                for _ in 0..2 {
                    fixture.ledger.mine_transactions(&[]).await.unwrap();
                }
            }
        }
    };
    assert!(timeout(EVENT_TIMEOUT, read).await.is_ok(), "{events:?}");
    events
}

fn list_spend_types(events: &[proto::Event]) -> Vec<Type> {
    let mut types = Vec::from_iter(events.iter().filter_map(|event| match &event.kind {
        Some(Kind::OutputSpent(spent)) => Some(spent.spend_type()),
        _ => None,
    }));
    types.sort();
    types
}

fn is_resolved(kind: &Kind) -> bool {
    matches!(kind, Kind::Resolved(_))
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_punishes_a_breach_and_its_stream_resumes_after_a_restart() {
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let revoked = fixture.peer.commitments[0].transaction.clone();
    fixture.ledger.mine_transactions(&[revoked]).await.unwrap();
    let events = read_events_until(&fixture, &[], is_resolved).await;
    let expected = [Type::RevokedCommitment, Type::Sweep, Type::Penalty];
    assert_eq!(list_spend_types(&events), expected);
    assert_eq!(
        read_events_until(&fixture, &events[1].cursor, is_resolved).await,
        events[2..]
    );

    let cursor = &events.last().unwrap().cursor;
    for cursor in [vec![1], [&cursor[..16], &[0xff; 8]].concat()] {
        let request = proto::FollowEventsRequest { cursor };
        assert_code(
            call_twice!(fixture, follow_events, request),
            Code::InvalidArgument,
        );
    }
    // After 100 blocks, the voters delete the breach's secret.
    for (block_count, keeps_log) in [(0, true), (0, false), (110, true), (0, false)] {
        fixture.ledger.mine(block_count).await.unwrap();
        fixture.restart_gateway(keeps_log).await;
        let repeated = read_events_until(&fixture, cursor, is_resolved).await;
        assert_eq!(list_spend_types(&repeated), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_streams_the_preimage_of_a_forward_and_claims_its_incoming_htlc() {
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let (slot, offer_id, cltv_expiry) = (fixture.slot, 5, 300);
    let circuit = Some(proto::Route {
        slot,
        ticket: offer_id,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry,
    });
    fixture
        .change_circuit(route_change::Kind::RouteHtlc(proto::RouteHtlc {
            htlc_id: 0,
            route: circuit,
        }))
        .await;
    let backing = Some(proto::Backing {
        ticket: offer_id,
        source_slot: slot,
        ..Default::default()
    });
    let payment_hash = compute_payment_hash(&PREIMAGE).into();
    let offer = proto::AddHtlc {
        amount_msat: AMOUNT_MSAT,
        payment_hash,
        cltv_expiry,
        backing,
    };
    fixture.send_update(update::Kind::Add(offer)).await;

    let (state, peer) = (fixture.read_state().await, &fixture.peer);
    let commitment = peer.commitments[2].transaction.clone();
    let htlcs = &peer.commitments[2].commitment.htlcs;
    let index = htlcs
        .iter()
        .position(|output| output.htlc.cltv_expiry == cltv_expiry)
        .unwrap();
    let remote_signature = peer.commitments[2].signatures.htlc_signatures[index];
    let claim = Claim::HtlcSuccess {
        preimage: PREIMAGE,
        cltv_expiry,
        remote_signature,
    };
    let claim = peer
        .build_claim(&state, &commitment, &claim, peer.derive_point(2), None)
        .unwrap();
    fixture
        .ledger
        .mine_transactions(&[commitment])
        .await
        .unwrap();
    fixture.ledger.mine_transactions(&[claim]).await.unwrap();
    let events = read_events_until(&fixture, &[], is_resolved).await;
    let fulfilled = Kind::HtlcFulfilled(proto::HtlcFulfilled {
        backing,
        preimage: PREIMAGE.into(),
        is_uncertain: false,
    });
    assert!(
        events
            .iter()
            .any(|event| event.kind.as_ref() == Some(&fulfilled))
    );
    let expected = [
        Type::Other,
        Type::CounterpartyCommitment,
        Type::Sweep,
        Type::Sweep,
    ];
    assert_eq!(list_spend_types(&events), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_closes_before_an_htlc_with_a_recorded_preimage_expires() {
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let request = proto::RecordPreimageRequest {
        slot: fixture.slot,
        preimage: PREIMAGE.into(),
        htlc_id: Some(0),
    };
    call_twice!(fixture, record_preimage, request).unwrap();
    fixture.restart_gateway(true).await;
    let height = fixture.ledger.mine(1).await.unwrap();
    fixture
        .ledger
        .mine(INCOMING_EXPIRY - 17 - height)
        .await
        .unwrap();
    let events = read_events_until(&fixture, &[], |kind| {
        matches!(kind, Kind::CloseConfirmed(_))
    })
    .await;
    let reason = Reason::HtlcDeadline.into();
    assert_eq!(
        events[0].kind,
        Some(Kind::Closing(proto::ChannelClosing { reason }))
    );
    assert_eq!(list_spend_types(&events), [Type::HolderCommitment]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_gateway_ends_its_streams() {
    let mut fixture = Fixture::start_with_channel().await;
    let mut stream = follow_events(&fixture, &[]).await;
    let _replaced = fixture.start_successor().await;
    fixture.get_channel().await;
    assert_code(
        timeout(EVENT_TIMEOUT, stream.message()).await.unwrap(),
        Code::Unavailable,
    );
}
