//! Invalid signatures of the peer that reach the voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Action, ClientError, StepRequest};
use lnquorum_protocol::{Operation, Refusal, Request, Rule, SealError};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{TestCluster, measure};

fn assert_peer_fault(error: ClientError) {
    assert!(
        matches!(&error, ClientError::Rejected(Refusal::Policy(violation)) if violation.rule == Rule::PeerSignature),
        "{error}"
    );
    assert_eq!(error.get_action(), Action::FailChannel);
}

/// Submits the peer's next commitment with an invalid signature, and requires the channel to fail.
async fn submit_invalid_hold(channel: &TestChannel) {
    let (client, slot, mut hold) = (&channel.client, channel.slot, channel.build_hold());
    if let Operation::StoreLocalCommitment { signatures, .. } = &mut hold {
        Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
    }
    let mut operations = vec![hold];
    if client.cluster().allows_new_merged_steps() {
        operations.push(client.prepare_revocation(slot).await.unwrap());
    }
    let request = StepRequest {
        slot,
        operations,
        step_metadata: Vec::new(),
        peer_nonce: None,
    };
    let result = client.submit_with_deferred_check(request).await;
    assert_peer_fault(result.unwrap_err());
}

fn check_seals(cluster: &TestCluster) -> Result<(), SealError> {
    let voters = 0..cluster.cluster.voters().len() as u8;
    let build_seal = |voter| cluster.lock_host(voter).voter.build_seal(&[]).unwrap();
    let seals = Vec::from_iter(voters.map(build_seal));
    (cluster
        .cluster
        .check_seals(&Vec::from_iter((0..).zip(&seals))))
    .map(drop)
}

#[tokio::test(start_paused = true)]
async fn invalid_signature_fails_the_channel_at_once_in_this_process_and_the_next() {
    for witness_count in [0, 2] {
        let (cluster, log, channel) = start_with_channel(witness_count).await;
        channel.run_update().await;
        submit_invalid_hold(&channel).await;
        let slot = channel.slot;
        assert_eq!(cluster.read_record(0, slot).pending.len(), 1);

        channel.client.shut_down().await;
        let client = cluster.start_node(&log).await;
        let (resumed, duration) = measure(client.resume_slot(slot)).await;
        assert_peer_fault(resumed.unwrap_err());
        // Time is simulated. The request timeout is far longer.
        assert!(duration < Duration::from_secs(1), "{duration:?}");
        assert_eq!(
            channel.verify_close(&client.force_close(slot).await.unwrap()),
            1
        );
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_signature_fails_the_channel_although_two_voters_are_silent() {
    for silent_voters in [[0, 1], [3, 4], [0, 5], [5, 6]] {
        let (cluster, _, channel) = start_with_channel(2).await;
        // These devices stand by.
        (3..5).for_each(|device| cluster.lock_host(device).round_trip = Duration::from_millis(200));
        sleep(Duration::from_secs(5)).await;
        for voter in silent_voters {
            cluster.set_hook(voter, |_, _| None);
        }
        let submission = timeout(Duration::from_secs(1), submit_invalid_hold(&channel));
        assert!(submission.await.is_ok(), "{silent_voters:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_signature_does_not_block_a_rotation() {
    for (witness_count, needs_decision) in [(2, false), (2, true), (0, false), (0, true)] {
        let (cluster, log, mut channel) = start_with_channel(witness_count).await;
        channel.run_update().await;
        if needs_decision {
            channel.client.shut_down().await;
            channel.client = cluster.start_node(&log).await;
        }
        submit_invalid_hold(&channel).await;
        channel.client.force_close(channel.slot).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let record = cluster.read_record(0, channel.slot);
        assert_eq!(record.pending.len(), 1);
        assert_eq!(record.proposal.is_some(), needs_decision);
        assert_eq!(check_seals(&cluster), Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn pending_step_with_valid_signatures_blocks_a_rotation() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel.run_update().await;
    for voter in 0..7 {
        cluster.set_hook(voter, |request, response| {
            (!matches!(request, Request::Propose { .. })).then_some(response)
        });
    }
    let submission = channel.submit(vec![channel.build_hold()], None);
    assert!(timeout(Duration::from_secs(5), submission).await.is_err());
    let expected = SealError::PendingStep(channel.slot, (0..7).collect());
    assert_eq!(check_seals(&cluster), Err(expected));
}
