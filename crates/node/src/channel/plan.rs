//! The content of one step, and what follows when a part of it is rejected. No I/O and no clock.

use std::collections::BTreeMap;

use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Backing, Evidence, Operation, PaymentCircuit, Update};
use tokio::time::Instant;

use super::queues::{Offer, QueuedOffer, Resolution};

/// The content of one step.
#[derive(Default)]
pub(super) struct Plan {
    /// Our revocation and the peer's messages, none of which can be left out.
    pub required: Vec<Operation>,
    /// How many messages of the session's queue `required` covers.
    pub message_count: usize,
    /// The nonce that the peer's `revoke_and_ack` in this step carries.
    pub next_peer_nonce: Option<PublicNonce>,
    /// The number of the peer's next commitment.
    pub remote_number: u64,
    /// Whether the step must sign even without an update of ours.
    pub is_commitment_due: bool,
    /// What can be left out if it is rejected.
    pub items: Vec<Item>,
}

/// An optional part of a step.
#[derive(Clone)]
pub(super) enum Item {
    PaymentCircuit {
        htlc_id: u64,
        circuit: PaymentCircuit,
    },
    Resolve {
        htlc_id: u64,
        resolution: Resolution,
        is_routed: bool,
    },
    Offer(Offer),
    Cancel(Offer),
    Fee(u32),
    Cleanup(Operation),
}

/// What later plans leave out because a dry run has rejected it.
#[derive(Clone, Copy, Default)]
pub(super) struct Rejections {
    /// A feerate that the channel could not afford.
    pub feerate_per_kw: Option<u32>,
    /// Updates that rest on ledger evidence, or that were rejected, are left out until this time.
    pub deferred_until: Option<Instant>,
    /// Cleanup that rests on ledger evidence is left out until this time.
    pub cleanup_deferred_until: Option<Instant>,
}

impl Plan {
    /// Builds the operations for `items`, and tells whether they sign a commitment.
    pub fn build_operations(&self, items: &[Item]) -> (Vec<Operation>, bool) {
        let mut operations = self.required.clone();
        let mut updates = Vec::new();
        for item in items {
            match *item {
                Item::PaymentCircuit { htlc_id, circuit } => {
                    operations.push(Operation::RouteHtlc { htlc_id, circuit })
                }
                Item::Resolve {
                    htlc_id,
                    resolution: Resolution::Fulfill(preimage),
                    ..
                } => updates.push(Update::Fulfill { htlc_id, preimage }),
                Item::Resolve {
                    htlc_id,
                    resolution: Resolution::Fail(evidence),
                    is_routed,
                } => {
                    operations
                        .extend(is_routed.then_some(Operation::UnrouteHtlc { htlc_id, evidence }));
                    updates.push(Update::Fail { htlc_id });
                }
                Item::Offer(ref offer) => updates.push(offer.build_update()),
                Item::Cancel(ref offer) => {
                    operations.push(Operation::CancelOfferId(offer.circuit.offer_id))
                }
                Item::Fee(feerate_per_kw) => updates.push(Update::Fee { feerate_per_kw }),
                Item::Cleanup(ref operation) => operations.push(operation.clone()),
            }
        }
        let is_signing = self.is_commitment_due || !updates.is_empty();
        if is_signing {
            operations.push(Operation::SignRemote {
                number: self.remote_number,
                updates,
                dropped_htlc_ids: Vec::new(),
            });
        }
        (operations, is_signing)
    }

    pub fn holds_new_updates(&self) -> bool {
        (self.required.iter()).any(
            |operation| matches!(operation, Operation::StoreLocalCommitment { updates, .. } if !updates.is_empty()),
        )
    }

    pub fn stores_secret(&self) -> bool {
        self.next_peer_nonce.is_some()
    }
}

impl Rejections {
    /// Ends the deferral if `now` has reached its end. Returns the end of one that continues.
    pub fn poll_deferral(&mut self, now: Instant) -> Option<Instant> {
        self.deferred_until.take_if(|instant| *instant <= now);
        self.deferred_until
    }

    /// Takes a rejected `item` out of its queue, or defers it until `retry_at`.
    pub fn reject_item(
        &mut self,
        item: &Item,
        offers: &mut [QueuedOffer],
        resolutions: &mut BTreeMap<u64, Resolution>,
        retry_at: Instant,
    ) {
        match item {
            Item::PaymentCircuit { htlc_id, .. } => {
                resolutions.insert(*htlc_id, Resolution::Fail(Evidence::Certified));
            }
            Item::Offer(offer) if offer.backing != Backing::PaddingHtlc => {
                (offers.iter_mut())
                    .filter(|queued| queued.offer.circuit.offer_id == offer.circuit.offer_id)
                    .for_each(|queued| queued.offer.onion = None);
            }
            Item::Fee(feerate_per_kw) => self.feerate_per_kw = Some(*feerate_per_kw),
            Item::Cleanup(_) => self.cleanup_deferred_until = Some(retry_at),
            Item::Offer(_) | Item::Cancel(_) | Item::Resolve { .. } => {
                self.deferred_until = Some(retry_at);
            }
        }
    }
}
