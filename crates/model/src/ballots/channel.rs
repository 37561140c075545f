//! The channel's states as a tree of steps. Two BOLT 2 updates stand for the forwards through it.
//!
//! Our update fulfills an incoming HTLC: once it is committed, the outgoing channel forgets the
//! preimage. The peer's update removes an outgoing HTLC: once a failure is committed, the incoming
//! channel fails back. An add of the peer, which backs a forward, has the same stages as a failure.

use super::config::{Config, Mutation, NUMBER_COUNT};

/// An index into the tree. It names a step and the state after it; 0 is the open channel.
pub(super) type StepIndex = u8;
/// An index into the tree's versions.
pub(super) type VersionIndex = u8;

/// One operation of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// `StoreRemoteSecret`.
    StoreSecret,
    /// `StoreLocalCommitment` of the next commitment. Different updates give different versions.
    Hold(PeerUpdate),
    /// `StoreLocalCommitment` with invalid signatures of the peer.
    InvalidHold,
    /// `RevokeLocal` of the oldest commitment.
    Revoke,
    /// `SignRemote`.
    SignRemote,
}

/// What the peer adds to a commitment of ours. Only its first removal concerns the tracked HTLC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PeerUpdate {
    /// An update that concerns no forward.
    #[default]
    Other,
    /// `update_fail_htlc`.
    Fail,
    /// `update_fulfill_htlc`.
    Fulfill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Proposed,
    Acknowledged,
    Returned,
    Committed,
}

/// One transaction, and so one signing session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Commitment {
    pub number: u8,
    pub has_our_update: bool,
    pub removal: Option<PeerUpdate>,
    pub new_update: PeerUpdate,
}

/// What a ballot decides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Version {
    pub commitment: Commitment,
    /// Set only if an uncertified hold reveals the preimage.
    pub has_preimage: bool,
}

#[derive(Clone)]
pub(super) struct Channel {
    pub revoked_count: u8,
    /// The unrevoked commitments, oldest first.
    commitments: Vec<Commitment>,
    is_secret_due: bool,
    pub our_update: Option<Stage>,
    pub removal: Option<(PeerUpdate, Stage)>,
}

/// A version that a fresh proposal can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FreshProposal {
    pub rank: u8,
    pub version: VersionIndex,
}

pub(super) struct Step {
    pub operations: &'static [Operation],
    pub parent: StepIndex,
    pub step_count: u8,
    pub channel: Channel,
    pub is_valid: bool,
    /// The hold, if this is a merged step.
    pub merged_hold: Option<FreshProposal>,
    pub held_versions: Vec<VersionIndex>,
    /// The proposal without a hold, and then one for each valid hold on this state.
    pub proposals: Vec<FreshProposal>,
    pub children: Vec<StepIndex>,
}

pub(super) struct StepTree {
    steps: Vec<Step>,
    versions: Vec<Version>,
}

/// Returns the operations up to the hold, if `operations` start as those of a merged step must.
fn find_hold(operations: &[Operation]) -> Option<&[Operation]> {
    use Operation::{Hold, InvalidHold, StoreSecret};
    match operations {
        [Hold(_) | InvalidHold, ..] => Some(&operations[..1]),
        [StoreSecret, Hold(_) | InvalidHold, ..] => Some(&operations[..2]),
        _ => None,
    }
}

fn advance_stage(stage: Option<&mut Stage>, from: Stage, to: Stage) {
    if let Some(stage) = stage.filter(|stage| **stage == from) {
        *stage = to;
    }
}

impl Channel {
    /// Returns the state after a step, or `None` if its operations are out of order.
    fn apply_step(&self, config: &Config, operations: &[Operation]) -> Option<Self> {
        let mut from_signing =
            (operations.iter()).skip_while(|operation| **operation != Operation::SignRemote);
        let is_mergeable = find_hold(operations).is_some()
            && (!from_signing.any(|operation| *operation == Operation::StoreSecret)
                || config.mutation == Some(Mutation::SecretAfterSigning));
        let mut next = self.clone();
        for &operation in operations {
            let is_in_order = match operation {
                Operation::StoreSecret => next.is_secret_due,
                Operation::SignRemote => !next.is_secret_due,
                Operation::Hold(_) | Operation::InvalidHold => {
                    next.get_next_number() == self.revoked_count + 1
                        && usize::from(next.get_next_number()) < NUMBER_COUNT
                }
                Operation::Revoke => {
                    next.commitments.len() == 2 && (self.commitments.len() == 2 || is_mergeable)
                }
            };
            if !is_in_order {
                return None;
            }
            next.apply_operation(operation);
        }
        Some(next)
    }

    fn apply_operation(&mut self, operation: Operation) {
        use Stage::{Acknowledged, Committed, Proposed, Returned};
        let our_stage = self.our_update.as_mut();
        let peer_stage = self.removal.as_mut().map(|(_, stage)| stage);
        match operation {
            Operation::StoreSecret => {
                advance_stage(our_stage, Proposed, Acknowledged);
                advance_stage(peer_stage, Returned, Committed);
                self.is_secret_due = false;
            }
            Operation::SignRemote => {
                advance_stage(peer_stage, Acknowledged, Returned);
                self.is_secret_due = true;
            }
            Operation::Revoke => {
                advance_stage(our_stage, Returned, Committed);
                advance_stage(peer_stage, Proposed, Acknowledged);
                self.commitments.remove(0);
                self.revoked_count += 1;
            }
            Operation::InvalidHold => self.apply_operation(Operation::Hold(PeerUpdate::Other)),
            Operation::Hold(new_update) => {
                advance_stage(our_stage, Acknowledged, Returned);
                if new_update != PeerUpdate::Other {
                    self.removal.get_or_insert((new_update, Proposed));
                }
                self.commitments.push(Commitment {
                    number: self.get_next_number(),
                    has_our_update: self.our_update >= Some(Returned),
                    removal: self.removal.map(|(update, _)| update),
                    new_update,
                });
            }
        }
    }

    fn get_next_number(&self) -> u8 {
        self.revoked_count + self.commitments.len() as u8
    }

    pub fn has_preimage(&self) -> bool {
        matches!(self.removal, Some((PeerUpdate::Fulfill, _)))
    }
}

impl StepTree {
    pub fn new(config: &Config) -> Self {
        let mut tree = Self {
            steps: Vec::new(),
            versions: Vec::new(),
        };
        let channel = Channel {
            revoked_count: 0,
            commitments: vec![Commitment::default()],
            is_secret_due: config.has_our_update,
            our_update: config.has_our_update.then_some(Stage::Proposed),
            removal: None,
        };
        tree.insert_subtree(config, &[], None, channel);
        tree
    }

    pub fn count_steps(&self) -> usize {
        self.steps.len()
    }

    pub fn get_step(&self, index: StepIndex) -> &Step {
        &self.steps[usize::from(index)]
    }

    pub fn get_version(&self, index: VersionIndex) -> &Version {
        &self.versions[usize::from(index)]
    }

    pub fn get_commitment(&self, index: VersionIndex) -> &Commitment {
        &self.get_version(index).commitment
    }

    pub fn get_number(&self, index: VersionIndex) -> u8 {
        self.get_commitment(index).number
    }

    fn insert_subtree(
        &mut self,
        config: &Config,
        operations: &'static [Operation],
        parent: Option<StepIndex>,
        channel: Channel,
    ) -> StepIndex {
        assert!(self.steps.len() < 64, "expected at most 64 steps");
        let index = self.steps.len() as StepIndex;
        let step_count = parent.map_or(0, |parent| self.get_step(parent).step_count + 1);
        let is_valid = !operations.contains(&Operation::InvalidHold);
        let merged_hold = (parent.filter(|_| operations.contains(&Operation::Revoke)))
            .and_then(|parent| self.build_hold_proposal(config, parent, operations));
        let held_versions = Vec::from_iter(
            (channel.commitments.iter()).map(|&commitment| self.insert_version(commitment, false)),
        );
        let proposal = FreshProposal {
            rank: compute_rank(config, step_count, false),
            version: held_versions[held_versions.len() - 1],
        };
        self.steps.push(Step {
            operations,
            parent: parent.unwrap_or(0),
            step_count,
            channel: channel.clone(),
            is_valid,
            merged_hold,
            held_versions,
            proposals: vec![proposal],
            children: Vec::new(),
        });
        for &operations in config.steps.iter().filter(|_| is_valid) {
            if !operations.contains(&Operation::InvalidHold) {
                let proposal = self.build_hold_proposal(config, index, operations);
                self.steps[usize::from(index)].proposals.extend(proposal);
            }
            if step_count < config.step_count
                && let Some(next) = channel.apply_step(config, operations)
            {
                let child = self.insert_subtree(config, operations, Some(index), next);
                self.steps[usize::from(index)].children.push(child);
            }
        }
        index
    }

    fn build_hold_proposal(
        &mut self,
        config: &Config,
        parent: StepIndex,
        operations: &[Operation],
    ) -> Option<FreshProposal> {
        let (hold, parent) = (find_hold(operations)?, self.get_step(parent));
        let channel = parent.channel.apply_step(config, hold)?;
        let has_preimage = channel.has_preimage() && !parent.channel.has_preimage();
        Some(FreshProposal {
            rank: compute_rank(config, parent.step_count, hold.len() > 1),
            version: self.insert_version(*channel.commitments.last()?, has_preimage),
        })
    }

    fn insert_version(&mut self, commitment: Commitment, has_preimage: bool) -> VersionIndex {
        let version = Version {
            commitment,
            has_preimage,
        };
        let index = self.versions.iter().position(|known| *known == version);
        index.unwrap_or_else(|| {
            assert!(self.versions.len() < 64, "expected at most 64 versions");
            self.versions.push(version);
            self.versions.len() - 1
        }) as VersionIndex
    }
}

fn compute_rank(config: &Config, step_count: u8, stores_secret: bool) -> u8 {
    match config.mutation {
        Some(Mutation::NoStepCountInRank) => u8::from(stores_secret),
        Some(Mutation::NoSecretInRank) => 2 * step_count,
        _ => 2 * step_count + u8::from(stores_secret),
    }
}
