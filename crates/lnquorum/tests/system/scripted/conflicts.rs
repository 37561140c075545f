//! Requests that contradict each other.

use std::sync::{Arc, Barrier};
use std::time::Duration;

use lnquorum_protocol::{
    CloseAuthority, CloseCertificate, CloseRequest, Refusal, Request, Response, VoterIndex,
    VoterKeys,
};
use lnquorum_setup::{Name, VoterDirectory};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::{Colluder, Coordinator, PreparedStep, TlsLinks, VoterLinks};

use super::{ALL_VOTERS, Testbed};

/// Votes to revoke, votes to close, the step's certificate, terms, and close shares.
const RACE_STAGE_COUNT: usize = 5;

/// Asks the first `revoker_count` voters to revoke commitment 0 and the others to close with it, and
/// crashes one of each after stage `crash_index`. Returns whether the secret and the signature exist.
fn race_close_with_revocation(
    testbed: &mut Testbed,
    revoker_count: usize,
    crash_index: usize,
) -> (bool, bool) {
    let mut channel = testbed.open_channel();
    let slot = channel.slot;
    channel
        .store_local_commitment(&mut testbed.node, Vec::new())
        .unwrap();
    let commitment = testbed
        .node
        .get_state(slot)
        .unwrap()
        .get_local_commitment(0)
        .unwrap();
    let revocation = testbed.node.build_revocation(slot).unwrap();
    let step = testbed.node.prepare_step(slot, vec![revocation]);
    let (revokers, closers) = ALL_VOTERS.split_at(revoker_count);

    let (mut certified, mut certificate) = (None, None);
    let (mut has_secret, mut has_signature) = (false, false);
    // The second pass asks every voter for both.
    for index in 0..2 * RACE_STAGE_COUNT {
        let node = &mut testbed.node;
        node.targets = match index {
            0 => revokers.into(),
            1 => closers.into(),
            _ => ALL_VOTERS.into(),
        };
        match index % RACE_STAGE_COUNT {
            0 if certified.is_none() => {
                let ballot = node.collect_votes(&step);
                certified = node.certify_step(&step, &ballot).ok();
            }
            1 if certificate.is_none() => certificate = node.certify_close(commitment.clone()).ok(),
            2 => certified
                .iter()
                .for_each(|certified| node.deliver_certificate(certified)),
            3 => has_secret |= node.fetch_secret(slot).is_ok(),
            4 => {
                has_signature |= certificate
                    .as_ref()
                    .is_some_and(|certificate| node.sign_close(certificate).is_ok())
            }
            _ => {}
        }
        if index == crash_index {
            testbed.restart_voters(&[revokers[revokers.len() - 1], closers[0]]);
        }
    }
    assert!(
        !(has_secret && has_signature),
        "commitment 0 has both a secret and a signature"
    );
    let close = testbed.close_as_watchtower(slot);
    assert!(close.certificate.commitment.content.number >= u64::from(certified.is_some()));
    (has_secret, has_signature)
}

#[test]
fn scenario_1_force_close_races_the_revocation_with_a_crash_at_each_step() {
    let mut testbed = Testbed::start();
    for (revoker_count, expected) in [(2, (false, true)), (3, (false, false)), (5, (true, false))] {
        let outcomes = (0..RACE_STAGE_COUNT).map(|crash_index| {
            race_close_with_revocation(&mut testbed, revoker_count, crash_index)
        });
        // A restarted voter takes over both requests, which can make both fail.
        let outcomes: Vec<_> = outcomes.collect();
        assert!(
            outcomes
                .iter()
                .all(|&outcome| outcome == expected || outcome == (false, false)),
            "{outcomes:?}"
        );
        assert!(outcomes.contains(&expected), "{outcomes:?}");
    }
}

#[test]
fn scenario_6_devices_are_shown_different_peer_nonces_for_one_commitment() {
    let mut testbed = Testbed::start();
    let mut channel = testbed.open_channel();
    for voter in [0, 1] {
        let directory =
            VoterDirectory::load(&testbed.cluster.get_directory(Process::Voter(voter))).unwrap();
        let keys = VoterKeys {
            identity: directory.identity,
            group_keys: directory.group_keys,
        };
        testbed.node.colluders.push(Arc::new(
            Colluder::new(testbed.node.cluster.clone(), keys).unwrap(),
        ));
    }
    let node = &mut testbed.node;
    let steps = [(); 2].map(|()| {
        node.prepare_step(
            channel.slot,
            vec![channel.build_hold(node, Vec::new()).unwrap()],
        )
    });
    let versions = steps.each_ref().map(|step| {
        step.state
            .as_ref()
            .unwrap()
            .get_local_commitment(1)
            .unwrap()
    });
    assert_eq!(versions[0].content, versions[1].content);
    assert_ne!(versions[0].signatures.nonce, versions[1].signatures.nonce);

    // Device 4 and witness 6 vote for the second version, and never learn of the first's certificate.
    node.targets = vec![4, 6];
    let ballot = node.collect_votes(&steps[1]);
    assert_eq!(ballot.votes.len(), 4);
    node.targets = vec![2, 3, 5];
    let ballot = node.collect_votes(&steps[0]);
    let certified = node.certify_step(&steps[0], &ballot).unwrap();
    node.deliver_certificate(&certified);

    let known_states = std::mem::take(&mut node.certified);
    let count_shares = |node: &mut Coordinator, index: usize| {
        node.targets = ALL_VOTERS.into();
        let (votes, _) = node.collect_close_votes(&versions[index]);
        let certificate = Arc::new(CloseCertificate {
            commitment: versions[index].clone(),
            authority: CloseAuthority::Votes(votes.into_values().collect()),
        });
        let responses =
            (2..5).map(|device| node.call(device, Request::SignClose(certificate.clone())));
        responses
            .filter(|response| matches!(response, Some(Response::CloseShare(_))))
            .count()
    };
    assert_eq!([1, 0, 1].map(|index| count_shares(node, index)), [0, 3, 0]);
    node.certified = known_states;
    testbed.restart_voters(&[2, 4]);
    assert_eq!(
        [1, 0].map(|index| count_shares(&mut testbed.node, index)),
        [0, 3]
    );
}

/// Sends each request to `voter` on a link of its own, the second after `delay`.
fn send_concurrently(
    links: &mut [TlsLinks; 2],
    voter: VoterIndex,
    requests: [Request; 2],
    delay: Duration,
) -> [Response; 2] {
    let barrier = Barrier::new(2);
    let mut inputs = links.iter_mut().zip(requests).zip([Duration::ZERO, delay]);
    std::thread::scope(|scope| {
        let threads = [(); 2].map(|()| {
            let (((links, request), delay), barrier) = (inputs.next().unwrap(), &barrier);
            scope.spawn(move || {
                links.call(voter, Request::GetStatus).unwrap();
                barrier.wait();
                std::thread::sleep(delay);
                links.call(voter, request).unwrap()
            })
        });
        threads.map(|thread| thread.join().unwrap())
    })
}

#[test]
fn scenario_7_conflicting_requests_reach_a_voter_a_millisecond_apart() {
    let mut testbed = Testbed::start();
    let directory = testbed.cluster.load_coordinator(Name::Node).unwrap();
    let mut links = [(); 2].map(|()| TlsLinks::new(&directory).unwrap());
    let build_proposal = |step: PreparedStep| Request::Propose {
        step: step.signed,
        outputs: None,
        statements: step.statements,
        decision: None,
    };
    for delay in [0, 250, 500, 1000, 2000].map(Duration::from_micros) {
        let [mut first, mut second] = [(); 2].map(|()| testbed.open_channel());
        let node = &mut testbed.node;
        let versions = [(); 2].map(|()| {
            node.prepare_step(
                first.slot,
                vec![first.build_hold(node, Vec::new()).unwrap()],
            )
        });
        second.store_local_commitment(node, Vec::new()).unwrap();
        let revocation = node.build_revocation(second.slot).unwrap();
        let commitment = node
            .get_state(second.slot)
            .unwrap()
            .get_local_commitment(0)
            .unwrap()
            .compute_id();
        let close = Arc::new(CloseRequest {
            commitment,
            signature: node.sign_request(&commitment),
        });
        let revocation = build_proposal(node.prepare_step(second.slot, vec![revocation]));
        for mut requests in [
            versions.map(build_proposal),
            [revocation, Request::VoteClose(close)],
        ] {
            for voter in ALL_VOTERS {
                requests.reverse();
                let responses = send_concurrently(&mut links, voter, requests.clone(), delay);
                let is_vote = |response: &&Response| {
                    matches!(response, Response::StepVote(_) | Response::CloseVote(_))
                };
                let is_conflict = |response: &&Response| {
                    matches!(
                        response,
                        Response::Refused(
                            Refusal::Conflict | Refusal::Closing { .. } | Refusal::Superseded(_)
                        )
                    )
                };
                assert_eq!(responses.iter().filter(is_vote).count(), 1, "{responses:?}");
                assert_eq!(
                    responses.iter().filter(is_conflict).count(),
                    1,
                    "{responses:?}"
                );
            }
        }
    }
}
