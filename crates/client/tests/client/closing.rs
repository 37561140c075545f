//! Force closes, mutual closes and spends.

use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use lnquorum_channel::{ClosingProposal, ClosingVariant, Side};
use lnquorum_client::ClientError;
use lnquorum_protocol::spend::{Account, Purpose, SpendRequest, WalletInput};
use lnquorum_protocol::{
    AdminOperation, Closing, Operation, Refusal, Request, Response, SigningTarget, Withdrawal,
    WithdrawalPart,
};
use tokio::time::sleep;

use crate::channel::{TestChannel, derive_peer_nonce, start_with_channel};
use crate::cluster::{TestCluster, measure};

#[tokio::test(start_paused = true)]
async fn force_close_succeeds_with_one_withholding_and_one_lying_device() {
    for witness_count in [2, 0] {
        let (cluster, _, channel) = start_with_channel(witness_count).await;
        channel.run_update().await;
        cluster.set_hook(0, |_, _| None);
        cluster.set_hook(1, |_, mut response| {
            match &mut response {
                Response::CloseShare(share) => share.0[31] ^= 1,
                Response::CloseVote(vote) => vote.attestation.signature.0[0] ^= 1,
                _ => {}
            }
            Some(response)
        });
        let close = channel.client.force_close(channel.slot).await.unwrap();
        assert_eq!(channel.verify_close(&close), 1);
        assert_eq!(
            channel
                .client
                .force_close(channel.slot)
                .await
                .unwrap()
                .transaction,
            close.transaction
        );
    }
}

#[tokio::test(start_paused = true)]
async fn close_moves_to_the_next_commitment_if_the_first_is_revoked_meanwhile() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let watchtower = cluster.start_watchtower().await;
    let old_record = Response::Record(Box::new(lnquorum_protocol::SlotReport {
        slot: channel.slot,
        certified: channel.client.get_certified(channel.slot),
        pending: Vec::new(),
        close_request: None,
        ..Default::default()
    }));
    channel.run_update().await;
    for voter in 0..7 {
        let old_record = old_record.clone();
        cluster.set_hook(voter, move |request, response| {
            Some(if matches!(request, Request::GetRecord(_)) {
                old_record.clone()
            } else {
                response
            })
        });
    }
    assert_eq!(
        channel.verify_close(&watchtower.force_close(channel.slot).await.unwrap()),
        1
    );
}

#[tokio::test(start_paused = true)]
async fn close_by_the_watchtower_blocks_the_revocation_and_is_reused() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let close = cluster
        .start_watchtower()
        .await
        .force_close(channel.slot)
        .await
        .unwrap();
    channel.sign_remote(Vec::new()).await.unwrap();
    channel.store_secret_and_hold().await;
    assert_eq!(channel.revoke_local().await, Err(ClientError::Closing));
    // Commitment 1 is held by now, but commitment 0 may have been broadcast.
    assert_eq!(
        channel
            .client
            .force_close(channel.slot)
            .await
            .unwrap()
            .transaction,
        close.transaction
    );
    assert!(
        channel
            .client
            .resume_slot(channel.slot)
            .await
            .unwrap()
            .is_closing
    );
    assert_eq!(
        channel
            .client
            .certify_close(channel.slot, 1)
            .await
            .unwrap()
            .commitment
            .content
            .number,
        1
    );
}

#[tokio::test(start_paused = true)]
async fn force_close_without_a_close_quorum_is_retryable() {
    let (cluster, _, channel) = start_with_channel(2).await;
    (0..3).for_each(|voter| cluster.crash_voter(voter, true));
    assert!(
        channel
            .client
            .force_close(channel.slot)
            .await
            .unwrap_err()
            .is_retryable()
    );
}

#[tokio::test(start_paused = true)]
async fn closing_transactions_are_signed_as_closer_and_as_closee() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let (client, slot) = (&channel.client, channel.slot);
    let lost_nonce = client.create_closing_nonce(slot).await.unwrap();
    channel
        .submit(vec![Operation::Shutdown], None)
        .await
        .unwrap();
    let build_closing = |closer| build_closing(&cluster, slot, closer);
    cluster.crash_voter(0, true);
    assert!(
        client
            .sign_closing(build_closing(Side::Remote), Some(lost_nonce))
            .await
            .unwrap_err()
            .is_retryable()
    );

    let nonce = client.create_closing_nonce(slot).await.unwrap();
    let sent_nonce = nonce.nonce;
    let as_closee = client
        .sign_closing(build_closing(Side::Remote), Some(nonce))
        .await
        .unwrap();
    assert_eq!(as_closee.nonce, sent_nonce);
    let as_closer = client
        .sign_closing(build_closing(Side::Local), None)
        .await
        .unwrap();
    let state = channel.get_state();
    for signature in [as_closee, as_closer] {
        let musig = &state.get_channel().unwrap().setup.musig;
        assert!(musig.verify_local_signature(
            &signature.closing.funding_sighash,
            &signature.nonce,
            &derive_peer_nonce(0),
            &signature.partial_signature
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn wallet_spend_needs_only_k_devices() {
    let (cluster, _, channel) = start_with_channel(2).await;
    [0, 1, 5, 6]
        .into_iter()
        .for_each(|voter| cluster.crash_voter(voter, true));
    let outpoint = OutPoint {
        txid: Txid::all_zeros(),
        vout: 99,
    };
    let wallet_inputs = vec![WalletInput {
        outpoint,
        value_sat: 1_000_000,
    }];
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: channel
            .get_state()
            .get_channel()
            .unwrap()
            .setup
            .context
            .build_funding_output()
            .script_pubkey,
        parts: vec![WithdrawalPart {
            account: Account::Wallet,
            inputs: wallet_inputs.clone(),
            amount_sat: Some(100_000),
            max_fee_sat: 1000,
        }],
    };
    let request = SpendRequest {
        account: Account::Wallet,
        purpose: Purpose::Withdrawal(Box::new(
            (*cluster.approve_admin_operation(AdminOperation::Withdraw(withdrawal))).clone(),
        )),
        wallet_inputs,
        fee_sat: 500,
    };
    let transaction = channel.client.sign_spend(request).await.unwrap();
    assert_eq!(transaction.input[0].witness[0].len(), 64);
}

fn build_closing(cluster: &TestCluster, slot: u32, closer: Side) -> Closing {
    Closing {
        slot,
        proposal: ClosingProposal {
            closer,
            local_balance_msat: 5_000_000_000,
            remote_balance_msat: 5_000_000_000,
            closer_script: cluster.cluster.wallet_script().clone(),
            closee_script: cluster.cluster.wallet_script().clone(),
            fee_sat: 500,
            lock_time: 0,
        },
        variant: ClosingVariant::CloserAndClosee,
        peer_nonce: derive_peer_nonce(0),
    }
}

/// Device 0 is the fastest, and claims to have lost each closing nonce.
#[tokio::test(start_paused = true)]
async fn lost_closing_nonce_avoids_its_device_only_for_closing_nonces() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let (client, slot) = (&channel.client, channel.slot);
    let other = TestChannel::open(&cluster, client).await;
    cluster.lock_host(0).round_trip = Duration::from_millis(1);
    (3..5).for_each(|device| cluster.lock_host(device).round_trip = Duration::from_secs(2));
    sleep(Duration::from_secs(10)).await;
    cluster.set_hook(0, |request, response| match request {
        Request::Sign { subject, .. } if matches!(**subject, SigningTarget::Closing(_)) => {
            Some(Response::Refused(Refusal::UnknownNonce))
        }
        _ => Some(response),
    });
    let shutdown = vec![Operation::Shutdown];
    channel.submit(shutdown, None).await.unwrap();
    for is_signed in [false, true] {
        let nonce = client.create_closing_nonce(slot).await.unwrap();
        let closing = build_closing(&cluster, slot, Side::Remote);
        let result = client.sign_closing(closing, Some(nonce)).await;
        assert_eq!(result.is_ok(), is_signed, "{result:?}");
        // The clock is simulated.
        let ((), duration) = measure(other.run_update()).await;
        assert!(duration < Duration::from_millis(400), "{duration:?}");
    }
}
