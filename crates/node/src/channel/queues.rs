//! The entries of a channel's queues: the peer's messages and our own updates that no step covers yet.

use std::sync::Arc;

use lnquorum_channel::wire::OnionPacket;
use lnquorum_crypto::{Point, PublicNonce};
use lnquorum_protocol::{
    Backing, Evidence, LocalUpdate, PaymentCircuit, PeerSignatures, RemoteSecret, RemoteUpdate,
    Update,
};
use tokio::time::Instant;

use super::onions::IncomingOnion;

/// An HTLC whose backing is certified.
#[derive(Clone, Debug)]
pub(crate) struct Offer {
    pub circuit: PaymentCircuit,
    pub backing: Backing,
    pub payment_hash: [u8; 32],
    /// The packet for the peer. Without one, an unused offer id is cancelled.
    pub onion: Option<OnionPacket>,
}

/// How an offered HTLC has ended.
#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Fulfilled([u8; 32]),
    /// It can never be paid.
    Released(Evidence),
    /// The state has no record of it any more, as after a fulfilled payment.
    Forgotten,
}

pub(super) struct QueuedOffer {
    pub offer: Offer,
    /// When the offer id is cancelled if the HTLC is still not offered.
    pub deadline: Instant,
}

/// How to remove an incoming HTLC.
#[derive(Clone, Copy)]
pub(super) enum Resolution {
    Fulfill([u8; 32]),
    /// The evidence is used if the HTLC has a circuit.
    Fail(Evidence),
}

#[derive(Default)]
pub(super) struct UpdateBatch {
    pub updates: Vec<RemoteUpdate>,
    pub onions: Vec<Arc<IncomingOnion>>,
    /// The id and the arrival time of each new HTLC.
    pub add_times: Vec<(u64, Instant)>,
}

pub(super) enum QueuedMessage {
    Commitment {
        batch: UpdateBatch,
        signatures: Arc<PeerSignatures>,
    },
    Revocation {
        secret: RemoteSecret,
        next_point: Point,
        nonce: Box<PublicNonce>,
    },
}

impl Offer {
    pub(super) fn build_update(&self) -> LocalUpdate {
        let PaymentCircuit {
            offer_id,
            amount_msat,
            cltv_expiry,
            ..
        } = self.circuit;
        Update::Add {
            amount_msat,
            payment_hash: self.payment_hash,
            cltv_expiry,
            funding: (offer_id, self.backing),
        }
    }
}
