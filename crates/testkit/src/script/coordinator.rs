//! Steps, votes and certificates, one request at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_crypto::{Digest, GroupKeys, IdentityKey};
use lnquorum_protocol::{
    Certificate, CertifiedState, Cluster, CoordinatorSignature, Missing, Operation, OutputRequest,
    RecoveryPlan, Refusal, Request, Reservation, Response, RuleSet, Settings, SignedStep, Slot,
    SlotState, SlotStatement, StateSource, Statement, Step, StepDecision, StepHeader, StepVote,
    Transition, Vote, VoterIndex, hash_operations,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{Colluder, ScriptError, VoterLinks};

/// The most certified states that one request is retried with.
const MAX_SUPPLY_COUNT: usize = 8;

/// A coordinator that does what its script says.
pub struct Coordinator {
    /// The manifest.
    pub cluster: Arc<Cluster>,
    /// The key that signs steps and close requests.
    pub identity: IdentityKey,
    /// The settings that new steps name.
    pub settings: Settings,
    /// The recovery plan under which transactions are built. Initially none.
    pub recovery_plan: Option<RecoveryPlan>,
    /// The voters that get requests, in order of preference. Initially all.
    pub targets: Vec<VoterIndex>,
    /// Voters that are never called: the coordinator uses their keys, whatever `targets` says.
    pub colluders: Vec<Arc<Colluder>>,
    /// The states that steps build on, and that lagging voters are given. A script may replace them.
    pub certified: BTreeMap<Slot, Arc<CertifiedState>>,
    /// The connections.
    pub links: Box<dyn VoterLinks>,
    /// With the keys of all devices, new points are the endorsed share points of a step that format 2
    /// left pending. Initially none.
    pub format_2_keys: Option<Vec<GroupKeys>>,
    /// Whether a request for a signature first adds its entries to the allowance table. Initially so.
    pub maintains_allowances: bool,
    /// Whether circuits get budgets, provided that `maintains_allowances` is set too. Initially so.
    pub maintains_budgets: bool,
    /// The devices' signatures on each offer statement, by its digest.
    pub(super) statements: BTreeMap<Digest, BTreeMap<VoterIndex, Vote>>,
    pub(super) rng: StdRng,
}

/// A signed step.
#[derive(Clone)]
pub struct PreparedStep {
    /// What voters get.
    pub signed: Arc<SignedStep>,
    /// The resulting state, or the rule that the operations break.
    pub state: Result<Arc<SlotState>, Refusal>,
    /// The signatures on the offer statement that the step requires: the colluders', and those
    /// that came with shares.
    pub statements: Arc<Vec<Vote>>,
    /// The result of [`Coordinator::decide_step`].
    pub decision: Option<Arc<StepDecision>>,
}

/// The answers to a proposal.
#[derive(Clone, Default)]
pub struct Ballot {
    /// The votes, with those of the colluders.
    pub votes: BTreeMap<VoterIndex, StepVote>,
    /// The refusals.
    pub refusals: Vec<(VoterIndex, Refusal)>,
}

impl Coordinator {
    /// Creates a coordinator that knows no state.
    pub fn new(
        cluster: Arc<Cluster>,
        identity: IdentityKey,
        links: impl VoterLinks + 'static,
        seed: u64,
    ) -> Self {
        Self {
            settings: cluster.manifest().settings.clone(),
            targets: (0..cluster.voters().len() as u8).collect(),
            recovery_plan: None,
            format_2_keys: None,
            maintains_allowances: true,
            maintains_budgets: true,
            colluders: Vec::new(),
            certified: BTreeMap::new(),
            statements: BTreeMap::new(),
            links: Box::new(links),
            rng: StdRng::seed_from_u64(seed),
            cluster,
            identity,
        }
    }

    /// Returns the known certified state of `slot`.
    pub fn get_state(&self, slot: Slot) -> Result<Arc<SlotState>, ScriptError> {
        let certified = self.certified.get(&slot);
        Ok(certified
            .ok_or(Refusal::NotYet(Missing::State(slot)))?
            .state
            .clone())
    }

    /// Sends `request` to one voter, and gives it the certified states that it says it lacks.
    pub fn call(&mut self, voter: VoterIndex, request: Request) -> Option<Response> {
        let mut supplied_slots = Vec::new();
        loop {
            let response = self.links.call(voter, request.clone())?;
            let missing_slot = match &response {
                Response::Refused(Refusal::NotYet(missing)) => missing.get_slot(),
                _ => None,
            };
            let certified = missing_slot
                .filter(|slot| {
                    !supplied_slots.contains(slot) && supplied_slots.len() < MAX_SUPPLY_COUNT
                })
                .and_then(|slot| self.certified.get(&slot));
            let Some(certified) = certified else {
                return Some(response);
            };
            supplied_slots.push(certified.state.slot);
            self.links.call(voter, Request::Adopt(certified.clone()))?;
        }
    }

    /// Lists the targets that are not colluders.
    pub fn list_honest_targets(&self) -> Vec<VoterIndex> {
        let targets = self.targets.iter().copied();
        targets
            .filter(|&voter| self.find_colluder(voter).is_none())
            .collect()
    }

    pub(super) fn find_colluder(&self, voter: VoterIndex) -> Option<&Arc<Colluder>> {
        self.colluders
            .iter()
            .find(|colluder| colluder.index == voter)
    }

    /// Lists the colluding devices, then the targeted ones.
    pub(super) fn list_devices(&self) -> Vec<VoterIndex> {
        let colluders = self.colluders.iter().map(|colluder| colluder.index);
        (colluders.chain(self.list_honest_targets()))
            .filter(|&voter| self.cluster.is_device(voter))
            .collect()
    }

    /// Relays reports to every starting target. The colluders report first, and report nothing.
    pub fn relay_reports(&mut self) {
        let targets = self.list_honest_targets();
        let colluders = self.colluders.iter().map(|colluder| colluder.index);
        let reporters: Vec<_> = colluders.chain(targets.clone()).collect();
        for voter in targets {
            match self.links.call(voter, Request::GetStatus) {
                Some(Response::Status(status)) if status.reporters.is_some() => {}
                _ => continue,
            }
            for &reporter in &reporters {
                while self.relay_report(voter, reporter).is_some() {}
            }
        }
    }

    /// Relays one page of `reporter`. Returns `None` if `voter` needs none, or does not get it.
    pub fn relay_report(&mut self, voter: VoterIndex, reporter: VoterIndex) -> Option<()> {
        let Response::ReportRequest(request) = self
            .links
            .call(voter, Request::GetReportRequest(reporter))?
        else {
            return None;
        };
        let report = match self.find_colluder(reporter) {
            Some(colluder) => Arc::new(colluder.build_empty_report(request?)),
            None => match self.links.call(reporter, Request::GetReport(request?))? {
                Response::Report(report) => report,
                _ => return None,
            },
        };
        (self.links.call(voter, Request::DeliverReport(report))? == Response::Recorded)
            .then_some(())
    }

    /// Takes over the highest certified state of `slot` that a target has.
    pub fn fetch_state(&mut self, slot: Slot) -> Result<Arc<SlotState>, ScriptError> {
        for voter in self.list_honest_targets() {
            if let Some(Response::Record(record)) = self.links.call(voter, Request::GetRecord(slot))
                && let Some(certified) = record.certified
                && (self.certified.get(&slot))
                    .is_none_or(|known| known.state.sequence < certified.state.sequence)
            {
                certified.verify(&self.cluster)?;
                self.certified.insert(slot, certified);
            }
        }
        self.get_state(slot)
    }

    /// Signs a request for votes on `statement`.
    pub fn sign_request(&self, statement: &impl Statement) -> CoordinatorSignature {
        CoordinatorSignature {
            key: self.identity.public_identity(),
            attestation: self.identity.attest(&self.cluster.hash_request(statement)),
        }
    }

    /// Signs a step on the known state of `slot`. A step that breaks a rule names a zero state
    /// digest, so that it can still be proposed and the voters' own refusal observed.
    pub fn prepare_step(&self, slot: Slot, operations: Vec<Operation>) -> PreparedStep {
        self.prepare_step_under(slot, operations, RuleSet::Current)
    }

    /// [`Self::prepare_step`] under `rules`.
    pub fn prepare_step_under(
        &self,
        slot: Slot,
        operations: Vec<Operation>,
        rules: RuleSet,
    ) -> PreparedStep {
        let parent = self.certified.get(&slot);
        let parent = parent.map(|parent| (&*parent.state, parent.certificate.header.state));
        let transition = Transition::compute_under(
            &self.cluster,
            &self.settings,
            slot,
            parent,
            &operations,
            rules,
        );
        let header = match &transition {
            Ok(transition) => transition.header,
            Err(_) => StepHeader {
                slot,
                sequence: parent.map_or(0, |(state, _)| state.sequence + 1),
                parent_state: parent.map_or([0; 32], |(_, digest)| digest),
                settings_version: self.settings.version,
                operations: hash_operations(&operations),
                state: [0; 32],
            },
        };
        let required =
            (transition.as_ref().ok()).and_then(|transition| transition.effects.checked_offer);
        let statements = required.map(|statement| {
            let digest = self.cluster.hash_statement(&statement);
            let mut votes = self.statements.get(&digest).cloned().unwrap_or_default();
            let colluders = self.colluders.iter();
            votes.extend(
                colluders.map(|colluder| (colluder.index, colluder.attest(statement).vote)),
            );
            votes.into_values().collect()
        });
        PreparedStep {
            decision: None,
            statements: Arc::new(statements.unwrap_or_default()),
            signed: Arc::new(SignedStep {
                signature: self.sign_request(&header),
                step: Step { header, operations },
            }),
            state: transition.map(|transition| transition.state),
        }
    }

    /// Proposes `step` to the targets.
    pub fn collect_votes(&mut self, step: &PreparedStep) -> Ballot {
        self.collect_votes_with(step, |_| None)
    }

    /// Proposes `step` to the targets, each with the request for outputs that `get_outputs` returns.
    pub fn collect_votes_with(
        &mut self,
        step: &PreparedStep,
        get_outputs: impl Fn(VoterIndex) -> Option<OutputRequest>,
    ) -> Ballot {
        self.back_offers(step.signed.step.header.slot, &step.signed.step.operations);
        let mut ballot = Ballot::default();
        for colluder in &self.colluders {
            let vote = colluder.vote_on_step(step.signed.step.header);
            ballot.votes.insert(colluder.index, vote);
        }
        for voter in self.list_honest_targets() {
            let request = Request::Propose {
                step: step.signed.clone(),
                outputs: get_outputs(voter),
                statements: step.statements.clone(),
                decision: step.decision.clone(),
            };
            match self.call(voter, request) {
                Some(Response::StepVote(vote)) => {
                    if let Ok(state) = &step.state {
                        self.keep_statement(state, vote.statement.clone());
                    }
                    ballot.votes.insert(voter, *vote);
                }
                Some(Response::Refused(refusal)) => ballot.refusals.push((voter, refusal)),
                _ => {}
            }
        }
        ballot
    }

    /// Keeps `vote` if it is a signature on the offer statement of `state`.
    pub(super) fn keep_statement(&mut self, state: &SlotState, vote: Option<Vote>) {
        if let Some((vote, statement)) = vote.zip(state.build_offer_statement()) {
            let digest = self.cluster.hash_statement(&statement);
            if self.cluster.verify_vote(&digest, &vote).is_ok() {
                let votes = self.statements.entry(digest).or_default();
                votes.insert(vote.voter, vote);
            }
        }
    }

    /// Builds the certificate of `step` and takes over its state, without telling any voter.
    pub fn certify_step(
        &mut self,
        step: &PreparedStep,
        ballot: &Ballot,
    ) -> Result<Arc<CertifiedState>, ScriptError> {
        if ballot.votes.len() < self.cluster.quorums().update {
            return Err(ScriptError::Refused(ballot.refusals.clone()));
        }
        let certified = Arc::new(CertifiedState {
            certificate: Certificate {
                header: step.signed.step.header,
                votes: ballot
                    .votes
                    .values()
                    .map(|vote| vote.vote.clone())
                    .collect(),
            },
            state: step.state.clone()?,
        });
        self.certified
            .insert(certified.state.slot, certified.clone());
        Ok(certified)
    }

    /// Sends a certificate to the targets.
    pub fn deliver_certificate(&mut self, certified: &CertifiedState) {
        let request = Request::Commit(Arc::new(certified.certificate.clone()));
        for voter in self.list_honest_targets() {
            self.call(voter, request.clone());
        }
    }

    /// Proposes a step to the targets, and delivers its certificate to them.
    pub fn submit(
        &mut self,
        slot: Slot,
        operations: Vec<Operation>,
    ) -> Result<Arc<SlotState>, ScriptError> {
        let step = self.prepare_step(slot, operations);
        let ballot = self.collect_votes(&step);
        let certified = self.certify_step(&step, &ballot)?;
        self.deliver_certificate(&certified);
        self.back_new_circuits(slot, &step.signed.step.operations);
        self.get_state(slot)
    }

    /// Certifies a step under the rules of format 4 with the keys of `voters`, and gives the targets its state.
    pub fn submit_format_4_step(
        &mut self,
        voters: &[Arc<Colluder>],
        slot: Slot,
        operations: Vec<Operation>,
    ) -> Result<Arc<SlotState>, ScriptError> {
        let (step, mut ballot) = (
            self.prepare_step_under(slot, operations, RuleSet::Format4),
            Ballot::default(),
        );
        for voter in voters {
            ballot
                .votes
                .insert(voter.index, voter.vote_on_step(step.signed.step.header));
        }
        let certified = self.certify_step(&step, &ballot)?;
        for voter in self.list_honest_targets() {
            self.call(voter, Request::Adopt(certified.clone()));
        }
        Ok(certified.state.clone())
    }

    /// Reserves `slot`. All N devices must be targets or colluders.
    pub fn reserve_slot(&mut self, slot: Slot) -> Result<Arc<SlotState>, ScriptError> {
        let reservation = self.build_reservation(slot)?;
        self.submit(slot, vec![reservation])
    }

    /// Builds `Reserve` for `slot`.
    pub fn build_reservation(&mut self, slot: Slot) -> Result<Operation, ScriptError> {
        let mut share_points = Vec::new();
        for device in 0..self.cluster.threshold().n() {
            let colluder = self.find_colluder(device);
            if let Some((colluder, keys)) =
                colluder.and_then(|found| Some((found, found.group_keys.as_ref()?)))
            {
                let points = keys.compute_slot_share_points(slot);
                share_points.push(colluder.attest(SlotStatement { slot, points }));
            } else if let Some(Response::SlotPoints(statements)) = self.call(
                device,
                Request::GetSlotPoints {
                    first_slot: slot,
                    count: 1,
                },
            ) {
                share_points.extend(statements);
            }
        }
        let reservation = Reservation {
            share_points,
            nonce_salt: rand::RngExt::random(&mut self.rng),
            points: [self.build_point(slot, 0)?, self.build_point(slot, 1)?],
        };
        Ok(Operation::Reserve(Box::new(reservation)))
    }

    /// Builds `RevokeLocal` for our oldest unrevoked commitment.
    pub fn build_revocation(&mut self, slot: Slot) -> Result<Operation, ScriptError> {
        let number = self.get_state(slot)?.revoked_count;
        Ok(Operation::RevokeLocal {
            number,
            next_point: self.build_point(slot, number + 2)?,
        })
    }
}

impl StateSource for KnownStates<'_> {
    fn get_certified(&self, slot: Slot) -> Option<Arc<CertifiedState>> {
        self.0.get(&slot).cloned()
    }
}

/// The coordinator's states as a [`StateSource`].
pub(super) struct KnownStates<'a>(pub &'a BTreeMap<Slot, Arc<CertifiedState>>);
