//! HTLCs, and the stages that each BOLT 2 update passes.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, Side};

use crate::Slot;

/// A number that the node assigns to an HTLC before it offers it. A channel accepts each offer id once.
pub type OfferId = u64;

/// The payment hash of a [`Backing::PaddingHtlc`]. Nobody knows a preimage of it.
pub const PADDING_HTLC_PAYMENT_HASH: [u8; 32] = *b"lnquorum probe without preimage.";

/// How far an update has come, in the terms of its sender and its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// In the receiver's newest commitment.
    Proposed,
    /// The receiver has revoked its commitments without the update.
    Acknowledged,
    /// In the sender's newest commitment too.
    Returned,
    /// The sender has revoked its commitments without the update: irrevocably committed.
    Committed,
}

/// One of the at most two unrevoked commitments of a party. With only one, both are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Generation {
    /// The commitment that is revoked next.
    Oldest,
    /// The commitment that was signed last.
    Newest,
}

impl Stage {
    /// Tells whether an update from `sender` at this stage is in a commitment of `owner`.
    pub fn is_in_commitment(self, sender: Side, owner: Side, generation: Generation) -> bool {
        self >= match (sender == owner, generation) {
            (false, Generation::Newest) => Self::Proposed,
            (false, Generation::Oldest) => Self::Acknowledged,
            (true, Generation::Newest) => Self::Returned,
            (true, Generation::Oldest) => Self::Committed,
        }
    }
}

/// An HTLC from its first commitment until its removal is irrevocably committed.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LiveHtlc {
    /// What the commitment transaction needs.
    pub htlc: Htlc,
    /// The stage of `update_add_htlc`.
    pub stage: Stage,
    /// The settlement or failure, and its stage.
    pub removal: Option<(Outcome, Stage)>,
    /// The first commitment of the peer that has this HTLC.
    pub first_remote_number: Option<u64>,
    /// What ties the HTLC to other channels.
    pub link: HtlcRouting,
}

/// How an HTLC ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// Settled with this preimage.
    Fulfilled([u8; 32]),
    /// Failed.
    Failed,
}

/// What ties an HTLC to other channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HtlcRouting {
    /// The peer offered the HTLC. While it has a circuit, it cannot be failed.
    Incoming(Option<PaymentCircuit>),
    /// We offered the HTLC.
    Offered {
        /// The offer id that the HTLC used.
        offer_id: OfferId,
        /// What pays for it.
        backing: Backing,
    },
    /// The peer offered the HTLC, which has no circuit and can never get one.
    Unroutable,
}

/// The one offered HTLC that an incoming HTLC, or a part of an approved payment, may pay for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PaymentCircuit {
    /// The outgoing channel.
    pub slot: Slot,
    /// The offered HTLC's offer id in that channel.
    pub offer_id: OfferId,
    /// Its amount.
    pub amount_msat: u64,
    /// Its expiry.
    pub cltv_expiry: u32,
}

/// An incoming HTLC.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IncomingHtlcId {
    /// The incoming channel.
    pub slot: Slot,
    /// The peer's id for the HTLC.
    pub htlc_id: u64,
}

/// What pays for an offered HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Backing {
    /// An irrevocably committed incoming HTLC that is routed to it.
    Forward(IncomingHtlcId),
    /// A part of an approved payment that is routed to it.
    Payment,
    /// The daily spending limit.
    DailyLimit,
    /// Nothing: a minimum-value HTLC on [`PADDING_HTLC_PAYMENT_HASH`], which only advances the commitments.
    PaddingHtlc,
}

impl LiveHtlc {
    /// Tells whether the addition is in a commitment of `owner`.
    pub fn is_added(&self, owner: Side, generation: Generation) -> bool {
        self.stage
            .is_in_commitment(self.htlc.offerer, owner, generation)
    }

    /// Returns the outcome if the removal is in a commitment of `owner`.
    pub fn get_outcome(&self, owner: Side, generation: Generation) -> Option<Outcome> {
        let (outcome, stage) = self.removal?;
        stage
            .is_in_commitment(self.htlc.offerer.opposite(), owner, generation)
            .then_some(outcome)
    }

    /// Tells whether we offered this HTLC in a commitment that the peer has not acknowledged.
    pub fn is_newly_offered(&self) -> bool {
        self.htlc.offerer == Side::Local && self.stage == Stage::Proposed
    }

    /// Tells whether this is an offered HTLC with [`Backing::PaddingHtlc`].
    pub fn is_padding_htlc(&self) -> bool {
        matches!(self.get_backing(), Some((_, Backing::PaddingHtlc)))
    }

    /// Tells whether the HTLC has a settlement, at any stage.
    pub fn is_fulfilled(&self) -> bool {
        matches!(self.removal, Some((Outcome::Fulfilled(_), _)))
    }

    /// Tells whether this is an incoming HTLC that has a circuit or can still get one.
    pub fn is_routable(&self) -> bool {
        matches!(self.link, HtlcRouting::Incoming(circuit) if circuit.is_some() || self.removal.is_none())
    }

    /// Tells whether the fee reserve may have to pay for the claim of this HTLC: it is incoming, and
    /// neither failed nor barred from circuits. Once false, that stays false.
    pub fn may_need_reserve(&self) -> bool {
        matches!(self.link, HtlcRouting::Incoming(_))
            && (self.removal.is_none() || self.is_fulfilled())
    }

    /// Returns the circuit of an incoming HTLC.
    pub fn get_circuit(&self) -> Option<PaymentCircuit> {
        match self.link {
            HtlcRouting::Incoming(circuit) => circuit,
            HtlcRouting::Offered { .. } | HtlcRouting::Unroutable => None,
        }
    }

    /// Returns the amount that the fee reserve protects: that of the forward that this HTLC is or
    /// backs, that of a received payment whose preimage is released, or 0.
    pub fn get_forward_msat(&self) -> u64 {
        match self.link {
            HtlcRouting::Incoming(Some(circuit)) => circuit.amount_msat,
            HtlcRouting::Incoming(None) if self.is_fulfilled() => self.htlc.amount_msat,
            HtlcRouting::Offered {
                backing: Backing::Forward(_),
                ..
            } => self.htlc.amount_msat,
            _ => 0,
        }
    }

    /// Returns the offer id and the backing of an offered HTLC.
    pub fn get_backing(&self) -> Option<(OfferId, Backing)> {
        match self.link {
            HtlcRouting::Incoming(_) | HtlcRouting::Unroutable => None,
            HtlcRouting::Offered { offer_id, backing } => Some((offer_id, backing)),
        }
    }
}
