//! `UpdateChannel`, on a cluster with merged steps and on one without.

use lnquorum_protocol::{RemoteSecret, Transition};

use super::contract::build_offer;
use super::*;

/// Starts a 3-of-5 cluster with a channel. Only two witnesses allow merged steps.
async fn start_with_witnesses(witness_count: u8) -> Fixture {
    let configure = |options: &mut ClusterOptions| options.witness_count = Some(witness_count);
    let mut fixture = Fixture::start_with(configure).await;
    fixture.open_channel().await;
    fixture
}

/// Returns the call that answers the peer's offer of an HTLC in our commitment 1.
pub async fn build_answer(fixture: &mut Fixture) -> proto::UpdateChannelRequest {
    let (update, encoded) = build_addition(AMOUNT_MSAT, PREIMAGE);
    proto::UpdateChannelRequest {
        slot: fixture.slot,
        holder_commitment: Some(fixture.build_validation(vec![update], vec![encoded]).await),
        holder_revocation: Some(Default::default()),
        counterparty_commitment: Some(fixture.build_signing(Vec::new()).await),
        ..Default::default()
    }
}

/// Returns the call that answers the peer's next revocation, followed by a commitment with `updates`.
async fn build_exchange(
    fixture: &mut Fixture,
    (updates, encoded): (Vec<RemoteUpdate>, Vec<update::Kind>),
) -> proto::UpdateChannelRequest {
    let (state, observer) = (fixture.read_state().await, &fixture.observer);
    let number = state.get_channel().unwrap().history.count;
    let secret = fixture.peer.derive_secret(number);
    let store = [Operation::StoreRemoteSecret {
        number,
        secret: RemoteSecret(secret),
        next_point: fixture.peer.derive_point(number + 2),
        proof: None,
    }];
    let (settings, parent) = (observer.get_settings(), Some((&*state, [0; 32])));
    let stored = Transition::compute(observer.cluster(), &settings, state.slot, parent, &store);
    proto::UpdateChannelRequest {
        slot: fixture.slot,
        counterparty_revocation: Some(fixture.build_revocation(number, secret)),
        holder_commitment: Some(fixture.build_validation_on(
            &stored.unwrap().state,
            updates,
            encoded,
        )),
        holder_revocation: Some(proto::RevokeHolderCommitmentRequest {
            slot: 0,
            commitment_number: state.revoked_count,
        }),
        ..Default::default()
    }
}

/// Makes the call twice, has the peer verify its outputs, and returns the channel and the step count.
pub async fn run_update(
    fixture: &mut Fixture,
    request: proto::UpdateChannelRequest,
) -> (proto::Channel, u64) {
    // The count excludes the step without effect that follows a restart.
    fixture.get_channel().await;
    let sequence = fixture.read_state().await.sequence;
    let response = call_twice!(fixture, update_channel, request.clone()).unwrap();
    let state = fixture.read_state().await;
    if let Some(revoked) = request.holder_revocation {
        let (number, revocation) = (
            revoked.commitment_number,
            response.holder_revocation.unwrap(),
        );
        let secret = revocation.per_commitment_secret.try_into().unwrap();
        assert!(
            state
                .get_point(number)
                .unwrap()
                .point
                .matches_secret(&secret)
        );
        assert_eq!(
            revocation.next.unwrap().per_commitment_point,
            state.get_point(number + 2).unwrap().point.to_compressed()
        );
    }
    if let Some(signing) = request.counterparty_commitment {
        let signatures = response.counterparty_commitment.unwrap();
        fixture.verify_signatures(&signing, signatures).await;
    }
    (response.channel.unwrap(), state.sequence - sequence)
}

async fn receive_payment(witness_count: u8, expected_step_count: u64) {
    let mut fixture = start_with_witnesses(witness_count).await;
    let request = build_answer(&mut fixture).await;
    assert_eq!(
        run_update(&mut fixture, request).await.1,
        expected_step_count
    );

    // All five parts: HTLC 0 becomes irrevocable and is fulfilled, and HTLC 1 arrives.
    let (update, encoded) = build_addition(2 * AMOUNT_MSAT, [8; 32]);
    let mut request = build_exchange(&mut fixture, (vec![update], vec![encoded])).await;
    let kind = Some(route_change::Kind::CancelTicket(3));
    request.route_changes = vec![proto::RouteChange { kind }];
    let fulfillment = vec![build_fulfillment(0, PREIMAGE)];
    request.counterparty_commitment = Some(fixture.build_signing(fulfillment).await);
    let (channel, step_count) = run_update(&mut fixture, request.clone()).await;
    assert_eq!(step_count, expected_step_count);
    assert_eq!(channel.released_tickets, [3]);
    assert!(!channel.revoked_after_signing);

    fixture.restart_gateway(true).await;
    assert_eq!(
        run_update(&mut fixture, request.clone()).await,
        (channel, 0)
    );
    // Without the log, the retransmission that GetChannel describes is still a replay.
    fixture.restart_gateway(false).await;
    let updates = fixture.get_channel().await.unacknowledged_updates;
    let retransmission = proto::UpdateChannelRequest {
        slot: fixture.slot,
        holder_revocation: request.holder_revocation,
        counterparty_commitment: Some(proto::SignCounterpartyCommitmentRequest {
            updates,
            ..request.counterparty_commitment.clone().unwrap()
        }),
        ..Default::default()
    };
    assert_eq!(run_update(&mut fixture, retransmission).await.1, 0);
    assert_eq!(run_update(&mut fixture, request.clone()).await.1, 0);
    let mut other = request.holder_commitment.clone().unwrap();
    other.updates = wrap_updates(vec![build_addition(AMOUNT_MSAT, [8; 32]).1]);
    let result = call_twice!(fixture, validate_holder_commitment, other);
    assert_code(result, Code::FailedPrecondition);

    let last = build_exchange(&mut fixture, Default::default()).await;
    let (channel, step_count) = run_update(&mut fixture, last).await;
    assert_eq!(step_count, expected_step_count);
    assert_eq!(
        (channel.holder_balance_msat, channel.htlcs.len()),
        (ChannelOptions::default().push_msat + AMOUNT_MSAT, 1)
    );
    let result = call_twice!(fixture, update_channel, request);
    assert_code(result, Code::FailedPrecondition);

    let request = proto::ChannelRequest { slot: fixture.slot };
    let close = call_twice!(fixture, force_close, request).unwrap();
    let transaction: Transaction = consensus::deserialize(&close.transaction).unwrap();
    let mut values = transaction
        .output
        .iter()
        .map(|output| output.value.to_sat());
    assert!(values.any(|value_sat| value_sat == channel.holder_balance_msat / 1000));
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_update_is_one_merged_step() {
    receive_payment(2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_update_is_two_steps_without_witnesses() {
    receive_payment(0, 2).await;
}

async fn refuse_each_part(witness_count: u8) {
    let mut fixture = start_with_witnesses(witness_count).await;
    let request = build_answer(&mut fixture).await;
    run_update(&mut fixture, request).await;
    let mut valid = build_exchange(&mut fixture, Default::default()).await;
    valid.counterparty_commitment = Some(fixture.build_signing(Vec::new()).await);
    let expiry = fixture.ledger.mine(0).await.unwrap() + 1;
    let sequence = fixture.read_state().await.sequence;

    let mut requests = [(); 9].map(|()| valid.clone());
    requests[0].route_changes = vec![proto::RouteChange { kind: None }];
    requests[1].holder_revocation.as_mut().unwrap().slot = fixture.slot + 1;
    for (index, update) in [(2, update::Kind::Fail(9)), (3, build_offer(0, expiry))] {
        let signing = requests[index].counterparty_commitment.as_mut().unwrap();
        signing.updates = wrap_updates(vec![update]);
    }
    let circuit = Some(proto::Route {
        slot: fixture.slot,
        ..Default::default()
    });
    let kind = Some(route_change::Kind::RouteHtlc(proto::RouteHtlc {
        htlc_id: 9,
        route: circuit,
    }));
    requests[4].route_changes = vec![proto::RouteChange { kind }];
    requests[5]
        .holder_revocation
        .as_mut()
        .unwrap()
        .commitment_number += 1;
    (requests[6].counterparty_revocation.as_mut().unwrap()).per_commitment_secret = vec![1; 32];
    requests[7].holder_commitment.as_mut().unwrap().updates =
        wrap_updates(vec![update::Kind::Fail(9)]);
    let commitment = requests[8].holder_commitment.as_mut().unwrap();
    commitment.signatures.as_mut().unwrap().partial_signature[31] ^= 1;
    for (index, request) in requests.into_iter().enumerate() {
        let expected = match index {
            0..2 => Code::InvalidArgument,
            2..6 => Code::FailedPrecondition,
            _ => Code::Aborted,
        };
        let status = call_twice!(fixture, update_channel, request).unwrap_err();
        assert_eq!(status.code(), expected, "{index}: {}", status.message());
        assert_eq!(
            status.metadata().contains_key("lnquorum-ticket"),
            index == 3
        );
        assert_eq!(fixture.read_state().await.sequence, sequence, "{index}");
    }
    run_update(&mut fixture, valid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_part_changes_nothing_in_a_merged_step() {
    refuse_each_part(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_part_changes_nothing_in_two_steps() {
    refuse_each_part(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn call_continues_after_the_parts_that_took_effect() {
    let mut fixture = start_with_witnesses(0).await;
    let request = build_answer(&mut fixture).await;
    let first_step = request.holder_commitment.clone().unwrap();
    call_twice!(fixture, validate_holder_commitment, first_step).unwrap();
    fixture.restart_gateway(false).await;
    assert_eq!(run_update(&mut fixture, request).await.1, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn crossing_commitment_precedes_the_revocation() {
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let signing = fixture.build_signing(vec![update::Kind::Fail(0)]).await;
    call_twice!(fixture, sign_counterparty_commitment, signing).unwrap();
    // The peer signs before it has seen our failure, so its commitment still has HTLC 0.
    let (update, encoded) = build_addition(AMOUNT_MSAT, [8; 32]);
    let mut request = proto::UpdateChannelRequest {
        holder_commitment: Some(fixture.build_validation(vec![update], vec![encoded]).await),
        counterparty_commitment: Some(fixture.build_signing(Vec::new()).await),
        ..build_exchange(&mut fixture, Default::default()).await
    };
    let result = call_twice!(fixture, update_channel, request.clone());
    assert_code(result, Code::Aborted);
    request.is_commitment_first = true;
    let (channel, step_count) = run_update(&mut fixture, request).await;
    assert_eq!((channel.htlcs.len(), step_count), (2, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn offer_that_only_the_devices_refuse_is_replaced_by_the_same_call() {
    let mut fixture = Fixture::start_with(|options| {
        options.limits.daily_spending_limit_sat = AMOUNT_MSAT / 1000;
    })
    .await;
    fixture.open_channel().await;
    let expiry = fixture.ledger.mine(0).await.unwrap() + 100;
    let mut request = build_answer(&mut fixture).await;
    request.counterparty_commitment.as_mut().unwrap().updates =
        wrap_updates(vec![build_offer(0, expiry), build_offer(1, expiry)]);
    let first = fixture.signer.update_channel(request.clone());
    assert_code(first.await, Code::Unavailable);
    let status = call_twice!(fixture, update_channel, request.clone()).unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition);
    assert_eq!(status.metadata().get("lnquorum-htlc-id").unwrap(), "1");
    let signing = request.counterparty_commitment.as_mut().unwrap();
    (signing.updates, signing.dropped_tickets) = (Vec::new(), vec![1]);
    let (channel, _) = run_update(&mut fixture, request.clone()).await;
    assert_eq!(channel.htlcs.len(), 2);
    fixture.restart_gateway(false).await;
    assert_eq!(run_update(&mut fixture, request).await, (channel, 0));
}
