//! A replay never fails the channel, and a call with other arguments is no replay.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn older_calls_do_not_fail_the_channel() {
    let mut fixture = Fixture::start_with_channel().await;
    let (update, encoded) = build_addition(AMOUNT_MSAT, PREIMAGE);
    let validation = (fixture.validate_commitment(vec![update], vec![encoded])).await;
    // The state no longer shows which updates the commitment had, but the log does.
    fixture.restart_gateway(true).await;
    call_twice!(fixture, validate_holder_commitment, validation.clone()).unwrap();
    let signing = fixture.build_signing(Vec::new()).await;
    fixture.sign_commitment(Vec::new()).await.unwrap();
    fixture.send_update(update::Kind::Fail(0)).await;

    let before = fixture.get_channel().await;
    call_twice!(fixture, setup_channel, fixture.setup.clone()).unwrap();
    for keeps_log in [true, false] {
        fixture.restart_gateway(keeps_log).await;
        let result = call_twice!(fixture, validate_holder_commitment, validation.clone());
        assert_code(result, Code::FailedPrecondition);
        let result = call_twice!(fixture, sign_counterparty_commitment, signing.clone());
        assert_code(result, Code::FailedPrecondition);
        let result = (fixture.validate_revocation(0, fixture.peer.derive_secret(0))).await;
        assert_code(result, Code::FailedPrecondition);
        assert_eq!(fixture.get_channel().await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn held_commitment_that_the_peer_signs_again_is_a_replay() {
    let mut fixture = Fixture::start_with_channel().await;
    let (update, encoded) = build_addition(AMOUNT_MSAT, PREIMAGE);
    let first = (fixture.build_validation(vec![update], vec![encoded.clone()])).await;
    let second = fixture.build_validation(vec![update], vec![encoded]).await;
    assert_ne!(first.signatures, second.signatures);
    let held = call_twice!(fixture, validate_holder_commitment, first).unwrap();
    for keeps_log in [true, false] {
        fixture.restart_gateway(keeps_log).await;
        let replayed = call_twice!(fixture, validate_holder_commitment, second.clone());
        assert_eq!(replayed.unwrap(), held);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commitment_with_other_updates_or_signatures_is_no_replay() {
    let mut fixture = Fixture::start_with_channel().await;
    let (update, encoded) = build_addition(AMOUNT_MSAT, PREIMAGE);
    let request = fixture.build_validation(vec![update], vec![encoded]).await;
    call_twice!(fixture, validate_holder_commitment, request.clone()).unwrap();
    let mut others = [request.clone(), request.clone(), request];
    others[0].updates.clear();
    others[1].updates = wrap_updates(vec![build_addition(AMOUNT_MSAT + 1, PREIMAGE).1]);
    others[2].signatures.as_mut().unwrap().htlc_signatures[0][63] ^= 1;
    for other in others {
        let result = call_twice!(fixture, validate_holder_commitment, other);
        assert_code(result, Code::FailedPrecondition);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn signing_with_other_updates_is_no_replay() {
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let updates = vec![build_fulfillment(1, PREIMAGE), update::Kind::Fail(0)];
    let request = fixture.build_signing(updates).await;
    call_twice!(fixture, sign_counterparty_commitment, request.clone()).unwrap();
    let mut others = [request.clone(), request.clone(), request.clone()];
    others[0].updates.clear();
    others[1].updates.truncate(1);
    others[2].dropped_tickets = vec![9];
    for keeps_log in [true, false] {
        fixture.restart_gateway(keeps_log).await;
        for other in others.clone() {
            let result = call_twice!(fixture, sign_counterparty_commitment, other);
            assert_code(result, Code::FailedPrecondition);
        }
        call_twice!(fixture, sign_counterparty_commitment, request.clone()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn opening_with_other_terms_is_no_replay() {
    let mut fixture = Fixture::start_with_channel().await;
    let other_point = fixture.peer.derive_point(7).to_compressed().to_vec();
    let mut others = [(); 6].map(|()| fixture.setup.clone());
    others[0].push_msat -= 1000;
    others[1].feerate_per_kw += 1;
    others[2].is_funder = true;
    others[3].counterparty_node_id = other_point.clone();
    others[4].counterparty_first_point = other_point.clone();
    (others[5].counterparty_config.as_mut().unwrap()).to_self_delay += 1;
    let activation = proto::ActivateChannelRequest {
        slot: fixture.slot,
        counterparty_second_point: other_point,
    };
    for keeps_log in [true, false] {
        fixture.restart_gateway(keeps_log).await;
        for other in others.clone() {
            let result = call_twice!(fixture, setup_channel, other);
            assert_code(result, Code::FailedPrecondition);
        }
        let result = call_twice!(fixture, activate_channel, activation.clone());
        assert_code(result, Code::FailedPrecondition);
        call_twice!(fixture, setup_channel, fixture.setup.clone()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_circuit_does_not_tie_the_htlc_to_a_dead_offer_id() {
    use route_change::Kind;
    let mut fixture = Fixture::start_with_channel().await;
    receive_htlc(&mut fixture, PREIMAGE).await;
    let build_routing = |offer_id| {
        let circuit = Some(proto::Route {
            slot: fixture.slot,
            ticket: offer_id,
            amount_msat: AMOUNT_MSAT,
            cltv_expiry: 300,
        });
        Kind::RouteHtlc(proto::RouteHtlc {
            htlc_id: 0,
            route: circuit,
        })
    };
    let build_request = |kinds: Vec<Kind>| {
        let wrap = |kind| proto::RouteChange { kind: Some(kind) };
        let (slot, changes) = (fixture.slot, kinds.into_iter().map(wrap).collect());
        proto::UpdateRoutesRequest { slot, changes }
    };
    let unrouting = Kind::UnrouteHtlc(Default::default());
    for kinds in [
        vec![build_routing(1)],
        vec![Kind::CancelTicket(1)],
        vec![unrouting.clone(), build_routing(2)],
        vec![Kind::CancelTicket(2)],
        vec![unrouting],
        vec![Kind::ForgetRelease(1), Kind::ForgetRelease(2)],
        vec![Kind::CancelTicket(3), Kind::ForgetRelease(3)],
    ] {
        call_twice!(fixture, update_routes, build_request(kinds)).unwrap();
    }
    let result = call_twice!(
        fixture,
        update_routes,
        build_request(vec![build_routing(1)])
    );
    assert_code(result, Code::FailedPrecondition);
    let channel = fixture.get_channel().await;
    assert_eq!(
        (channel.released_tickets.len(), channel.next_ticket),
        (0, 4)
    );
    fixture.send_update(update::Kind::Fail(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn closee_gets_the_same_signature_again() {
    let mut fixture = Fixture::start_with_channel().await;
    let request = proto::ChannelRequest { slot: fixture.slot };
    let nonce = call_twice!(fixture, create_closing_nonce, request).unwrap();
    let request = super::contract::build_closing(&mut fixture, false, 500);
    let signature = call_twice!(fixture, sign_mutual_close, request.clone()).unwrap();
    assert_eq!(signature.nonce, nonce.nonce);
    // The nonce must not sign a second transaction.
    let other = proto::SignMutualCloseRequest {
        fee_sat: 600,
        ..request
    };
    let result = call_twice!(fixture, sign_mutual_close, other);
    assert_code(result, Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn approval_of_another_amount_is_no_replay() {
    let fixture = Fixture::start().await;
    let (directory, payment_hash) = (fixture.cluster.directory(), compute_payment_hash(&PREIMAGE));
    let [first, second] = [1000, 2000].map(|amount_msat| {
        let (file, hash) = (format!("payment{amount_msat}"), hex::encode(payment_hash));
        let admin_operation = format!("payment --payment-hash {hash} --amount-msat {amount_msat}");
        crate::admin::approve_admin_operation(directory, &file, &admin_operation);
        let approval = std::fs::read(directory.join(file)).unwrap();
        proto::UpdatePaymentRequest {
            payment_hash: payment_hash.into(),
            kind: Some(proto::update_payment_request::Kind::Approval(approval)),
        }
    });
    call_twice!(fixture, update_payment, first).unwrap();
    let result = call_twice!(fixture, update_payment, second);
    assert_code(result, Code::FailedPrecondition);
}
