use lnquorum_protocol::CoordinatorSignature;

use super::*;
use crate::steps::fixture::{EPOCH, HEADER, SIBLING, build_cluster, build_identity, sign_vote};

fn sign_promise(
    cluster: &Cluster,
    voter: VoterIndex,
    epoch: ProposalEpoch,
    headers: &[StepHeader],
) -> Attested<StepPromise> {
    let statement = StepPromise {
        slot: HEADER.slot,
        sequence: HEADER.sequence,
        epoch,
        headers: headers.to_vec(),
    };
    let vote = sign_vote(voter, cluster.hash_statement(&statement));
    Attested { statement, vote }
}

/// Returns a tally in which voter `i` has listed `header_lists[i]`.
fn build_tally<'a>(
    cluster: &'a Cluster,
    header_lists: &[&[StepHeader]],
    now: Instant,
) -> PromiseTally<'a> {
    let mut tally = PromiseTally::new(cluster, HEADER.slot, HEADER.sequence, EPOCH);
    for (voter, headers) in (0..).zip(header_lists) {
        assert!(tally.add_promise(voter, sign_promise(cluster, voter, EPOCH, headers), now));
    }
    tally
}

/// Returns a step that was proposed under `key_version`, or else is only pending.
fn build_step(header: StepHeader, key_version: Option<u32>, is_deferred: bool) -> ListedStep {
    let (node, operations) = (build_identity(100), Vec::new());
    let step = Step { header, operations };
    let proposal = key_version.map(|key_version| StepProposal {
        epoch: ProposalEpoch {
            key_version,
            ..EPOCH
        },
        step: step.clone(),
        promises: Vec::new(),
        signature: CoordinatorSignature {
            key: node.public_identity(),
            attestation: node.attest(&[0; 32]),
        },
    });
    ListedStep {
        step,
        proposal: proposal.map(Arc::new),
        is_deferred,
    }
}

/// Returns the voters of the quorum, and the header that they list.
fn find_voters(tally: &PromiseTally, now: Instant) -> Option<(Vec<u8>, Option<StepHeader>)> {
    let (quorum, _) = tally.find_quorum(now)?;
    let voters = quorum.promises.iter().map(|promise| promise.vote.voter);
    Some((voters.collect(), quorum.header))
}

#[test]
fn promise_of_another_voter_or_epoch_or_with_a_changed_list_does_not_count() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = build_tally(&cluster, &[&[], &[], &[], &[]], now);
    let other_epoch = ProposalEpoch {
        key_version: 1,
        ..EPOCH
    };
    let mut changed = sign_promise(&cluster, 4, EPOCH, &[HEADER]);
    changed.statement.headers.clear();
    for promise in [
        changed,
        sign_promise(&cluster, 5, EPOCH, &[]),
        sign_promise(&cluster, 4, other_epoch, &[]),
    ] {
        assert!(!tally.add_promise(4, promise, now));
    }
    assert_eq!(find_voters(&tally, now), None);
    assert!(tally.add_promise(4, sign_promise(&cluster, 4, EPOCH, &[]), now));
    assert_eq!(find_voters(&tally, now), Some((vec![0, 1, 2, 3, 4], None)));
}

#[test]
fn quorum_lists_one_known_step_and_leaves_out_the_other_voters() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let lists: [&[_]; 7] = [
        &[HEADER, HEADER],
        &[HEADER],
        &[],
        &[SIBLING],
        &[],
        &[HEADER],
        &[],
    ];
    let mut tally = build_tally(&cluster, &lists, now);
    tally.add_step(build_step(SIBLING, None, false));
    assert_eq!(find_voters(&tally, now), None);
    tally.add_step(build_step(HEADER, None, false));
    assert_eq!(
        find_voters(&tally, now),
        Some((vec![1, 2, 4, 5, 6], Some(HEADER)))
    );
}

#[test]
fn step_of_a_minority_is_chosen_or_relayed_only_if_no_empty_quorum_forms_in_time() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = build_tally(&cluster, &[&[HEADER], &[], &[], &[], &[]], now);
    tally.add_step(build_step(HEADER, Some(0), false));
    assert_eq!(find_voters(&tally, now), None);
    assert_eq!(tally.find_highest_proposal(now), None);
    let later = now + DEFERRAL_TIMEOUT;
    assert_eq!(
        find_voters(&tally, later),
        Some((vec![0, 1, 2, 3, 4], Some(HEADER)))
    );
    tally.add_promise(5, sign_promise(&cluster, 5, EPOCH, &[]), later);
    assert_eq!(
        find_voters(&tally, later),
        Some((vec![1, 2, 3, 4, 5], None))
    );
}

#[test]
fn deferred_step_waits_even_if_no_empty_quorum_can_form() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = build_tally(&cluster, &[&[HEADER], &[HEADER], &[HEADER], &[], &[]], now);
    tally.add_step(build_step(HEADER, None, true));
    assert_eq!(find_voters(&tally, now), None);
    assert!(find_voters(&tally, now + DEFERRAL_TIMEOUT).is_some());
}

#[test]
fn proposal_of_the_highest_epoch_is_relayed() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let mut tally = build_tally(&cluster, &[&[HEADER], &[SIBLING], &[HEADER]], now);
    for (header, key_version) in [
        (HEADER, Some(1)),
        (SIBLING, Some(2)),
        (HEADER, Some(3)),
        (HEADER, None),
    ] {
        tally.add_step(build_step(header, key_version, false));
    }
    let proposal = tally.find_highest_proposal(now).unwrap();
    assert_eq!(
        (proposal.step.header, proposal.epoch.key_version),
        (HEADER, 3)
    );
}

#[test]
fn split_needs_three_responding_voters_against_every_step() {
    let (cluster, now) = (build_cluster(), Instant::now());
    let lists: [&[_]; 6] = [
        &[HEADER],
        &[HEADER],
        &[HEADER],
        &[SIBLING],
        &[SIBLING],
        &[SIBLING],
    ];
    let mut tally = build_tally(&cluster, &lists, now);
    tally.add_step(build_step(HEADER, None, false));
    tally.add_step(build_step(SIBLING, None, false));
    assert!(tally.is_split(|_| true));
    assert!(!tally.is_split(|voter| voter != 5));
}
