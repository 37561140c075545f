//! A voter's promises and acceptances, in a cluster of 2 of 3 devices and one witness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::{
    AdminOperation, Epoch, InvalidRequest, Limits, Missing, Operation, PromiseVote, ProposalEpoch,
    RecordKey, Refusal, Request, Response, Slot, StepAcceptance, StepDecision, StepHeader,
    StepPromise, StepProposal, Vote, VoterIndex,
};
use lnquorum_testkit::script::{
    ChannelOptions, ClusterKeys, Coordinator, InProcessCluster, PreparedStep, ScriptedChannel,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::oversized_steps::prepare_padded_opening;

const SLOT: Slot = 1;

struct Fixture {
    cluster: InProcessCluster,
    node: Coordinator,
}

impl Fixture {
    /// Opens a channel, and returns two conflicting steps on it.
    fn start() -> (Self, [PreparedStep; 2]) {
        let limits = Limits {
            max_slot_count: 1_000,
            allow_anchor_channels: true,
            ..Limits::default()
        };
        let cluster = InProcessCluster::start(ClusterKeys::generate((2, 3, 1), limits, 1).unwrap());
        let mut node = cluster.connect_node();
        let fund = |output| cluster.ledger.fund(&[output]).unwrap()[0];
        ScriptedChannel::open(&mut node, SLOT, ChannelOptions::default(), fund).unwrap();
        cluster.ledger.mine(3);
        let steps = [1, 2]
            .map(|offer_id| node.prepare_step(SLOT, vec![Operation::CancelOfferId(offer_id)]));
        (Self { cluster, node }, steps)
    }

    fn build_epoch(&self, number: u64) -> ProposalEpoch {
        ProposalEpoch {
            key_version: self.node.settings.version,
            epoch: Epoch {
                number,
                process_id: [0; 32],
            },
        }
    }

    fn call_voter(&mut self, voter: VoterIndex, request: Request) -> Result<Response, Refusal> {
        match self.node.call(voter, request).unwrap() {
            Response::Refused(refusal) => Err(refusal),
            response => Ok(response),
        }
    }

    /// Returns the promise of `voter` for the sequence number of `step`, and what it lists.
    fn request_promise(
        &mut self,
        voter: VoterIndex,
        step: &PreparedStep,
        number: u64,
    ) -> Result<(Vote, Vec<StepHeader>), Refusal> {
        let StepHeader { slot, sequence, .. } = step.signed.step.header;
        let epoch = self.build_epoch(number);
        match self.call_voter(
            voter,
            Request::PromiseStep {
                slot,
                sequence,
                epoch,
            },
        )? {
            Response::Promise(report) => {
                Ok((report.promise.vote, report.promise.statement.headers))
            }
            response => panic!("expected a promise, got {response:?}"),
        }
    }

    /// Signs a proposal with the promises of `voters`, whatever they list.
    fn build_proposal(
        &mut self,
        voters: &[VoterIndex],
        step: &PreparedStep,
        number: u64,
    ) -> StepProposal {
        let promises = Vec::from_iter(voters.iter().map(|&voter| {
            let (vote, headers) = self.request_promise(voter, step, number).unwrap();
            PromiseVote {
                lists_step: !headers.is_empty(),
                vote,
            }
        }));
        let (epoch, step) = (self.build_epoch(number), step.signed.step.clone());
        let signature = self.node.sign_request(&StepAcceptance {
            epoch,
            header: step.header,
        });
        StepProposal {
            epoch,
            step,
            promises,
            signature,
        }
    }

    fn request_acceptance(
        &mut self,
        voter: VoterIndex,
        proposal: &StepProposal,
    ) -> Result<Vote, Refusal> {
        match self.call_voter(voter, Request::AcceptStep(Arc::new(proposal.clone())))? {
            Response::Acceptance(vote) => Ok(vote),
            response => panic!("expected an acceptance, got {response:?}"),
        }
    }

    fn decide_step(
        &mut self,
        voters: [VoterIndex; 3],
        step: &PreparedStep,
        number: u64,
    ) -> StepDecision {
        let proposal = self.build_proposal(&voters, step, number);
        let votes = voters.map(|voter| self.request_acceptance(voter, &proposal).unwrap());
        StepDecision {
            epoch: proposal.epoch,
            votes: votes.to_vec(),
        }
    }

    fn request_vote(
        &mut self,
        voter: VoterIndex,
        step: &PreparedStep,
        decision: Option<&StepDecision>,
    ) -> Result<Response, Refusal> {
        let request = Request::Propose {
            step: step.signed.clone(),
            outputs: None,
            statements: Arc::default(),
            decision: decision.cloned().map(Arc::new),
        };
        self.call_voter(voter, request)
    }

    /// Certifies `step` with the votes of all voters.
    fn certify_step(&mut self, step: &PreparedStep, decision: &StepDecision) {
        let mut ballot = self.node.collect_votes(step);
        for voter in 0..4 {
            match self.request_vote(voter, step, Some(decision)) {
                Ok(Response::StepVote(vote)) => ballot.votes.insert(voter, *vote),
                response => panic!("expected a vote of voter {voter}, got {response:?}"),
            };
        }
        let certified = self.node.certify_step(step, &ballot).unwrap();
        self.node.deliver_certificate(&certified);
    }

    fn reboot_voters(&mut self) {
        self.cluster
            .hosts
            .iter()
            .for_each(|host| host.lock().reboot());
        self.node.relay_reports();
    }
}

#[test]
fn decision_releases_a_lock_and_its_certificate_deletes_the_promise() {
    let (mut fixture, [first, second]) = Fixture::start();
    fixture.request_vote(3, &first, None).unwrap();
    let decision = fixture.decide_step([0, 1, 2], &second, 1);
    assert_eq!(
        fixture.request_vote(3, &second, None),
        Err(Refusal::Conflict)
    );
    let mut partial = decision.clone();
    partial.votes.pop();
    assert!(matches!(
        fixture.request_vote(3, &second, Some(&partial)),
        Err(Refusal::Invalid(_))
    ));
    assert!(matches!(
        fixture.request_vote(0, &first, Some(&decision)),
        Err(Refusal::Invalid(_))
    ));

    let key = borsh::to_vec(&RecordKey::Promise(SLOT)).unwrap();
    let count_records = |fixture: &Fixture| {
        (fixture.cluster.hosts.iter())
            .filter(|host| host.lock().disk.records.contains_key(&key))
            .count()
    };
    assert_eq!(count_records(&fixture), 3);
    fixture.certify_step(&second, &decision);
    assert_eq!(count_records(&fixture), 0);
    fixture.reboot_voters();
    fixture
        .node
        .submit(SLOT, vec![Operation::CancelOfferId(3)])
        .unwrap();
}

#[test]
fn no_sibling_of_a_hidden_certificate_is_accepted() {
    let (mut fixture, [first, second]) = Fixture::start();
    for voter in 0..3 {
        fixture.request_vote(voter, &first, None).unwrap();
    }
    for voters in [&[1, 2, 3][..], &[3, 3, 3], &[3]] {
        let mut proposal = fixture.build_proposal(voters, &second, 1);
        assert!(matches!(
            fixture.request_acceptance(3, &proposal),
            Err(Refusal::Invalid(_))
        ));
        (proposal.promises.iter_mut()).for_each(|promise| promise.lists_step = false);
        assert!(matches!(
            fixture.request_acceptance(3, &proposal),
            Err(Refusal::Invalid(_))
        ));
    }
    let mut proposal = fixture.build_proposal(&[1, 2, 3], &first, 1);
    fixture.request_acceptance(3, &proposal).unwrap();
    proposal.signature = first.signed.signature.clone();
    assert_eq!(
        fixture.request_acceptance(2, &proposal),
        Err(InvalidRequest::CoordinatorSignature.into())
    );
}

#[test]
fn promise_outlasts_a_reboot_and_excludes_lower_epochs_and_votes_without_a_decision() {
    let (mut fixture, [first, second]) = Fixture::start();
    let [proposal, sibling] =
        [&first, &second].map(|step| fixture.build_proposal(&[0, 1, 2], step, 1));
    fixture.request_acceptance(1, &proposal).unwrap();
    fixture.request_promise(0, &first, 2).unwrap();
    fixture.reboot_voters();
    assert_eq!(
        fixture.request_vote(0, &first, None),
        Err(Refusal::Conflict)
    );
    assert_eq!(
        fixture.request_promise(0, &first, 1),
        Err(Refusal::Conflict)
    );
    assert_eq!(
        fixture.request_acceptance(1, &sibling),
        Err(Refusal::Conflict)
    );
    // The proposal below the promise is stored, but not accepted.
    assert_eq!(
        fixture.request_acceptance(0, &proposal),
        Err(Refusal::Conflict)
    );
    assert_eq!(
        fixture.request_promise(0, &first, 2).unwrap().1,
        [proposal.step.header]
    );
}

#[test]
fn voter_with_an_old_disk_adopts_the_highest_reported_proposal() {
    let (mut fixture, [first, second]) = Fixture::start();
    let old_disk = fixture.cluster.hosts[0].lock().disk.clone();
    let lower = fixture.build_proposal(&[0, 1, 2], &first, 1);
    let higher = fixture.build_proposal(&[0, 1, 2], &second, 2);
    fixture.request_acceptance(3, &lower).unwrap();
    fixture.request_acceptance(1, &higher).unwrap();
    fixture.cluster.hosts[0].lock().disk = old_disk;
    fixture.cluster.hosts[0].lock().reboot();
    for reporter in [1, 3] {
        fixture.node.relay_report(0, reporter);
    }
    assert_eq!(
        fixture.request_vote(0, &first, None),
        Err(Refusal::Conflict)
    );
    assert_eq!(
        fixture.request_acceptance(0, &lower),
        Err(Refusal::Conflict)
    );
    assert_eq!(
        fixture.request_promise(0, &first, 3).unwrap().1,
        [higher.step.header]
    );
}

#[test]
fn highest_epoch_of_a_replaced_node_key_blocks_no_step() {
    let (mut fixture, [first, _]) = Fixture::start();
    fixture.build_proposal(&[0, 1, 2, 3], &first, u64::MAX);
    let identity = IdentityKey::from_seed(&[3; 32]);
    let mut settings = fixture.node.settings.clone();
    (settings.version, settings.node_key) = (1, identity.public_identity());
    // The old key cannot promise under the next version either.
    fixture.node.settings = settings.clone();
    assert_eq!(
        fixture.request_promise(0, &first, u64::MAX),
        Err(Missing::Settings(1).into())
    );
    let approval = Arc::new(
        (fixture.cluster.keys)
            .approve_admin_operation(AdminOperation::Amend(settings.clone()), u64::MAX),
    );
    for voter in 0..4 {
        fixture
            .call_voter(voter, Request::SubmitApproval(approval.clone()))
            .unwrap();
    }
    fixture.node = fixture.cluster.connect(identity);
    fixture.node.settings = settings;
    fixture.node.fetch_state(SLOT).unwrap();
    let step = fixture
        .node
        .prepare_step(SLOT, vec![Operation::CancelOfferId(3)]);
    let decision = fixture.decide_step([0, 1, 2], &step, 1);
    fixture.certify_step(&step, &decision);
}

#[test]
fn promises_and_proposals_are_bounded_and_a_funded_channel_goes_on() {
    let (mut fixture, [first, _]) = Fixture::start();
    let outside = fixture.node.prepare_step(1_000, vec![Operation::Shutdown]);
    assert!(matches!(
        fixture.request_promise(0, &outside, 1),
        Err(Refusal::Policy(_))
    ));
    let refusal = (2..200).find_map(|slot| {
        fixture.node.reserve_slot(slot).unwrap();
        // The step has 506,000 bytes.
        let step = prepare_padded_opening(&fixture.node, slot, 11_500);
        let proposal = fixture.build_proposal(&[0, 1, 2], &step, 1);
        Some((slot - 2, fixture.request_acceptance(0, &proposal).err()?))
    });
    assert_eq!(
        refusal,
        Some(((64 << 20) / 506_000 + 1, Missing::Capacity.into()))
    );
    let decision = fixture.decide_step([0, 1, 2], &first, 1);
    fixture.certify_step(&first, &decision);
}

/// The node has the key of voter 3, keeps every signature, and sends each request that they make
/// possible to voters 0 to 2 in a random order.
#[test]
fn no_order_of_requests_certifies_two_steps() {
    let (mut fixture, steps) = Fixture::start();
    let colluder = fixture.cluster.keys.create_colluder(3).unwrap();
    let disks = Vec::from_iter(
        fixture
            .cluster
            .hosts
            .iter()
            .map(|host| host.lock().disk.clone()),
    );
    let mut release_count = 0;
    for seed in 0..200 {
        for (host, disk) in fixture.cluster.hosts.iter().zip(&disks) {
            host.lock().disk = disk.clone();
        }
        fixture.reboot_voters();
        let mut rng = StdRng::seed_from_u64(seed);
        let mut signatures = BTreeMap::<_, (BTreeMap<_, _>, BTreeMap<_, _>)>::new();
        let (mut decisions, mut voters) = ([None, None], [BTreeSet::new(), BTreeSet::new()]);
        for request_index in 0..100 {
            let (voter, index) = (rng.random_range(0..3), rng.random_range(0..2));
            let number = rng.random_range(1..=1 + request_index / 35);
            let (step, epoch) = (&steps[index], fixture.build_epoch(number));
            let header @ StepHeader { slot, sequence, .. } = step.signed.step.header;
            match rng.random_range(0..3) {
                0 => {
                    let Ok((vote, headers)) = fixture.request_promise(voter, step, number) else {
                        continue;
                    };
                    let promise = PromiseVote {
                        lists_step: !headers.is_empty(),
                        vote,
                    };
                    let (promises, _) = signatures.entry((number, index)).or_default();
                    promises.entry(voter).or_insert(promise);
                }
                1 => {
                    let (promises, acceptances) = signatures.entry((number, index)).or_default();
                    let vote = colluder
                        .attest(StepPromise {
                            slot,
                            sequence,
                            epoch,
                            headers: Vec::new(),
                        })
                        .vote;
                    let forged = PromiseVote {
                        lists_step: false,
                        vote,
                    };
                    let acceptance = StepAcceptance { epoch, header };
                    let proposal = StepProposal {
                        epoch,
                        step: step.signed.step.clone(),
                        promises: promises.values().take(2).cloned().chain([forged]).collect(),
                        signature: fixture.node.sign_request(&acceptance),
                    };
                    if let Ok(vote) = fixture.request_acceptance(voter, &proposal) {
                        acceptances.extend([(voter, vote), (3, colluder.attest(acceptance).vote)]);
                        let votes = Vec::from_iter(acceptances.values().cloned());
                        if votes.len() >= 3 {
                            decisions[index] = Some(StepDecision { epoch, votes });
                        }
                    }
                }
                _ => {
                    let vote = fixture.request_vote(voter, step, decisions[index].as_ref());
                    voters[index].extend(vote.is_ok().then_some(voter));
                }
            }
        }
        assert!(
            voters.iter().any(|voters| voters.len() < 2),
            "seed {seed}: {voters:?}"
        );
        release_count += voters[0].intersection(&voters[1]).count();
    }
    assert!(release_count > 0, "no decision released a lock");
}
