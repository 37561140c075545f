//! The voters' records, the rules that read them, and what the adversary has collected.

use crate::config::{Config, Mutation, OutputPath};
use crate::proposal::{Proposal, ProposalSet, swap_versions};

/// A global state, in canonical form.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The voters that follow the protocol, sorted so that permutations are one state.
    pub(crate) voters: Vec<Voter>,
    /// Proposals that have a quorum of votes.
    pub(crate) certified: ProposalSet,
    /// Proposals that can never reach a quorum.
    pub(crate) unreachable: ProposalSet,
    /// Revocations whose secret, and closes whose signature, the adversary can assemble.
    pub(crate) assembled: ProposalSet,
    /// Closes for which any of `voters` has output a signature share.
    pub(crate) sessions: ProposalSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Voter {
    pub is_device: bool,
    pub is_rolled_back: bool,
    pub record: Record,
    /// The record that a crash restores. Set only under [`Mutation::VoteBeforeSync`].
    pub synced_record: Option<Record>,
    /// Votes sent for undecided proposals. A rollback does not retract them.
    pub votes: ProposalSet,
    /// Terms and signature shares sent for outputs that are not assembled yet.
    pub outputs: ProposalSet,
}

/// What a voter stores for the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Record {
    pub revoke_watermark: Option<u8>,
    /// `u8::MAX` until the first close request.
    pub sign_watermark: u8,
    /// Steps that conflict with the voter's certified state or with a step that it is locked on.
    pub refused_steps: ProposalSet,
}

impl Record {
    pub const EMPTY: Self = Self {
        revoke_watermark: None,
        sign_watermark: u8::MAX,
        refused_steps: 0,
    };

    pub fn can_revoke(&self, config: &Config, number: u8) -> bool {
        self.sign_watermark > number || config.has_mutation(Mutation::NoWatermarkCheck)
    }

    pub fn can_close(&self, config: &Config, number: u8) -> bool {
        self.revoke_watermark < Some(number) || config.has_mutation(Mutation::NoWatermarkCheck)
    }

    /// Whether this record permits a vote for a valid `proposal`.
    pub fn can_vote(&self, config: &Config, proposal: Proposal) -> bool {
        !proposal.is_in(self.refused_steps)
            && match proposal {
                Proposal::Hold { number, .. } => {
                    !config.has_mutation(Mutation::MergedHoldAndRevoke)
                        || self.can_revoke(config, number - 1)
                }
                Proposal::Revoke { number } => self.can_revoke(config, number),
                Proposal::Close { number, .. } => self.can_close(config, number),
            }
    }

    /// Records `proposal`, and the revocation that its certified parent contains.
    pub fn record_proposal(&mut self, config: &Config, proposal: Proposal) {
        self.refused_steps |= proposal.excluded_steps();
        let revoked_number = match proposal {
            Proposal::Hold { number, .. } if config.has_mutation(Mutation::MergedHoldAndRevoke) => {
                number.checked_sub(1)
            }
            Proposal::Hold { number, .. } => number.checked_sub(2),
            Proposal::Revoke { number } => Some(number),
            Proposal::Close { number, .. } => {
                self.sign_watermark = self.sign_watermark.min(number);
                None
            }
        };
        self.revoke_watermark = self.revoke_watermark.max(revoked_number);
    }

    /// Restart: adopts a reporter's certified state, pending steps and close requests.
    /// Locks on two conflicting steps refuse both.
    pub fn merge_report(&mut self, report: &Self) {
        self.revoke_watermark = self.revoke_watermark.max(report.revoke_watermark);
        self.sign_watermark = self.sign_watermark.min(report.sign_watermark);
        self.refused_steps |= report.refused_steps;
    }
}

impl State {
    /// An open channel: version 0 of commitment 0 is certified.
    pub(crate) fn new(config: &Config) -> Self {
        let witness_count = config.witness_count - config.byzantine_witness_count;
        let device_count = config.device_count - config.byzantine_device_count;
        let voters = (0..witness_count + device_count).map(|index| Voter {
            is_device: index >= witness_count,
            is_rolled_back: false,
            record: Record::EMPTY,
            synced_record: None,
            votes: 0,
            outputs: 0,
        });
        let [certified, unreachable] =
            [0, 1].map(|version| Proposal::Hold { number: 0, version }.to_set());
        Self {
            voters: voters.collect(),
            certified,
            unreachable,
            assembled: 0,
            sessions: 0,
        }
    }

    pub(crate) fn count_voters(&self, predicate: impl Fn(&Voter) -> bool) -> usize {
        self.voters.iter().filter(|voter| predicate(voter)).count()
    }

    pub(crate) fn count_remaining_rollbacks(&self, config: &Config) -> usize {
        config.rollback_voter_count - self.count_voters(|voter| voter.is_rolled_back)
    }

    /// Whether the certificate that `proposal` builds on exists.
    pub(crate) fn is_valid(&self, config: &Config, proposal: Proposal) -> bool {
        let is_held = |number, version| Proposal::Hold { number, version }.is_in(self.certified);
        let is_merged = config.has_mutation(Mutation::MergedHoldAndRevoke);
        match proposal {
            Proposal::Hold { number: 0 | 1, .. } => true,
            Proposal::Hold { number, .. } => {
                Proposal::Revoke { number: number - 2 }.is_in(self.certified)
            }
            Proposal::Revoke { number } => {
                !is_merged && (is_held(number + 1, 0) || is_held(number + 1, 1))
            }
            Proposal::Close { number, version } => is_held(number, version),
        }
    }

    /// Forms certificates, assembles outputs, clears the fields that no rule can read any more
    /// and applies the version and voter symmetries.
    pub(crate) fn canonicalize(&mut self, config: &Config) {
        for proposal in Proposal::list_all(config.last_commitment) {
            if !proposal.is_in(self.certified | self.unreachable) {
                self.tally_votes(config, proposal);
            }
            let share_count = self.count_voters(|voter| proposal.is_in(voter.outputs));
            if share_count + config.byzantine_device_count >= config.threshold {
                self.assembled |= proposal.to_set();
            }
        }
        let decided = self.certified | self.unreachable;
        for voter in &mut self.voters {
            voter.votes &= !decided;
            voter.record.refused_steps &= !decided;
            voter.outputs &= !self.assembled;
            if voter.record.sign_watermark == config.last_commitment {
                voter.record.sign_watermark = u8::MAX; // No modelled revocation is affected.
            }
        }
        for number in 1..=config.last_commitment {
            let is_held = |version| Proposal::Hold { number, version }.is_in(self.certified);
            if is_held(1) && !is_held(0) {
                self.rename_versions(number);
            }
        }
        self.voters.sort_unstable();
    }

    /// Applies the symmetry that exchanges the two versions of commitment `number`.
    fn rename_versions(&mut self, number: u8) {
        let global_sets = [
            &mut self.certified,
            &mut self.unreachable,
            &mut self.assembled,
            &mut self.sessions,
        ];
        let voter_sets = self.voters.iter_mut().flat_map(|voter| {
            let synced_set = voter
                .synced_record
                .as_mut()
                .map(|record| &mut record.refused_steps);
            [
                &mut voter.votes,
                &mut voter.outputs,
                &mut voter.record.refused_steps,
            ]
            .into_iter()
            .chain(synced_set)
        });
        for set in voter_sets.chain(global_sets) {
            *set = swap_versions(*set, number);
        }
    }

    fn tally_votes(&mut self, config: &Config, proposal: Proposal) {
        let quorum = match proposal {
            Proposal::Close { .. } => config.close_quorum(),
            _ => config.update_quorum(),
        };
        let required_count = quorum.saturating_sub(config.byzantine_count());
        if self.count_voters(|voter| proposal.is_in(voter.votes)) >= required_count {
            self.certify_proposal(config, proposal);
            return;
        }
        // Records only become more restrictive, except through a rollback or a lost write.
        let possible_count = self.count_voters(|voter| {
            proposal.is_in(voter.votes)
                || voter.record.can_vote(config, proposal)
                || voter.is_rolled_back
                || voter.synced_record.is_some()
        });
        if possible_count + self.count_remaining_rollbacks(config) < required_count {
            self.unreachable |= proposal.to_set();
        }
    }

    fn certify_proposal(&mut self, config: &Config, proposal: Proposal) {
        self.certified |= proposal.to_set();
        match proposal {
            Proposal::Hold { number, .. } if config.has_mutation(Mutation::MergedHoldAndRevoke) => {
                self.certified |= Proposal::Revoke { number: number - 1 }.to_set();
            }
            // Over-approximation: secret n counts as released once n+2 is held. Mutations
            // omit it, so that their counterexamples contain the actual outputs.
            Proposal::Hold {
                number: number @ 2..,
                ..
            } if config.mutation.is_none() => {
                self.assembled |= Proposal::Revoke { number: number - 2 }.to_set();
            }
            Proposal::Revoke { .. } if config.output_path == OutputPath::VoteLocked => {
                for voter in self.voters.iter_mut().filter(|voter| voter.is_device) {
                    voter.outputs |= voter.votes & proposal.to_set();
                }
            }
            _ => {}
        }
    }
}
