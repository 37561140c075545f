//! Vote-locked outputs and their fallback. All durations are simulated, so they are exact.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::ClientOptions;
use lnquorum_protocol::{Request, Response, StepVote};
use tokio::time::sleep;

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{TestCluster, measure};

const ROUND_TRIP: Duration = Duration::from_millis(20);

#[tokio::test(start_paused = true)]
async fn update_takes_three_rounds_and_five_without_locked_outputs() {
    for (vote_locked_outputs, round_count) in [(true, 3), (false, 5)] {
        let cluster = TestCluster::new(2);
        (0..7).for_each(|voter| cluster.lock_host(voter).round_trip = ROUND_TRIP);
        let options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
        let client = cluster
            .start_client(ClientOptions {
                vote_locked_outputs,
                // The updates need 175 nonces, and a refill would add a round.
                nonce_pool_size: 256,
                ..options
            })
            .await;
        sleep(Duration::from_secs(1)).await;
        let channel = TestChannel::open(&cluster, &client).await;
        // A payment is signed only once it is certified.
        let payment_round_count = round_count + u32::from(vote_locked_outputs);
        for _ in 0..10 {
            assert_eq!(
                measure(channel.run_update()).await.1,
                ROUND_TRIP * payment_round_count
            );
        }
        for _ in 0..10 {
            let update = async {
                channel.sign_remote(Vec::new()).await.unwrap();
                channel.store_secret_and_hold().await;
                channel.revoke_local().await.unwrap();
            };
            assert_eq!(measure(update).await.1, ROUND_TRIP * round_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn altered_masks_and_outputs_fall_back_to_the_certificate_path() {
    type Alteration = fn(&mut StepVote);
    let cases: [(u8, Alteration, bool); 4] = [
        (
            4,
            |vote| vote.masks.0.iter_mut().for_each(|mask| mask[31] ^= 1),
            true,
        ),
        (
            0,
            |vote| {
                vote.outputs
                    .iter_mut()
                    .for_each(|output| output.ciphertext[0] ^= 1)
            },
            true,
        ),
        (
            0,
            |vote| {
                vote.outputs
                    .iter_mut()
                    .for_each(|output| output.shares.clear())
            },
            true,
        ),
        (0, |vote| vote.outputs = None, false),
    ];
    for (byzantine_voter, alter_vote, is_named) in cases {
        let (cluster, _, channel) = start_with_channel(2).await;
        cluster.set_hook(byzantine_voter, move |_, mut response| {
            if let Response::StepVote(vote) = &mut response {
                alter_vote(vote);
            }
            Some(response)
        });
        channel.run_update().await;
        let health = channel.client.get_health();
        assert!(
            health
                .disputes
                .iter()
                .all(|pair| pair.0 == byzantine_voter || pair.1 == byzantine_voter)
        );
        for (voter, health) in (0..).zip(health.voters) {
            assert_eq!(health.fault_count > 0, is_named && voter == byzantine_voter);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn signer_outside_the_quorum_still_supplies_its_locked_shares() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for voter in 0..7 {
        cluster.lock_host(voter).round_trip =
            Duration::from_millis(if voter == 2 { 25 } else { 5 });
        cluster.set_hook(voter, |request, response| {
            (!matches!(request, Request::Sign { .. })).then_some(response)
        });
    }
    // Responses that are in flight with the previous delays arrive first.
    sleep(Duration::from_millis(40)).await;
    let (result, duration) = measure(channel.sign_remote(Vec::new())).await;
    result.unwrap();
    assert_eq!(duration, Duration::from_millis(25));
}
