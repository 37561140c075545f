//! Invalid signatures of the peer that reach the voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Action, ClientError, StepRequest};
use lnquorum_protocol::{Operation, Refusal, Rule};

use crate::channel::start_with_channel;
use crate::cluster::measure;

fn assert_peer_fault(error: ClientError) {
    assert!(
        matches!(&error, ClientError::Rejected(Refusal::Policy(violation)) if violation.rule == Rule::PeerSignature),
        "{error}"
    );
    assert_eq!(error.get_action(), Action::FailChannel);
}

#[tokio::test(start_paused = true)]
async fn invalid_signature_fails_the_channel_at_once_in_this_process_and_the_next() {
    for witness_count in [0, 2] {
        let (cluster, log, channel) = start_with_channel(witness_count).await;
        channel.run_update().await;
        let (slot, mut hold) = (channel.slot, channel.build_hold());
        if let Operation::HoldLocal { signatures, .. } = &mut hold {
            Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
        }
        let mut operations = vec![hold];
        if witness_count > 0 {
            operations.push(channel.client.prepare_revocation(slot).await.unwrap());
        }
        let request = StepRequest {
            slot,
            operations,
            note: Vec::new(),
            peer_nonce: None,
        };
        assert_peer_fault(
            channel
                .client
                .submit_with_deferred_check(request)
                .await
                .unwrap_err(),
        );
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
