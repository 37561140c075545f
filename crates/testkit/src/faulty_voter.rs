//! The real voter with a slow disk, or with lies wrapped around its state machine.
//!
//! Every lie carries the voter's valid signature, so only the protocol's own checks can expose it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lnquorum_crypto::{CryptoError, GroupKeys, Point, SignatureShare, Terms, VoteLockKeys};
use lnquorum_protocol::{
    Attested, Cluster, Context, ManifestError, Missing, Operation, OutputRequest, Progress, Reply,
    Request, Response, StateSource, Statement, Step, StepOutputs, StepVote, Verdict, Vote, Voter,
};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{Batch, StorageError, Store};
use lnquorum_voter::Interceptor;
use parking_lot::RwLock;

const BEHAVIOR_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How a lying voter misbehaves.
#[derive(Clone, Copy, Debug, serde::Deserialize, serde::Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum LieBehavior {
    /// Reports validly signed but wrong term points.
    WrongPoint,
    /// Reports a validly signed but wrong term point for its first group only.
    WrongFirstPoint,
    /// Releases wrong terms of revocation secrets.
    WrongShare,
    /// Returns wrong signature shares.
    WrongSignature,
    /// Gives conflicting, validly signed answers to equal requests.
    Equivocate,
    /// Votes without recording the step.
    FalseAck,
    /// Keeps its connections open and answers nothing.
    Silent,
    /// Answers "not yet" to each request for a vote on a step, and serves all others.
    DeferVotes,
}

/// Why a faulty voter cannot start.
#[derive(Debug, thiserror::Error)]
pub enum FaultyVoterError {
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error(transparent)]
    Keys(#[from] CryptoError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The [`Interceptor`] of `lnquorum sim-voter`.
pub struct FaultyVoter {
    fsync_delay: Duration,
    behavior: Arc<RwLock<Option<LieBehavior>>>,
    group_keys: Option<GroupKeys>,
    lock_keys: VoteLockKeys,
}

/// Makes the voter that reads `path` lie in the way of `behavior`, or stop lying.
pub fn write_behavior_file(path: &Path, behavior: Option<LieBehavior>) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, serde_json::to_vec(&behavior)?)?;
    std::fs::rename(temporary_path, path)
}

impl FaultyVoter {
    /// Takes a second copy of the voter's keys. The voter is honest while `behavior_file` is absent.
    pub fn new(
        directory: VoterDirectory,
        fsync_delay: Duration,
        behavior_file: Option<PathBuf>,
    ) -> Result<Self, FaultyVoterError> {
        let cluster = Cluster::new(directory.manifest)?;
        let lock_keys = VoteLockKeys::new(
            &directory.identity,
            cluster.id(),
            cluster.voters(),
            cluster.threshold().n(),
            cluster.quorums().update as u8,
        )?;
        let behavior = Arc::new(RwLock::new(
            behavior_file.as_deref().and_then(read_behavior_file),
        ));
        if let Some(path) = behavior_file {
            let behavior = Arc::downgrade(&behavior);
            std::thread::Builder::new().spawn(move || poll_behavior_file(&path, &behavior))?;
        }
        Ok(Self {
            fsync_delay,
            behavior,
            group_keys: directory.group_keys,
            lock_keys,
        })
    }

    /// Returns a vote for `request` that no check and no write backs.
    fn forge_vote(&self, voter: &Voter, request: &Request) -> Option<Response> {
        match request {
            Request::Propose { step, .. } => {
                let header = &step.step.header;
                let masks = self
                    .lock_keys
                    .derive_masks(&voter.cluster().hash_statement(header));
                let vote = StepVote {
                    vote: sign_statement(voter, header),
                    masks,
                    outputs: None,
                    statement: None,
                    budget_statements: Vec::new(),
                };
                Some(Response::StepVote(Box::new(vote)))
            }
            Request::VoteClose(request) => Some(Response::CloseVote(sign_statement(
                voter,
                &request.commitment,
            ))),
            Request::Commit(_) | Request::Apply { .. } | Request::Adopt(_) => {
                Some(Response::Recorded)
            }
            _ => None,
        }
    }

    /// Replaces the locked outputs of `vote` with well-formed ones whose signature shares are
    /// wrong, and whose terms are too if `has_wrong_terms`.
    fn forge_outputs(
        &self,
        voter: &Voter,
        step: &Step,
        request: &OutputRequest,
        has_wrong_terms: bool,
        vote: &mut StepVote,
    ) {
        let revoked_number = step
            .operations
            .iter()
            .find_map(|operation| match operation {
                Operation::RevokeLocal { number, .. } => Some(*number),
                _ => None,
            });
        let slot = step.header.slot;
        let mut terms = (self.group_keys.as_ref().zip(revoked_number))
            .filter(|_| request.terms)
            .and_then(|(keys, number)| {
                Some(
                    voter
                        .get_certified(slot)?
                        .state
                        .get_point(number)?
                        .derive_terms(keys, slot),
                )
            });
        terms
            .iter_mut()
            .filter(|_| has_wrong_terms)
            .for_each(corrupt_terms);
        let shares = (request.signing.as_ref()).map(|(_, plan)| {
            Ok(plan
                .nonce_ids
                .iter()
                .map(|_| SignatureShare(draw_scalar()))
                .collect())
        });
        let outputs = StepOutputs {
            terms,
            shares,
            templates: Vec::new(),
        };
        if let Ok(payload) = borsh::to_vec(&outputs) {
            let digest = voter.cluster().hash_statement(&step.header);
            vote.outputs = Some(
                self.lock_keys
                    .lock_output(&digest, &payload, &mut rand::rng()),
            );
        }
    }
}

impl Interceptor for FaultyVoter {
    fn start_request(&self, voter: &Voter, request: Request, context: &mut Context) -> Progress {
        let is_write = matches!(
            request,
            Request::Propose { .. }
                | Request::VoteClose(_)
                | Request::Commit(_)
                | Request::Apply { .. }
                | Request::Adopt(_)
        );
        if is_write && *self.behavior.read() == Some(LieBehavior::FalseAck) {
            // `filter_response` replaces this with an acknowledgement.
            return Reply::from(Response::Refused(Missing::Reports.into())).into();
        }
        if matches!(request, Request::Propose { .. })
            && *self.behavior.read() == Some(LieBehavior::DeferVotes)
        {
            return Reply::from(Response::Refused(Missing::Capacity.into())).into();
        }
        voter.start_request(request, context)
    }

    fn commit_batch(&self, store: &Store, batch: Batch) -> Result<(), StorageError> {
        // The delay comes first, so that a SIGKILL during it loses the batch.
        std::thread::sleep(self.fsync_delay);
        store.commit(batch)
    }

    fn filter_response(
        &self,
        voter: &Voter,
        request: &Request,
        mut response: Response,
    ) -> Option<Response> {
        use LieBehavior::*;
        let Some(behavior) = *self.behavior.read() else {
            return Some(response);
        };
        match (behavior, &mut response, request) {
            (Silent, ..) => return None,
            (FalseAck | Equivocate, Response::Refused(_), _) => {
                return Some(self.forge_vote(voter, request).unwrap_or(response));
            }
            (WrongPoint | Equivocate, Response::TermPoints(statements), _) => {
                for attested in statements
                    .iter_mut()
                    .filter(|_| behavior == WrongPoint || rand::random())
                {
                    attested.statement.points.0.fill(draw_point());
                    attested.vote = sign_statement(voter, &attested.statement);
                }
            }
            (WrongFirstPoint, Response::TermPoints(statements), _) => {
                for attested in statements {
                    attested.statement.points.0[0] = draw_point();
                    attested.vote = sign_statement(voter, &attested.statement);
                }
            }
            (WrongPoint, Response::TermSums(sums), _) => sums.fill_with(draw_point),
            (Equivocate, Response::Verdicts(verdicts), _) => {
                verdicts.fill_with(|| {
                    if rand::random() {
                        Verdict::Valid
                    } else {
                        Verdict::Invalid
                    }
                });
            }
            (Equivocate, Response::Report(report), _) if rand::random() => {
                let mut statement = report.statement.clone();
                statement.slots.clear();
                *report = Arc::new(Attested {
                    vote: sign_statement(voter, &statement),
                    statement,
                });
            }
            (WrongShare, Response::Terms(terms), _) => corrupt_terms(terms),
            (WrongSignature, Response::Shares(shares, _), _) => {
                shares.fill(SignatureShare(draw_scalar()))
            }
            (WrongSignature, Response::CloseShare(share), _) => {
                *share = SignatureShare(draw_scalar())
            }
            (
                _,
                Response::StepVote(vote),
                Request::Propose {
                    step,
                    outputs: Some(outputs),
                    ..
                },
            ) if (behavior == WrongShare && outputs.terms)
                || (behavior == WrongSignature && outputs.signing.is_some()) =>
            {
                self.forge_outputs(voter, &step.step, outputs, behavior == WrongShare, vote);
            }
            _ => {}
        }
        Some(response)
    }
}

fn read_behavior_file(path: &Path) -> Option<LieBehavior> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()?
}

fn poll_behavior_file(path: &Path, behavior: &Weak<RwLock<Option<LieBehavior>>>) {
    while let Some(behavior) = behavior.upgrade() {
        let current = read_behavior_file(path);
        *behavior.write() = current;
        std::thread::sleep(BEHAVIOR_POLL_INTERVAL);
    }
}

fn sign_statement(voter: &Voter, statement: &impl Statement) -> Vote {
    let attestation = voter
        .identity()
        .attest(&voter.cluster().hash_statement(statement));
    Vote {
        voter: voter.index(),
        attestation,
    }
}

fn corrupt_terms(terms: &mut Terms) {
    terms.0.fill_with(draw_scalar);
}

/// Returns a scalar that is above zero and below the group order.
fn draw_scalar() -> [u8; 32] {
    let mut scalar: [u8; 32] = rand::random();
    scalar[0] = 1;
    scalar
}

fn draw_point() -> Point {
    Point::from_secret(&draw_scalar()).expect("the scalar is in range")
}
