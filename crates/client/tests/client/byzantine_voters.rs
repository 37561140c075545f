//! Voters whose responses are altered.

use std::time::Duration;

use lnquorum_client::{Action, Client, VoterState};
use lnquorum_crypto::VoteMasks;
use lnquorum_protocol::{
    Missing, Refusal, RemoteSecret, Request, Response, Rule, SecretClaim, StepVote, Verdict, Vote,
};

use crate::channel::{
    TestChannel, build_offer, derive_peer_nonce, derive_peer_point, start_with_channel,
};
use crate::cluster::{HEIGHT, TestCluster, wait_until};

pub fn list_named_voters(client: &Client) -> Vec<u8> {
    let voters = (0..).zip(client.get_health().voters);
    voters
        .filter(|(_, voter)| voter.fault_count > 0)
        .map(|(index, _)| index)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn invalid_votes_are_left_out_and_named() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for voter in [0, 1] {
        cluster.set_hook(voter, |_, mut response| {
            if let Response::StepVote(vote) = &mut response {
                vote.vote.attestation.signature.0[0] ^= 1;
            }
            Some(response)
        });
    }
    channel.run_update().await;
    channel
        .client
        .get_certified(channel.slot)
        .unwrap()
        .verify(&cluster.cluster)
        .unwrap();
    assert_eq!(list_named_voters(&channel.client), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn invalid_shares_and_terms_are_replaced_and_named() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel.run_update().await;
    cluster.set_hook(1, |_, mut response| {
        if let Response::Shares(shares, _) = &mut response {
            shares.last_mut().unwrap().0[31] ^= 1;
        }
        Some(response)
    });
    cluster.set_hook(0, |_, mut response| {
        if let Response::Terms(terms) = &mut response {
            terms.0[0][31] ^= 1;
        }
        Some(response)
    });
    let signatures = channel
        .client
        .sign_remote_commitment(channel.slot, derive_peer_nonce(5))
        .await
        .unwrap();
    channel.verify_signatures(&signatures, derive_peer_nonce(5));
    assert_eq!(list_named_voters(&channel.client), [1]);
    let secret = channel
        .client
        .fetch_last_secret(channel.slot)
        .await
        .unwrap();
    assert!(
        channel
            .get_state()
            .get_point(0)
            .unwrap()
            .point
            .matches_secret(&secret.secret)
    );
    assert_eq!(list_named_voters(&channel.client), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn wrong_term_points_are_disputed_if_signed_and_dropped_if_not() {
    for is_signed in [true, false] {
        let (cluster, _, first) = start_with_channel(2).await;
        let (identity, manifest) = (cluster.get_identity(0), cluster.cluster.clone());
        cluster.set_hook(0, move |_, mut response| {
            if let Response::TermPoints(statements) = &mut response {
                for attested in statements {
                    attested.statement.points.0[0] = derive_peer_point(0);
                    if is_signed {
                        attested.vote.attestation =
                            identity.attest(&manifest.hash_statement(&attested.statement));
                    }
                }
            }
            Some(response)
        });
        let channel = TestChannel::open(&cluster, &first.client).await;
        channel.run_update().await;
        channel.run_update().await;
        let disputes = channel.client.get_health().disputes;
        assert_eq!(!disputes.is_empty(), is_signed);
        assert!(disputes.iter().all(|(first, _)| *first == 0));
        assert_eq!(
            list_named_voters(&channel.client),
            if is_signed { vec![] } else { vec![0] }
        );
    }
}

/// Makes device 0 sign a wrong point for its first group, {0, 1, 2}, and vote for every step.
fn install_point_byzantine_voter(cluster: &TestCluster) {
    let (identity, manifest) = (cluster.get_identity(0), cluster.cluster.clone());
    cluster.set_hook(0, move |request, mut response| {
        match (request, &mut response) {
            (_, Response::TermPoints(statements)) => {
                for attested in statements {
                    attested.statement.points.0[0] = derive_peer_point(0);
                    attested.vote.attestation =
                        identity.attest(&manifest.hash_statement(&attested.statement));
                }
            }
            (Request::Propose { step, .. }, Response::Refused(_)) => {
                let attestation = identity.attest(&manifest.hash_statement(&step.step.header));
                response = Response::StepVote(Box::new(StepVote {
                    vote: Vote {
                        voter: 0,
                        attestation,
                    },
                    masks: VoteMasks(Vec::new()),
                    outputs: None,
                    statement: None,
                    budget_statements: Vec::new(),
                }));
            }
            _ => {}
        }
        Some(response)
    });
}

#[tokio::test(start_paused = true)]
async fn first_lie_is_disputed_by_a_distant_device_while_another_is_slow() {
    let (cluster, _, first) = start_with_channel(2).await;
    cluster.lock_host(1).round_trip = Duration::from_secs(3);
    cluster.lock_host(2).round_trip = Duration::from_millis(250);
    for _ in 0..20 {
        first.run_update().await;
    }
    let voters = first.client.get_health().voters;
    assert_eq!([voters[1].state, voters[2].state], [VoterState::Slow; 2]);
    install_point_byzantine_voter(&cluster);
    for _ in 0..30 {
        first.run_update().await;
    }
    assert!(first.client.get_health().disputes.contains(&(0, 2)));
}

/// An open bug: a device that is in no dispute lies only about the group whose other members are down.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a point has a wrong term")]
async fn undisputed_wrong_term_is_not_used_during_an_outage_of_its_group() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for device in [1, 2] {
        cluster.crash_voter(device, true);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    install_point_byzantine_voter(&cluster);
    for _ in 0..20 {
        channel.sign_remote(Vec::new()).await.unwrap();
        channel.store_secret_and_hold().await;
        let operation = channel
            .client
            .prepare_revocation(channel.slot)
            .await
            .unwrap();
        let step = channel.submit(vec![operation], None).await.unwrap();
        step.secret
            .unwrap()
            .await
            .expect("a point has a wrong term");
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_term_from_an_outage_of_its_group_is_disputed_before_its_use() {
    // Without a delay, the update itself refetches the points. Otherwise the background has.
    for delay_s in [0, 5] {
        let (cluster, _, channel) = start_with_channel(2).await;
        let client = &channel.client;
        channel.sign_remote(Vec::new()).await.unwrap();
        channel.store_secret_and_hold().await;
        channel.revoke_local().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        install_point_byzantine_voter(&cluster);
        // This step requests the next point, whose group loses its two honest members.
        let interrupt_group = async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            for device in [1, 2] {
                cluster.crash_voter(device, true);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(client.get_health().disputes, []);
            for device in [1, 2] {
                cluster.connect_node(client, device);
            }
            wait_until(|| client.is_available()).await;
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
        };
        let (signed, ()) = tokio::join!(channel.sign_remote(Vec::new()), interrupt_group);
        signed.unwrap();
        channel.store_secret_and_hold().await;
        channel.revoke_local().await.unwrap();
        for _ in 0..10 {
            channel.run_update().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn certified_wrong_point_fails_the_channel() {
    let (cluster, _, first) = start_with_channel(2).await;
    for device in [1, 2] {
        cluster.set_hook(device, |request, response| {
            (!matches!(request, Request::GetTermPoints(_))).then_some(response)
        });
    }
    install_point_byzantine_voter(&cluster);
    let channel = TestChannel::open(&cluster, &first.client).await;
    channel
        .sign_remote(vec![build_offer(0, HEIGHT + 100)])
        .await
        .unwrap();
    channel.store_secret_and_hold().await;
    let error = channel.revoke_local().await.unwrap_err();
    assert_eq!(error.get_action(), Action::FailChannel, "{error}");
    channel.client.force_close(channel.slot).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn false_refusals_of_two_devices_are_not_believed() {
    let violation = Rule::ExpiryMargin.build_violation("a margin", "none");
    let refusals = [
        Refusal::SignCheck {
            htlc_id: 0,
            violation: violation.clone(),
        },
        Refusal::Policy(violation),
        Refusal::Closing { sign_watermark: 0 },
        Refusal::Conflict,
        Refusal::UnknownNonce,
        Refusal::NotYet(Missing::State(1)),
    ];
    for refusal in refusals {
        let (cluster, _, channel) = start_with_channel(2).await;
        for voter in [0, 1] {
            let refusal = refusal.clone();
            cluster.set_hook(voter, move |request, response| match request {
                Request::Propose { .. } | Request::Sign { .. } | Request::GetTerms { .. } => {
                    Some(Response::Refused(refusal.clone()))
                }
                _ => Some(response),
            });
        }
        channel.run_update().await;
        assert!(
            !channel
                .client
                .resume_slot(channel.slot)
                .await
                .unwrap()
                .is_closing
        );
    }
}

#[tokio::test(start_paused = true)]
async fn sign_check_on_an_htlc_that_cannot_be_dropped_is_not_believed() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.set_hook(0, |request, response| match request {
        Request::Sign { .. } => Some(Response::Refused(Refusal::SignCheck {
            htlc_id: 0,
            violation: Rule::ExpiryMargin.build_violation("a margin", "none"),
        })),
        _ => Some(response),
    });
    for voter in [1, 2] {
        cluster.set_hook(voter, |request, response| {
            (!matches!(request, Request::Sign { .. })).then_some(response)
        });
    }
    let signing = (channel.client).sign_remote_commitment(channel.slot, derive_peer_nonce(5));
    let error = signing.await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test(start_paused = true)]
async fn false_verdicts_of_two_devices_are_outvoted() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for voter in [0, 1] {
        cluster.set_hook(voter, |request, response| match request {
            Request::CheckSecrets(_) => Some(Response::Verdicts(vec![Verdict::Valid])),
            _ => Some(response),
        });
    }
    let claim = SecretClaim {
        slot: channel.slot,
        number: 0,
        secret: RemoteSecret([9; 32]),
    };
    assert_eq!(
        channel.client.check_secret(claim).await,
        Ok(Verdict::Invalid)
    );
}

#[tokio::test(start_paused = true)]
async fn forged_state_in_a_record_is_refused_and_named() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.set_hook(0, |_, mut response| {
        if let Response::Record(report) = &mut response {
            let certified = std::sync::Arc::make_mut(report.certified.as_mut().unwrap());
            std::sync::Arc::make_mut(&mut certified.state).sequence += 1;
        }
        Some(response)
    });
    let watchtower = cluster.start_watchtower().await;
    let record = watchtower.read_record(channel.slot).await.unwrap();
    assert_eq!(record.certified.unwrap().state, channel.get_state());
    assert_eq!(list_named_voters(&watchtower), [0]);
}

/// After a takeover an honest voter may be locked on another step, and two byzantine voters can say the same.
#[tokio::test(start_paused = true)]
async fn conflicts_that_no_promise_confirms_refuse_no_step() {
    for (voter_count, duration_s) in [(3, 60), (7, 1)] {
        let (cluster, _, channel) = start_with_channel(2).await;
        let end = tokio::time::Instant::now() + Duration::from_secs(duration_s);
        for voter in 0..voter_count {
            cluster.set_hook(voter, move |request, response| match request {
                Request::Propose { .. } if tokio::time::Instant::now() < end => {
                    Some(Response::Refused(Refusal::Conflict))
                }
                _ => Some(response),
            });
        }
        channel.run_update().await;
    }
}

#[tokio::test(start_paused = true)]
async fn equal_wrong_sums_of_two_devices_are_replaced_and_named() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for device in [0, 1] {
        cluster.set_hook(device, |_, mut response| {
            if let Response::TermSums(sums) = &mut response {
                sums.fill(derive_peer_point(0));
            }
            Some(response)
        });
    }
    for _ in 0..10 {
        channel.run_update().await;
    }
    assert_eq!(list_named_voters(&channel.client), [0, 1]);
}
