//! The certified states of both channels, the honest voters, and the ledger.

/// The index of the incoming channel.
pub(super) const INCOMING: usize = 0;
/// The index of the outgoing channel.
pub(super) const OUTGOING: usize = 1;

/// A global state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Every certified state of the incoming channel, oldest first.
    pub(super) incoming_history: Vec<IncomingHtlc>,
    /// Every certified state of the outgoing channel, oldest first.
    pub(super) outgoing_history: Vec<[Forward; 2]>,
    /// The step of each channel that has votes, but too few.
    pub(super) proposals: [Option<Step>; 2],
    /// Whether a quorum has checked each of those.
    pub(super) is_checked: [bool; 2],
    /// Sorted, so that permutations are one state.
    pub(super) voters: Vec<Voter>,
    /// Whether K devices have signed each offer id's forward. Their statements never expire.
    pub(super) is_signed: [bool; 2],
    /// The number of deadlines that the ledger has reached.
    pub(super) time: u8,
    /// `None` while the channel is open.
    pub(super) incoming_output: Option<Output>,
    /// `None` while the channel is open.
    pub(super) outgoing_outputs: Option<[Output; 2]>,
    /// Whether a penalty can no longer undo the peer's claim of a forward.
    pub(super) is_claim_final: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Voter {
    /// The index of its certified state in the history of each channel.
    pub state_indexes: [usize; 2],
    /// Whether it has voted for the step that follows that state.
    pub has_pending_step: [bool; 2],
    /// Whether it has checked each channel's proposal, while a quorum has not.
    pub has_checked: [bool; 2],
    /// Whether its ledger view has the close of either channel.
    pub has_seen_close: bool,
    /// Whether its ledger view has the peer's claim of a forward.
    pub has_seen_claim: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum IncomingHtlc {
    Routable { next_offer_id: usize },
    Routed { offer_id: usize },
    Barred,
    Failed,
    Fulfilled,
}

/// An offer id of the outgoing channel, and its HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Forward {
    Unused,
    /// The peer's newest commitment has the HTLC.
    Offered,
    /// Our commitments can have it too.
    Acknowledged,
    /// It is failed or replaced, and an unrevoked commitment still has it.
    Failing,
    /// The release is listed.
    Released,
    /// The state has the preimage.
    Fulfilled,
    /// The offer id is used, and the state has no more about it.
    ReleaseForgotten,
    /// No voter can tell this from [`Self::ReleaseForgotten`].
    PreimageForgotten,
}

/// What a confirmed commitment has of an HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// The amount is in the offerer's balance.
    Absent,
    /// The amount is in the receiver's balance. No voter can tell this from [`Self::Absent`].
    Settled,
    Unspent,
    /// It is spent with the preimage.
    Claimed,
    /// It is spent by the offerer.
    TimedOut,
}

/// What a step relies on about the other channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Evidence {
    Certified,
    Ledger,
}

/// A step. The first four are those of the incoming channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    PaymentCircuit {
        offer_id: usize,
    },
    Unroute {
        offer_id: usize,
        evidence: Evidence,
        bars_circuits: bool,
    },
    FailBack,
    FulfillBack,
    Offer {
        offer_id: usize,
    },
    /// Stores the peer's secret, which takes the statements of K devices.
    Acknowledge {
        offer_id: usize,
    },
    /// A merged step that also signs the peer's commitment without the HTLC.
    Fulfill {
        offer_id: usize,
    },
    Fail {
        offer_id: usize,
    },
    /// Cancels an unused offer id, or stores the secret of the last commitment with a failed HTLC.
    Release {
        offer_id: usize,
    },
    /// Forgets a release, or raises the offer id floor above an unused offer id.
    ForgetOfferId {
        offer_id: usize,
    },
    ForgetPreimage {
        offer_id: usize,
        evidence: Evidence,
    },
}

/// The change that a step makes.
pub(super) enum Effect {
    Incoming(IncomingHtlc),
    Outgoing(usize, Forward),
}

impl IncomingHtlc {
    pub fn is_removed(self) -> bool {
        matches!(self, Self::Failed | Self::Fulfilled)
    }
}

impl Step {
    pub(super) fn reads_other_channel(self) -> bool {
        matches!(
            self,
            Self::Offer { .. } | Self::Unroute { .. } | Self::ForgetPreimage { .. }
        )
    }

    pub(super) fn get_effect(self) -> Effect {
        use Effect::{Incoming, Outgoing};
        match self {
            Self::PaymentCircuit { offer_id } => Incoming(IncomingHtlc::Routed { offer_id }),
            Self::Unroute {
                bars_circuits: true,
                ..
            } => Incoming(IncomingHtlc::Barred),
            Self::Unroute { offer_id, .. } => Incoming(IncomingHtlc::Routable {
                next_offer_id: offer_id + 1,
            }),
            Self::FailBack => Incoming(IncomingHtlc::Failed),
            Self::FulfillBack => Incoming(IncomingHtlc::Fulfilled),
            Self::Offer { offer_id } => Outgoing(offer_id, Forward::Offered),
            Self::Acknowledge { offer_id } => Outgoing(offer_id, Forward::Acknowledged),
            Self::Fulfill { offer_id } => Outgoing(offer_id, Forward::Fulfilled),
            Self::Fail { offer_id } => Outgoing(offer_id, Forward::Failing),
            Self::Release { offer_id } => Outgoing(offer_id, Forward::Released),
            Self::ForgetOfferId { offer_id } => Outgoing(offer_id, Forward::ReleaseForgotten),
            Self::ForgetPreimage { offer_id, .. } => Outgoing(offer_id, Forward::PreimageForgotten),
        }
    }

    pub(super) fn get_channel(self) -> usize {
        match self.get_effect() {
            Effect::Incoming(_) => INCOMING,
            Effect::Outgoing(..) => OUTGOING,
        }
    }
}

impl State {
    pub(super) fn new(honest_voter_count: usize) -> Self {
        Self {
            incoming_history: vec![IncomingHtlc::Routable { next_offer_id: 0 }],
            outgoing_history: vec![[Forward::Unused; 2]],
            proposals: [None; 2],
            is_checked: [false; 2],
            voters: vec![Voter::default(); honest_voter_count],
            is_signed: [false; 2],
            time: 0,
            incoming_output: None,
            outgoing_outputs: None,
            is_claim_final: false,
        }
    }

    /// Returns the index of the last certified state of `channel`.
    pub(super) fn get_last_index(&self, channel: usize) -> usize {
        [self.incoming_history.len(), self.outgoing_history.len()][channel] - 1
    }

    pub(super) fn get_incoming(&self) -> IncomingHtlc {
        self.incoming_history[self.get_last_index(INCOMING)]
    }

    pub(super) fn get_forwards(&self) -> [Forward; 2] {
        self.outgoing_history[self.get_last_index(OUTGOING)]
    }

    /// Tells whether `voter` has voted for the proposal of `channel`.
    pub(super) fn has_voted(&self, voter: &Voter, channel: usize) -> bool {
        voter.has_pending_step[channel]
            && voter.state_indexes[channel] == self.get_last_index(channel)
    }

    pub(super) fn drop_proposal(&mut self, channel: usize) {
        self.proposals[channel] = None;
        for index in 0..self.voters.len() {
            self.voters[index].has_pending_step[channel] &=
                !self.has_voted(&self.voters[index], channel);
        }
    }

    pub(super) fn certify_step(&mut self, step: Step) {
        self.proposals[step.get_channel()] = None;
        self.is_checked[step.get_channel()] = false;
        match step.get_effect() {
            Effect::Incoming(htlc) => self.incoming_history.push(htlc),
            Effect::Outgoing(offer_id, forward) => {
                let mut forwards = self.get_forwards();
                forwards[offer_id] = forward;
                self.outgoing_history.push(forwards);
            }
        }
    }

    pub(super) fn has_outgoing(&self, output: Output) -> bool {
        (self.outgoing_outputs).is_some_and(|outputs| outputs.contains(&output))
    }

    /// Tells whether the peer has claimed the forward of `offer_id` on the ledger, and keeps it. A
    /// release revokes that commitment, so a penalty undoes a claim that is not final.
    pub(super) fn is_claim_kept(&self, offer_id: usize) -> bool {
        let is_revoked = matches!(
            self.get_forwards()[offer_id],
            Forward::Released | Forward::ReleaseForgotten
        );
        (self.outgoing_outputs).is_some_and(|outputs| outputs[offer_id] == Output::Claimed)
            && (self.is_claim_final || !is_revoked)
    }

    pub(super) fn count_paid_forwards(&self) -> usize {
        let is_paid = |&offer_id: &usize| match self.outgoing_outputs {
            Some(outputs) => outputs[offer_id] == Output::Settled || self.is_claim_kept(offer_id),
            None => matches!(
                self.get_forwards()[offer_id],
                Forward::Fulfilled | Forward::PreimageForgotten
            ),
        };
        (0..2).filter(is_paid).count()
    }

    pub(super) fn is_incoming_lost(&self) -> bool {
        match self.incoming_output {
            Some(output) => matches!(output, Output::Absent | Output::TimedOut),
            None => self.get_incoming() == IncomingHtlc::Failed,
        }
    }
}
