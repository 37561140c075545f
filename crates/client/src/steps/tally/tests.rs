use super::*;
use crate::links::latency::{Candidate, Ranking};
use crate::steps::fixture::{HEADER, build_cluster, sign_vote};

const CLOSING: Response = Response::Refused(Refusal::Closing { sign_watermark: 0 });
const UNKNOWN_NONCE: Response = Response::Refused(Refusal::UnknownNonce);

fn add_votes(tally: &mut StepTally, voters: &[VoterIndex], now: Instant) {
    for &voter in voters {
        assert!(tally.add_vote(voter, &sign_vote(voter, tally.get_digest()), now));
    }
}

/// Device `i` has a latency of `10 (i + 1)` ms, and witness 6 one of `witness_latency_ms`.
fn plan_standby(
    cluster: &Cluster,
    device_count: u8,
    signers: &[VoterIndex],
    witness_latency_ms: u64,
    now: Instant,
) -> Option<Standby> {
    let candidates = (0..device_count).map(|device| Candidate {
        is_distrusted: false,
        latency: Duration::from_millis(10) * (u32::from(device) + 1),
        device,
        outstanding_count: 0,
    });
    let responds_within =
        |voter, max_latency| voter == 5 || Duration::from_millis(witness_latency_ms) <= max_latency;
    let (ranking, signers) = (
        Ranking::new(candidates.collect()),
        signers.iter().copied().collect(),
    );
    Standby::plan(cluster, &ranking, signers, now, responds_within, || 0)
}

#[test]
fn certificate_needs_valid_votes_of_five_distinct_voters() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = StepTally::new(&cluster, HEADER, Standby::default());
    let digest = tally.get_digest();
    add_votes(&mut tally, &[6, 0, 3, 3, 1], now);
    assert!(!tally.add_vote(2, &sign_vote(4, digest), now));
    assert!(!tally.add_vote(2, &sign_vote(2, [0; 32]), now));
    assert!(!tally.has_quorum());

    add_votes(&mut tally, &[2], now);
    assert!(tally.has_quorum());
    let votes = tally.into_certificate().votes;
    assert_eq!(cluster.verify_quorum(&digest, &votes, 5), Ok(()));
}

#[test]
fn step_fails_only_while_k_voters_refuse() {
    let cluster = build_cluster();
    let mut tally = StepTally::new(&cluster, HEADER, Standby::default());
    for voter in [0, 1, 1] {
        assert_eq!(
            tally.add_refusal(voter, UNKNOWN_NONCE, Instant::now()),
            None
        );
    }
    add_votes(&mut tally, &[0], Instant::now());
    tally.add_refusal(2, UNKNOWN_NONCE, Instant::now());
    assert_eq!(tally.check_certifiable(None, false), Ok(()));
    tally.add_refusal(6, CLOSING, Instant::now());
    assert_eq!(
        tally.check_certifiable(None, false),
        Err(ClientError::Refused(Refusal::UnknownNonce))
    );
}

#[test]
fn conflicts_fail_no_step_but_call_for_a_decision_if_no_quorum_follows() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = StepTally::new(&cluster, HEADER, Standby::default());
    assert!(!tally.needs_decision(now + CONFLICT_TIMEOUT));
    for voter in 0..7 {
        tally.add_refusal(voter, Response::Refused(Refusal::Conflict), now);
    }
    assert_eq!(tally.check_certifiable(None, false), Ok(()));
    assert!(!tally.needs_decision(now + CONFLICT_TIMEOUT / 2));
    assert!(tally.needs_decision(now + CONFLICT_TIMEOUT));
    add_votes(&mut tally, &[0, 1, 2, 3, 4], now);
    assert!(!tally.needs_decision(now + CONFLICT_TIMEOUT));
}

#[test]
fn close_blocks_the_step_with_a_verified_request_or_k_refusals() {
    let cluster = build_cluster();
    let mut tally = StepTally::new(&cluster, HEADER, Standby::default());
    assert_eq!(tally.check_certifiable(None, true), Ok(()));
    assert_eq!(
        tally.add_refusal(0, CLOSING, Instant::now()),
        Some(RefusalClaim::CloseRequest)
    );
    assert_eq!(tally.add_refusal(0, CLOSING, Instant::now()), None);
    assert_eq!(tally.check_certifiable(None, false), Ok(()));
    assert_eq!(
        tally.check_certifiable(None, true),
        Err(ClientError::Closing)
    );

    tally.add_refusal(1, CLOSING, Instant::now());
    tally.add_refusal(2, CLOSING, Instant::now());
    assert_eq!(
        tally.check_certifiable(None, false),
        Err(ClientError::Closing)
    );
}

#[test]
fn another_certified_step_with_the_same_sequence_supersedes_the_step() {
    let cluster = build_cluster();
    let tally = StepTally::new(&cluster, HEADER, Standby::default());
    assert_eq!(tally.check_certifiable(Some(6), false), Ok(()));
    assert_eq!(
        tally.check_certifiable(Some(7), false),
        Err(ClientError::Superseded)
    );
}

#[test]
fn signers_and_fast_witnesses_are_asked_and_fast_devices_complete_the_quorum() {
    let cluster = build_cluster();
    let list_standby = |device_count, signers, witness_latency_ms| {
        let standby = plan_standby(
            &cluster,
            device_count,
            signers,
            witness_latency_ms,
            Instant::now(),
        );
        standby.map(|standby| Vec::from_iter(standby.list_devices().iter()))
    };
    assert_eq!(list_standby(5, &[], 70), Some(vec![3, 4]));
    assert_eq!(list_standby(5, &[0, 2, 4], 70), Some(vec![1, 3]));
    assert_eq!(list_standby(5, &[0, 2, 4], 71), Some(vec![3]));
    assert_eq!(list_standby(3, &[], 71), None);
}

#[test]
fn one_device_leaves_standby_for_each_late_vote() {
    let (cluster, start) = (build_cluster(), Instant::now());
    let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
    let standby = plan_standby(&cluster, 5, &[], 0, start).unwrap();
    let mut tally = StepTally::new(&cluster, HEADER, standby);
    // The timeout starts with the third vote, which arrives even if two voters stall.
    add_votes(&mut tally, &[5, 6], get_time(1));
    assert_eq!(tally.get_wake_time(start), get_time(250));

    add_votes(&mut tally, &[0], get_time(20));
    add_votes(&mut tally, &[1], get_time(30));
    assert_eq!(tally.get_wake_time(get_time(30)), get_time(50));
    assert!(tally.take_due_devices(|_| false, get_time(49)).is_empty());
    assert_eq!(tally.take_due_devices(|_| false, get_time(50)), [3]);
    assert_eq!(tally.get_wake_time(get_time(50)), get_time(110));
    assert_eq!(tally.take_due_devices(|_| false, get_time(110)), [4]);
    assert_eq!(tally.get_wake_time(get_time(110)), get_time(360));
}

#[test]
fn all_devices_leave_standby_when_an_expected_voter_fails() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let standby = plan_standby(&cluster, 5, &[], 0, now).unwrap();
    let mut tally = StepTally::new(&cluster, HEADER, standby);
    assert!(tally.take_due_devices(|voter| voter == 4, now).is_empty());
    assert_eq!(tally.take_due_devices(|voter| voter == 6, now), [3, 4]);
    assert!(tally.list_standby_devices().is_empty());
}
