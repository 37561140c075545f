//! Merged steps, and closes after a split vote on one.

use std::sync::Arc;

use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{
    AdminOperation, BallotProposal, CloseAuthority, CloseCertificate, CloseRequest, CommitmentId,
    Evidence, Freeze, InvalidRequest, Missing, Operation, RecoveryPlan, Refusal, Request, Response,
    Rule, RuleSet, SlotReport, Update, Vote, VoterIndex,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::ledger::verify_scripts;
use lnquorum_testkit::script::{
    ClusterKeys, Coordinator, InProcessCluster, PreparedStep, ScriptError, ScriptedChannel,
    build_preimage,
};

use crate::life_cycle::{forward_payment, open_channel};

const SLOT: u32 = 1;
const HONEST_VOTERS: [VoterIndex; 5] = [0, 1, 2, 5, 6];

/// A 3-of-5 cluster whose devices 3 and 4 collude with the node.
struct Fixture {
    cluster: InProcessCluster,
    node: Coordinator,
    channel: ScriptedChannel,
}

impl Fixture {
    fn start() -> Self {
        Self::start_with_shape((3, 5, 2))
    }

    fn start_with_shape(shape: (u8, u8, u8)) -> Self {
        Self::start_with_keys(ClusterKeys::generate(shape, build_test_limits(), 1).unwrap())
    }

    fn start_with_keys(keys: ClusterKeys) -> Self {
        let cluster = InProcessCluster::start(keys);
        let mut node = cluster.connect_node();
        let channel = open_channel(&cluster, &mut node, SLOT);
        node.colluders =
            Vec::from([3, 4].map(|voter| Arc::new(cluster.keys.create_colluder(voter).unwrap())));
        Self {
            cluster,
            node,
            channel,
        }
    }

    /// Each call gives another version, because the peer signs with a new nonce.
    fn prepare_merged_step(&mut self, stores_secret: bool) -> (PreparedStep, BallotProposal) {
        self.node.targets = HONEST_VOTERS.to_vec();
        let operations = self
            .channel
            .build_merged_step(&mut self.node, stores_secret, Vec::new());
        self.prepare_step(operations.unwrap())
    }

    fn prepare_step(&self, operations: Vec<Operation>) -> (PreparedStep, BallotProposal) {
        let step = self.node.prepare_step(SLOT, operations);
        let (certified, hold) = (self.node.certified[&SLOT].clone(), step.find_hold());
        (step, BallotProposal::Fresh { certified, hold })
    }

    fn propose_step(&mut self, step: &PreparedStep, voters: &[VoterIndex]) {
        self.node.targets = voters.to_vec();
        self.node.collect_votes(step);
        self.node.targets = HONEST_VOTERS.to_vec();
    }

    /// Brings the honest voters to `ballot`, and prepares `proposal` on `voters` with their entries.
    fn prepare_ballot(
        &mut self,
        ballot: u32,
        proposal: &BallotProposal,
        voters: &[VoterIndex],
    ) -> Result<Arc<lnquorum_protocol::BallotLock>, ScriptError> {
        self.node.targets = HONEST_VOTERS.to_vec();
        let mut entries = self.node.enter_ballot(SLOT, &[])?;
        while entries[0].statement.ballot < ballot {
            (self.cluster.hosts.iter()).for_each(|host| host.lock().now_s += 1);
            entries = self.node.enter_ballot(SLOT, &entries)?;
        }
        entries.retain(|entry| voters.contains(&entry.vote.voter));
        let entries = self.node.add_false_entries(SLOT, ballot, entries);
        self.node.targets = voters.to_vec();
        self.node.prepare_ballot(ballot, proposal, entries)
    }

    fn assert_closes(&mut self, certificate: &Arc<CloseCertificate>) {
        self.node.targets = HONEST_VOTERS.to_vec();
        self.node.colluders.clear();
        let transaction = self.node.sign_close(certificate).unwrap();
        let state = self.node.get_state(SLOT).unwrap();
        let funding_output = state
            .get_channel()
            .unwrap()
            .setup
            .context
            .build_funding_output();
        verify_scripts(&transaction, &[funding_output]).unwrap();
    }

    /// Freezes devices 0 to 2, and returns the coordinator of their recovery.
    fn start_recovery(&mut self) -> Coordinator {
        self.freeze_devices([0, 1, 2])
    }

    fn freeze_devices(&mut self, devices: [VoterIndex; 3]) -> Coordinator {
        let key = IdentityKey::from_seed(&[9 + devices[0]; 32]);
        self.submit_admin_operation(
            devices,
            AdminOperation::Freeze(Freeze {
                devices: devices.into_iter().collect(),
                coordinator_key: key.public_identity(),
            }),
        );
        let mut recovery = self.cluster.connect(key);
        recovery.certified = self.node.certified.clone();
        recovery.targets = devices.to_vec();
        recovery
    }

    /// Sends what the console of `device` sends before it approves the version of `proposal`.
    fn approve_version(&self, device: VoterIndex, proposal: &BallotProposal) -> Response {
        let id = proposal
            .validate(&self.node.cluster)
            .unwrap()
            .commitment
            .compute_id();
        let key = self.cluster.keys.identities[usize::from(device)].clone();
        self.cluster
            .connect(key)
            .call(device, Request::BindRecoveryVersion(id))
            .unwrap()
    }

    fn bind_device(
        &self,
        recovery: &mut Coordinator,
        device: VoterIndex,
        proposal: &BallotProposal,
    ) -> Response {
        match propose_version(recovery, device, proposal) {
            Response::Recorded => self.approve_version(device, proposal),
            refusal => refusal,
        }
    }

    /// Submits a plan with the version of `proposal`, and returns its close certificate.
    fn submit_plan(
        &mut self,
        devices: [VoterIndex; 3],
        proposal: &BallotProposal,
    ) -> Arc<CloseCertificate> {
        let commitment = proposal.validate(&self.node.cluster).unwrap().commitment;
        self.submit_admin_operation(
            devices,
            AdminOperation::Recover(RecoveryPlan {
                devices: devices.into_iter().collect(),
                destination: self.channel.peer.build_payout_script(),
                commitments: vec![commitment.compute_id()],
            }),
        );
        Arc::new(CloseCertificate {
            commitment,
            authority: CloseAuthority::Recovery,
        })
    }

    fn submit_admin_operation(
        &mut self,
        devices: [VoterIndex; 3],
        admin_operation: AdminOperation,
    ) {
        let expires_at_s = ClusterKeys::NOW_S + 3600 + u64::from(devices[0]);
        let approval = (self.cluster.keys).approve_admin_operation_on(
            devices.into_iter().collect(),
            admin_operation,
            expires_at_s,
        );
        for device in devices {
            let response =
                (self.node).call(device, Request::SubmitApproval(Arc::new(approval.clone())));
            assert_eq!(response, Some(Response::Recorded));
        }
    }
}

fn list_refusals<T>(result: Result<T, ScriptError>) -> Vec<(VoterIndex, Refusal)> {
    match result.map(drop) {
        Err(ScriptError::Refused(refusals)) => refusals,
        other => panic!("expected refusals, got {other:?}"),
    }
}

fn propose_version(
    recovery: &mut Coordinator,
    device: VoterIndex,
    proposal: &BallotProposal,
) -> Response {
    let request = Request::AdoptRecoveryVersion(Arc::new(proposal.clone()));
    recovery.call(device, request).unwrap()
}

#[test]
fn merged_step_is_refused_with_fewer_than_3k_minus_2_voters() {
    for (witness_count, is_allowed) in [(0, false), (1, false), (2, true)] {
        let keys = ClusterKeys::generate((3, 5, witness_count), build_test_limits(), 1).unwrap();
        let cluster = InProcessCluster::start(keys);
        let mut node = cluster.connect_node();
        let mut channel = open_channel(&cluster, &mut node, SLOT);
        let operations = channel
            .build_merged_step(&mut node, false, Vec::new())
            .unwrap();
        match node.submit(SLOT, operations) {
            Ok(_) => assert!(is_allowed && node.fetch_secret(SLOT).is_ok()),
            Err(error) => assert_eq!(
                (is_allowed, error.get_rule()),
                (false, Some(Rule::CommitmentOrder))
            ),
        }
    }
}

#[test]
fn merged_step_stores_no_secret_for_a_commitment_that_it_signs() {
    let mut fixture = Fixture::start();
    let mut operations = fixture
        .prepare_merged_step(false)
        .0
        .signed
        .step
        .operations
        .clone();
    operations.push(
        fixture
            .channel
            .build_sign_remote(&fixture.node, Vec::new())
            .unwrap(),
    );
    let state = fixture.prepare_step(operations.clone()).0.state.unwrap();
    operations.push(fixture.channel.peer.build_revocation(&state).unwrap());
    let error = fixture.node.submit(SLOT, operations).map(drop).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::CommitmentOrder));
}

#[test]
fn split_vote_closes_through_a_ballot_with_one_version() {
    let mut fixture = Fixture::start();
    let [(first, first_proposal), (second, second_proposal)] =
        [(); 2].map(|()| fixture.prepare_merged_step(false));
    fixture.propose_step(&first, &[0, 5]);
    fixture.propose_step(&second, &[1, 6]);
    let refusals = list_refusals(fixture.node.force_close(SLOT));
    assert_eq!(
        refusals,
        [0, 1, 5, 6].map(|voter| (voter, Refusal::NeedsBallot))
    );

    let lock = fixture
        .prepare_ballot(1, &first_proposal, &[0, 1, 2])
        .unwrap();
    let certificate = fixture.node.commit_ballot(&lock).unwrap();
    let refusals = list_refusals(fixture.prepare_ballot(1, &second_proposal, &[2, 5, 6]));
    assert_eq!(
        refusals.len(),
        3,
        "the lock of voter 2 justifies no other version"
    );
    let refusals = list_refusals(fixture.prepare_ballot(2, &first_proposal, &[2, 5, 6]));
    assert_eq!(
        refusals[0].1,
        Refusal::Unauthorized,
        "ballot 2 is the watchtower's"
    );
    assert_eq!(
        list_refusals(fixture.prepare_ballot(3, &second_proposal, &[2, 5, 6])).len(),
        3
    );
    fixture
        .prepare_ballot(3, &BallotProposal::Locked(lock), &[2, 5, 6])
        .unwrap();
    fixture.assert_closes(&certificate);
}

#[test]
fn false_entries_move_no_voter_to_a_later_ballot() {
    let mut fixture = Fixture::start();
    fixture.node.targets = vec![0];
    for _ in 0..3 {
        let own = fixture.node.enter_ballot(SLOT, &[]).unwrap();
        fixture.cluster.hosts[0].lock().now_s += 100;
        let entries = fixture.node.add_false_entries(SLOT, 99, own);
        assert_eq!(
            fixture.node.enter_ballot(SLOT, &entries).unwrap()[0]
                .statement
                .ballot,
            1
        );
    }
}

#[test]
fn merged_step_binds_no_voter_if_it_is_invalid_or_its_sibling_is_certified() {
    for has_valid_signature in [false, true] {
        let mut fixture = Fixture::start();
        let mut operations = fixture
            .prepare_merged_step(false)
            .0
            .signed
            .step
            .operations
            .clone();
        if let Operation::StoreLocalCommitment { signatures, .. } = &mut operations[0] {
            Arc::make_mut(signatures).partial_signature.0[31] ^= u8::from(!has_valid_signature);
        }
        let (step, _) = fixture.prepare_step(operations);
        fixture.propose_step(&step, &[0, 5]);
        if has_valid_signature {
            fixture
                .node
                .submit(SLOT, vec![Operation::ForgetRelease(7)])
                .unwrap();
        }
        fixture.node.colluders.clear();
        let state = fixture.node.get_state(SLOT).unwrap();
        let certificate = fixture
            .node
            .certify_close(state.get_local_commitment(0).unwrap())
            .unwrap();
        fixture.assert_closes(&certificate);
    }
}

#[test]
fn version_without_the_secret_of_a_hidden_certificate_is_refused() {
    let mut fixture = Fixture::start();
    fixture
        .channel
        .sign_remote(&mut fixture.node, Vec::new())
        .unwrap();
    let (certified_step, _) = fixture.prepare_merged_step(true);
    let (_, without_secret) = fixture.prepare_merged_step(false);
    let (_, with_secret) = fixture.prepare_merged_step(true);
    fixture.propose_step(&certified_step, &[0, 1, 5]);
    assert_eq!(
        list_refusals(fixture.prepare_ballot(1, &without_secret, &[2, 5, 6])).len(),
        3
    );
    fixture.prepare_ballot(1, &with_secret, &[2, 5, 6]).unwrap();

    let mut recovery = fixture.start_recovery();
    assert_eq!(
        fixture.bind_device(&mut recovery, 0, &without_secret),
        Response::Refused(Refusal::Conflict)
    );
    assert_eq!(
        fixture.bind_device(&mut recovery, 0, &with_secret),
        Response::Recorded
    );
}

#[test]
fn forward_that_only_the_version_of_a_ballot_fulfills_is_not_failed_back() {
    let mut fixture = Fixture::start();
    let Fixture {
        cluster,
        node,
        channel,
    } = &mut fixture;
    let colluders = std::mem::take(&mut node.colluders);
    let mut incoming = open_channel(cluster, node, 2);
    forward_payment(node, &mut incoming, channel, 0);
    node.colluders = colluders;
    let fulfill = Update::Fulfill {
        htlc_id: 0,
        preimage: build_preimage(0),
    };
    let operations = channel
        .build_merged_step(node, false, vec![fulfill])
        .unwrap();
    let (_, proposal) = fixture.prepare_step(operations);
    let lock = fixture.prepare_ballot(1, &proposal, &[0, 1, 2]).unwrap();
    let certificate = fixture.node.commit_ballot(&lock).unwrap();
    let transaction = fixture.node.sign_close(&certificate).unwrap();
    fixture
        .cluster
        .ledger
        .mine_transactions(&[transaction])
        .unwrap();
    fixture.cluster.ledger.mine(3);

    fixture.node.targets = HONEST_VOTERS.to_vec();
    let evidence = Evidence::Ledger {
        per_commitment_point: certificate.commitment.content.per_commitment_point,
    };
    let unroute = Operation::UnrouteHtlc {
        htlc_id: 0,
        evidence,
    };
    let error = fixture
        .node
        .submit(incoming.slot, vec![unroute])
        .map(drop)
        .unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FailBack));
}

#[test]
fn recovery_signs_one_pending_version_despite_a_hidden_certificate() {
    let mut fixture = Fixture::start();
    let [(hidden, hidden_proposal), (other, proposal)] =
        [(); 2].map(|()| fixture.prepare_merged_step(false));
    fixture.propose_step(&other, &[0]);
    let parent = fixture.node.certified[&SLOT].clone();
    let votes = fixture.node.collect_votes(&hidden);
    let certified = fixture.node.certify_step(&hidden, &votes).unwrap();
    fixture.node.certified.insert(SLOT, parent);

    let mut recovery = fixture.start_recovery();
    assert_eq!(
        fixture.bind_device(&mut recovery, 0, &proposal),
        Response::Recorded
    );
    let response = fixture.node.call(1, Request::Adopt(certified));
    assert_eq!(response, Some(Response::Refused(Refusal::Frozen)));
    assert_eq!(
        fixture.bind_device(&mut recovery, 0, &hidden_proposal),
        Response::Refused(Refusal::Conflict)
    );
    for device in [1, 2] {
        assert_eq!(
            fixture.bind_device(&mut recovery, device, &proposal),
            Response::Recorded
        );
    }
    let certificate = fixture.submit_plan([0, 1, 2], &proposal);
    fixture.node = recovery;
    fixture.assert_closes(&certificate);
}

#[test]
fn only_a_console_binds_its_device_to_a_version() {
    let mut fixture = Fixture::start();
    let [first, second] = [(); 2].map(|()| fixture.prepare_merged_step(false).1);
    let mut recovery = fixture.start_recovery();
    let certificate = fixture.submit_plan([0, 1, 2], &first);
    assert_eq!(
        propose_version(&mut recovery, 0, &first),
        Response::Recorded
    );
    assert_eq!(
        propose_version(&mut recovery, 1, &second),
        Response::Recorded
    );
    let bind = Request::BindRecoveryVersion(certificate.commitment.compute_id());
    let other_console = fixture.cluster.keys.identities[3].clone();
    for sender in [&mut recovery, &mut fixture.cluster.connect(other_console)] {
        assert_eq!(
            sender.call(0, bind.clone()),
            Some(Response::Refused(Refusal::Unauthorized))
        );
    }
    fixture.cluster.hosts[0].lock().reboot();
    let missing_state = Response::Refused(Missing::State(SLOT).into());
    let response = recovery.call(0, Request::SignClose(certificate.clone()));
    assert_eq!(response.unwrap(), missing_state);

    assert_eq!(fixture.approve_version(0, &first), Response::Recorded);
    fixture.cluster.hosts[0].lock().reboot();
    assert_eq!(
        propose_version(&mut recovery, 0, &second),
        Response::Refused(Refusal::Conflict)
    );
    for device in [1, 2] {
        assert_eq!(
            fixture.bind_device(&mut recovery, device, &first),
            Response::Recorded
        );
    }
    assert_eq!(fixture.approve_version(1, &second), missing_state);
    fixture.node = recovery;
    fixture.assert_closes(&certificate);
}

/// Binds devices 0 to 2 to a pending hold, and closes with devices 1 to 3. Device 3 has the
/// certificate of that step, or with `has_sibling` of another version.
fn close_with_second_set(has_sibling: bool) {
    let mut fixture = Fixture::start();
    let (step, mut proposal) = fixture.prepare_merged_step(false);
    if has_sibling {
        let sibling;
        (sibling, proposal) = fixture.prepare_merged_step(false);
        fixture.propose_step(&sibling, &[0]);
    }
    fixture.node.colluders.clear();
    fixture.node.targets = vec![2, 3, 4, 5, 6];
    let votes = fixture.node.collect_votes(&step);
    let mut recovery = fixture.start_recovery();
    for device in 0..3 {
        assert_eq!(
            fixture.bind_device(&mut recovery, device, &proposal),
            Response::Recorded
        );
    }
    let certified = fixture.node.certify_step(&step, &votes).unwrap();
    assert_eq!(
        fixture.node.call(3, Request::Adopt(certified)),
        Some(Response::Recorded)
    );

    let mut recovery = fixture.freeze_devices([1, 2, 3]);
    let response = fixture.bind_device(&mut recovery, 3, &proposal);
    assert_eq!(
        response,
        Response::Recorded,
        "device 3 refuses the bound version"
    );
    let certificate = fixture.submit_plan([1, 2, 3], &proposal);
    recovery.sign_close(&certificate).unwrap();
}

#[test]
fn second_recovery_signs_a_bound_version_that_its_new_device_has_certified() {
    close_with_second_set(false);
}

#[test]
fn second_recovery_signs_a_bound_version_whose_sibling_is_certified() {
    close_with_second_set(true);
}

/// Certifies `step`, and gives its certificate only to device 3.
fn certify_on_device_3(fixture: &mut Fixture, step: &PreparedStep) {
    fixture.node.colluders.clear();
    fixture.node.targets = vec![2, 3, 4, 5, 6];
    let votes = fixture.node.collect_votes(step);
    let certified = fixture.node.certify_step(step, &votes).unwrap();
    let response = fixture.node.call(3, Request::Adopt(certified));
    assert_eq!(response, Some(Response::Recorded));
}

fn vote_to_close_on_device_3(fixture: &mut Fixture) {
    let state = fixture.node.get_state(SLOT).unwrap();
    fixture.node.targets = vec![3];
    let commitment = state.get_newest_local_commitment().unwrap();
    assert_eq!(fixture.node.collect_close_votes(&commitment).0.len(), 1);
}

#[test]
fn sibling_of_a_certified_version_is_refused_after_a_later_vote_or_without_its_secret() {
    for case in ["step vote", "close vote", "stored secret"] {
        let mut fixture = Fixture::start();
        (fixture.channel.sign_remote(&mut fixture.node, Vec::new())).unwrap();
        let (step, _) = fixture.prepare_merged_step(case == "stored secret");
        let (_, sibling) = fixture.prepare_merged_step(false);
        certify_on_device_3(&mut fixture, &step);
        if case == "step vote" {
            let child = (fixture.node).prepare_step(SLOT, vec![Operation::ForgetRelease(7)]);
            fixture.propose_step(&child, &[3]);
        } else if case == "close vote" {
            vote_to_close_on_device_3(&mut fixture);
        }
        let mut recovery = fixture.freeze_devices([1, 2, 3]);
        let response = fixture.bind_device(&mut recovery, 3, &sibling);
        assert_eq!(response, Response::Refused(Refusal::Conflict), "{case}");
    }
}

/// Devices 0 to 2 sign a pending version, and device 3 has voted to close with its certified sibling.
/// Returns the answer of device 3 to a second recovery, once that version has `depth` confirmations.
fn bind_device_with_close_vote(depth: u32) -> Response {
    bind_device_with_view(depth, |ledger| Arc::new(ledger))
}

/// Like [`bind_device_with_close_vote`], where `build_view` gives device 3 its view of the ledger.
fn bind_device_with_view(depth: u32, build_view: fn(Ledger) -> Arc<dyn LedgerView>) -> Response {
    let mut fixture = Fixture::start();
    let [(step, _), (sibling, proposal)] = [(); 2].map(|()| fixture.prepare_merged_step(false));
    fixture.propose_step(&sibling, &[0]);
    let parent = fixture.node.certified[&SLOT].clone();
    certify_on_device_3(&mut fixture, &step);
    vote_to_close_on_device_3(&mut fixture);
    fixture.node.certified.insert(SLOT, parent);
    let mut recovery = fixture.start_recovery();
    for device in 0..3 {
        fixture.bind_device(&mut recovery, device, &proposal);
    }
    let certificate = fixture.submit_plan([0, 1, 2], &proposal);
    let transaction = recovery.sign_close(&certificate).unwrap();
    if depth > 0 {
        (fixture.cluster.ledger.mine_transactions(&[transaction])).unwrap();
        fixture.cluster.ledger.mine(depth - 1);
    }
    fixture.cluster.hosts[3].lock().ledger = build_view(fixture.cluster.ledger.clone());
    let mut recovery = fixture.freeze_devices([1, 2, 3]);
    fixture.bind_device(&mut recovery, 3, &proposal)
}

/// The view of a light device whose forged blocks have each spend with a false signature.
struct ForgedLedger(Ledger);

impl LedgerView for ForgedLedger {
    fn get_height(&self) -> Option<u32> {
        Some(self.0.get_height())
    }

    fn get_unspent_output(&self, outpoint: &bitcoin::OutPoint) -> Lookup<ConfirmedOutput> {
        self.0.get_unspent_output(outpoint)
    }

    fn get_spend(&self, outpoint: &bitcoin::OutPoint) -> Lookup<ConfirmedSpend> {
        LedgerView::get_spend(&self.0, outpoint).map(|spend| ConfirmedSpend {
            transaction: lnquorum_channel::attach_funding_signature(&spend.transaction, &[1; 64])
                .into(),
            ..spend
        })
    }
}

#[test]
fn second_recovery_binds_no_version_that_a_block_has_without_its_signature() {
    let depth = build_test_limits().confirmation_depth;
    let response = bind_device_with_view(depth, |ledger| Arc::new(ForgedLedger(ledger)));
    assert_eq!(response, Response::Refused(Refusal::Conflict));
}

/// The HTLC transactions of that version need the second plan.
#[test]
fn second_recovery_binds_a_version_that_has_confirmed() {
    let depth = build_test_limits().confirmation_depth;
    assert_eq!(bind_device_with_close_vote(depth), Response::Recorded);
    let response = bind_device_with_close_vote(depth - 1);
    assert_eq!(response, Response::Refused(Refusal::Conflict));
}

/// A limit of the design; see `journal/bugs/second-recovery-set-cannot-plan.md`.
#[test]
#[should_panic(expected = "left: Refused(Conflict)")]
fn second_recovery_binds_an_unconfirmed_version_despite_a_close_vote() {
    assert_eq!(bind_device_with_close_vote(0), Response::Recorded);
}

#[test]
fn disjoint_recoveries_sign_at_most_one_version() {
    let keys = ClusterKeys::generate((3, 7, 0), build_test_limits(), 1).unwrap();
    let mut fixture = Fixture::start_with_keys(keys.forbid_merged_steps());
    fixture.node.colluders.clear();
    let certified = fixture.node.certified[&SLOT].clone();
    let build_proposal = |hold| BallotProposal::Fresh {
        certified: certified.clone(),
        hold,
    };
    let versions = [[0, 1, 2], [3, 4, 5]].map(|devices| {
        fixture.node.targets = HONEST_VOTERS.to_vec();
        let mut operations =
            (fixture
                .channel
                .build_merged_step(&mut fixture.node, false, Vec::new()))
            .unwrap();
        assert!(fixture.node.submit(SLOT, operations.clone()).is_err());
        operations.truncate(1);
        let step = fixture.node.prepare_step(SLOT, operations.clone());
        fixture.node.targets = devices.to_vec();
        assert_eq!(fixture.node.collect_votes(&step).votes.len(), 3);
        let hold = lnquorum_protocol::Hold {
            amendment: None,
            operations,
            offer_statements: Vec::new(),
        };
        (devices, build_proposal(Some(hold)))
    });
    let [first, second] = versions.map(|(devices, proposal)| {
        let mut recovery = fixture.freeze_devices(devices);
        for device in devices {
            let response = propose_version(&mut recovery, device, &proposal);
            assert!(matches!(response, Response::Refused(_)), "{response:?}");
        }
        recovery
            .sign_close(&fixture.submit_plan(devices, &build_proposal(None)))
            .unwrap()
    });
    assert_eq!(first, second);
}

/// Returns a 3-of-7 cluster whose roster allows merged steps, and whose channel has a state of format 5.
fn start_upgraded_cluster() -> Fixture {
    let mut fixture = Fixture::start_with_shape((3, 7, 0));
    let node = &mut fixture.node;
    node.colluders.clear();
    node.targets = (0..7).collect();
    let operations = vec![Operation::RaiseOfferIdFloor(0)];
    let mut step = node.prepare_step_under(SLOT, operations, RuleSet::Format5);
    step.statements = Arc::new(forge_stored_votes(&fixture.cluster, &step).to_vec());
    let votes = node.collect_votes(&step);
    let certified = node.certify_step(&step, &votes).unwrap();
    node.deliver_certificate(&certified);
    fixture
}

/// Returns the votes that devices 0 to 2 would have cast on `step` before an upgrade.
fn forge_stored_votes(cluster: &InProcessCluster, step: &PreparedStep) -> [Vote; 3] {
    [0, 1, 2].map(|voter| {
        let colluder = cluster.keys.create_colluder(voter).unwrap();
        colluder.vote_on_step(step.signed.step.header).vote
    })
}

/// Returns a hostile recovery tool's proposal of a version on which no device has voted.
fn build_unvoted_version(fixture: &mut Fixture) -> BallotProposal {
    fixture.prepare_merged_step(false).1
}

#[test]
fn upgraded_cluster_signs_no_uncertified_version_after_one_step() {
    let mut fixture = start_upgraded_cluster();
    let on_old_state = build_unvoted_version(&mut fixture);
    fixture.node.targets = (0..7).collect();
    (fixture
        .node
        .submit(SLOT, vec![Operation::RaiseOfferIdFloor(0)]))
    .unwrap();
    let on_new_state = build_unvoted_version(&mut fixture);

    let entries = fixture.node.enter_ballot(SLOT, &[]).unwrap();
    for proposal in [&on_old_state, &on_new_state] {
        assert!((fixture.node.prepare_ballot(1, proposal, entries.clone())).is_err());
    }
    let certified = fixture.node.certified[&SLOT].clone();
    let hold = None;
    let certified_version = BallotProposal::Fresh { certified, hold };
    let [first, second] = [[0, 1, 2], [3, 4, 5]].map(|devices| {
        let mut recovery = fixture.freeze_devices(devices);
        for device in devices {
            assert_eq!(
                propose_version(&mut recovery, device, &on_old_state),
                Response::Refused(Refusal::Conflict)
            );
            assert_eq!(
                propose_version(&mut recovery, device, &on_new_state),
                Response::Refused(Refusal::Invalid(InvalidRequest::UncertifiedVersion))
            );
        }
        (recovery.sign_close(&fixture.submit_plan(devices, &certified_version))).unwrap()
    });
    assert_eq!(first, second);
}

/// A limit of the design; see `docs/security.md`. A merged step of format 5 may follow this state.
#[test]
#[should_panic(expected = "two versions are signed with one nonce")]
fn disjoint_recoveries_before_the_first_step_after_an_upgrade_sign_at_most_one_version() {
    let mut fixture = start_upgraded_cluster();
    let versions =
        [[0, 1, 2], [3, 4, 5]].map(|devices| (devices, build_unvoted_version(&mut fixture)));
    let [first, second] = versions.map(|(devices, proposal)| {
        let mut recovery = fixture.freeze_devices(devices);
        for device in devices {
            fixture.bind_device(&mut recovery, device, &proposal);
        }
        (recovery.sign_close(&fixture.submit_plan(devices, &proposal))).ok()
    });
    assert!(
        first
            .zip(second)
            .is_none_or(|(first, second)| first == second),
        "two versions are signed with one nonce"
    );
}

/// Such a cluster keeps its ballots, for the merged steps that were pending at the upgrade.
#[test]
fn upgraded_cluster_with_disjoint_sets_of_k_devices_takes_only_stored_merged_steps() {
    let mut fixture = start_upgraded_cluster();
    let node = &mut fixture.node;
    let operations = (fixture.channel.build_merged_step(node, false, Vec::new())).unwrap();
    assert!(node.prepare_step(SLOT, operations.clone()).state.is_err());
    let mut step = node.prepare_step_under(SLOT, operations, RuleSet::Format5);
    let votes = forge_stored_votes(&fixture.cluster, &step);
    // Only K votes show that an honest voter has stored the step.
    for (stored_count, expected_count) in [(0, 0), (2, 0), (3, 7)] {
        step.statements = Arc::new(votes[..stored_count].to_vec());
        assert_eq!(node.collect_votes(&step).votes.len(), expected_count);
    }
    let (certified, hold) = (node.certified[&SLOT].clone(), step.find_hold());
    let entries = node.enter_ballot(SLOT, &[]).unwrap();
    let proposal = BallotProposal::Fresh { certified, hold };
    let lock = node.prepare_ballot(1, &proposal, entries).unwrap();
    let certificate = node.commit_ballot(&lock).unwrap();
    fixture.assert_closes(&certificate);
}

/// A stolen watchtower key could otherwise stop all payments and allowances for good.
#[test]
fn slot_without_a_commitment_has_no_ballots() {
    let mut fixture = Fixture::start();
    let (node, slot) = (&mut fixture.node, 7);
    node.reserve_slot(slot).unwrap();
    let state = node.get_state(SLOT).unwrap();
    let commitment = CommitmentId {
        slot,
        ..state.get_newest_local_commitment().unwrap().compute_id()
    };
    let request = Arc::new(CloseRequest {
        commitment,
        signature: node.sign_request(&commitment),
    });
    let enter_ballot = Request::EnterBallot {
        request: request.clone(),
        entries: Vec::new(),
    };
    let response = node.call(0, enter_ballot).unwrap();
    assert!(matches!(response, Response::Refused(_)), "{response:?}");

    fixture.cluster.hosts[0].lock().reboot();
    let Some(Response::ReportRequest(Some(report_request))) =
        node.call(0, Request::GetReportRequest(3))
    else {
        panic!("voter 0 is not starting");
    };
    let mut report = node.colluders[0]
        .build_empty_report(report_request)
        .statement;
    report.slots.push(SlotReport {
        slot,
        close_request: Some(request),
        locks: Some(Vec::new()),
        ..SlotReport::default()
    });
    let report = Arc::new(node.colluders[0].attest(report));
    assert_eq!(
        node.call(0, Request::DeliverReport(report)),
        Some(Response::Recorded)
    );
    node.relay_reports();
    let Some(Response::Record(record)) = node.call(0, Request::GetRecord(slot)) else {
        panic!("voter 0 has no record");
    };
    assert_eq!(record.locks, None);
}
