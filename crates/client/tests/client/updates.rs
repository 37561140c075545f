//! Steps and outputs in a healthy cluster.

use std::sync::Arc;

use futures::future::join_all;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::{
    AdminOperation, Charge, ChargeSubject, DAY_S, Operation, PAYMENT_SLOT, Refusal, RemoteSecret,
    Rule, SecretClaim, Settings, Verdict,
};

use crate::channel::{
    TestChannel, build_offer, derive_peer_nonce, derive_peer_point, derive_peer_secret,
    start_with_channel,
};
use crate::cluster::{HEIGHT, NOW_S, wait_until};

#[tokio::test(start_paused = true)]
async fn concurrent_channels_update_and_all_voters_record_them() {
    for witness_count in [2, 0] {
        let (cluster, _, first) = start_with_channel(witness_count).await;
        // More channels than the slot pool holds.
        let channels = join_all((0..9).map(|_| TestChannel::open(&cluster, &first.client))).await;
        for _ in 0..3 {
            join_all(channels.iter().map(TestChannel::run_update)).await;
        }
        for channel in &channels {
            assert_eq!(channel.get_state().revoked_count, 3);
            let sequence = Some(channel.get_state().sequence);
            wait_until(|| {
                (0..5).all(|voter| cluster.get_sequence(voter, channel.slot) == sequence)
            })
            .await;
        }
        // The payment slot has a state too.
        assert_eq!(first.client.list_states().len(), 11);
        assert!(
            first
                .client
                .get_health()
                .voters
                .iter()
                .all(|voter| voter.fault_count == 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn commitment_with_more_htlcs_than_pooled_nonces_is_signed() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    channel
        .sign_remote(
            (0..100)
                .map(|offer_id| build_offer(offer_id, HEIGHT + 100))
                .collect(),
        )
        .await
        .unwrap();
    channel.store_secret_and_hold().await;
    assert_eq!(
        channel
            .get_state()
            .get_newest_local_commitment()
            .unwrap()
            .content
            .htlcs
            .len(),
        100
    );
}

#[tokio::test(start_paused = true)]
async fn rejected_step_changes_nothing() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    let before = channel.get_state();
    let Operation::StoreLocalCommitment {
        number,
        updates,
        mut signatures,
    } = channel.build_hold()
    else {
        unreachable!()
    };
    Arc::make_mut(&mut signatures).partial_signature.0[31] ^= 1;
    let error = channel
        .submit(
            vec![Operation::StoreLocalCommitment {
                number,
                updates,
                signatures,
            }],
            None,
        )
        .await
        .unwrap_err();
    assert!(
        matches!(&error, ClientError::Rejected(Refusal::Policy(violation)) if violation.rule == Rule::PeerSignature)
    );
    assert_eq!(
        channel
            .client
            .resume_slot(channel.slot)
            .await
            .unwrap()
            .state,
        before
    );
    channel.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn invalid_htlc_signature_is_named_in_every_batch() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    let offers = (0..65).map(|offer_id| build_offer(offer_id, HEIGHT + 100));
    channel.sign_remote(offers.collect()).await.unwrap();
    let store = Operation::StoreRemoteSecret {
        number: 0,
        secret: RemoteSecret(derive_peer_secret(0)),
        next_point: derive_peer_point(2),
        proof: None,
    };
    let hold = channel.build_hold_after(std::slice::from_ref(&store));
    for index in [0, 31, 32, 63, 64] {
        let mut invalid_hold = hold.clone();
        let Operation::StoreLocalCommitment { signatures, .. } = &mut invalid_hold else {
            unreachable!()
        };
        Arc::make_mut(signatures).htlc_signatures[index].0[63] ^= 1;
        let operations = vec![store.clone(), invalid_hold];
        let error = channel.submit(operations, None).await.unwrap_err();
        let expected = format!("an invalid one at index {index}");
        assert!(error.to_string().contains(&expected), "{error}");
    }
    channel.submit(vec![store, hold], None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn failed_sign_check_names_the_htlc_and_its_replacement_is_signed() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    let error = channel
        .sign_remote(vec![
            build_offer(0, HEIGHT + 100),
            build_offer(1, HEIGHT + 1),
        ])
        .await
        .unwrap_err();
    assert!(
        matches!(&error, ClientError::SignCheck { htlc_id: 1, violation } if violation.rule == Rule::ExpiryMargin)
    );
    assert_eq!(error.get_action(), Action::DropUpdate);
    let replacement = Operation::SignRemote {
        number: 1,
        updates: Vec::new(),
        dropped_htlc_ids: vec![1],
    };
    let step = channel
        .submit(vec![replacement], Some(derive_peer_nonce(1)))
        .await
        .unwrap();
    channel.verify_signatures(
        &step.signatures.unwrap().await.unwrap(),
        derive_peer_nonce(1),
    );
    channel.store_secret_and_hold().await;
}

#[tokio::test(start_paused = true)]
async fn outputs_are_repeated_and_claims_are_judged_after_a_reconnect() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    let (client, slot) = (&channel.client, channel.slot);
    channel.run_update().await;
    let first = client
        .sign_remote_commitment(slot, derive_peer_nonce(50))
        .await
        .unwrap();
    let second = client
        .sign_remote_commitment(slot, derive_peer_nonce(51))
        .await
        .unwrap();
    channel.verify_signatures(&second, derive_peer_nonce(51));
    assert_ne!(first.nonce, second.nonce);

    let secret = client.fetch_last_secret(slot).await.unwrap().secret;
    let claims = [(0, secret), (0, [9; 32]), (7, secret)];
    let checks = claims.map(|(number, secret)| {
        client.check_secret(SecretClaim {
            slot,
            number,
            secret: RemoteSecret(secret),
        })
    });
    assert_eq!(
        join_all(checks).await,
        [
            Ok(Verdict::Valid),
            Ok(Verdict::Invalid),
            Ok(Verdict::Future)
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn payment_slot_is_reserved_once_and_never_for_a_channel() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    assert_ne!(channel.slot, PAYMENT_SLOT);
    let state = channel.client.reserve_payment_slot().await.unwrap();
    assert_eq!(state.slot, PAYMENT_SLOT);
    assert_eq!(channel.client.reserve_payment_slot().await.unwrap(), state);
}

#[tokio::test(start_paused = true)]
async fn amendment_reaches_the_node_and_a_voter_that_was_down() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let watchtower = cluster.start_watchtower().await;
    cluster.crash_voter(6, true);
    let settings = Settings {
        version: 1,
        suspended: true,
        ..Settings::clone(&watchtower.get_settings())
    };
    assert_eq!(
        watchtower
            .submit_approval(cluster.approve_admin_operation(AdminOperation::Amend(settings)))
            .await,
        Ok(6)
    );
    wait_until(|| channel.client.get_settings().version == 1).await;
    cluster.connect_node(&channel.client, 6);
    let error = channel
        .sign_remote(vec![build_offer(0, HEIGHT + 100)])
        .await
        .unwrap_err();
    assert!(
        matches!(&error, ClientError::SignCheck { violation, .. } if violation.rule == Rule::Suspended)
    );
    wait_until(|| cluster.get_sequence(6, channel.slot) == Some(channel.get_state().sequence))
        .await;
}

#[tokio::test(start_paused = true)]
async fn charge_counts_until_a_day_after_its_validity() {
    for (age_s, is_signed) in [(DAY_S - 600, false), (DAY_S + 600, true)] {
        let (cluster, log, mut channel) = start_with_channel(2).await;
        let charge = Charge {
            subject: ChargeSubject::Payment {
                slot: channel.slot,
                offer_id: 999,
                payment_hash: [2; 32],
            },
            amount_msat: 1000
                * channel
                    .client
                    .get_settings()
                    .limits
                    .daily_spending_limit_sat,
            valid_until_s: NOW_S - age_s,
        };
        channel.add_charges(vec![charge]).await;
        channel.client.shut_down().await;
        channel.client = cluster.start_node(&log).await;
        match channel
            .sign_remote(vec![build_offer(1000, HEIGHT + 100)])
            .await
        {
            Err(ClientError::SignCheck { violation, .. }) if !is_signed => {
                assert_eq!(violation.rule, Rule::DailyLimit)
            }
            result => assert_eq!(result.is_ok(), is_signed, "{result:?}"),
        }
    }
}
