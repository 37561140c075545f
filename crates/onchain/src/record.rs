//! What the voters know about a channel, including steps that may have a hidden certificate.

use std::sync::Arc;

use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_crypto::Point;
use lnquorum_protocol::{
    Backing, Channel, ClosingVersion, HtlcRouting, LiveHtlc, LocalCommitment, OfferId, Operation,
    Outcome, PaymentCircuit, RemoteSecret, SignedStep, SlotState, Stage, Update,
};

use crate::preimages::IncomingPreimages;

/// The record of one slot.
#[derive(Clone, Debug)]
pub struct ChannelRecord {
    /// The latest certified state.
    pub state: Arc<SlotState>,
    /// Steps after `state` that some voter reported. A hostile node may hold their certificates,
    /// and they may be invalid, so they only supply deadlines and values that prove themselves:
    /// preimages, and points, secrets and HTLCs that match a transaction on the ledger.
    pub pending_steps: Vec<Arc<SignedStep>>,
    /// The circuits that those steps add, if they can be certified.
    pub pending_circuits: Vec<PaymentCircuit>,
    /// The versions of our commitment that a ballot has prepared. No step need have them.
    pub ballot_versions: Vec<ClosingVersion>,
    /// Whether a current coordinator key has requested a force close.
    pub is_close_requested: bool,
}

/// An HTLC that we offered in some version of some unrevoked commitment.
#[derive(Clone, Copy, Debug)]
pub(super) struct OfferedHtlc {
    pub payment_hash: [u8; 32],
    pub amount_msat: u64,
    pub cltv_expiry: u32,
    pub is_fulfilled: bool,
    pub offer_id: OfferId,
    pub backing: Backing,
}

/// The hash, the sat and the expiry of an HTLC's output.
pub(super) type OutputTerms = ([u8; 32], u64, u32);

impl OfferedHtlc {
    pub fn get_output_terms(&self) -> OutputTerms {
        (self.payment_hash, self.amount_msat / 1000, self.cltv_expiry)
    }
}

/// Returns the amount of `live` that the fee reserve protects. A received payment counts as soon as
/// `preimages` has its preimage, because its settlement cannot be signed while the peer is offline.
pub(super) fn get_protected_msat(live: &LiveHtlc, preimages: &IncomingPreimages) -> u64 {
    match live.link {
        HtlcRouting::Incoming(None) if preimages.find_preimage(&live.htlc).is_some() => {
            live.htlc.amount_msat
        }
        _ => live.get_forward_msat(),
    }
}

impl ChannelRecord {
    /// Returns a record without pending steps or a close request.
    pub fn new(state: Arc<SlotState>) -> Self {
        Self {
            state,
            pending_steps: Vec::new(),
            pending_circuits: Vec::new(),
            ballot_versions: Vec::new(),
            is_close_requested: false,
        }
    }

    /// Lists the HTLCs of the certified state, including those of replaced versions.
    pub(super) fn list_live_htlcs(&self) -> impl Iterator<Item = &LiveHtlc> {
        self.state
            .channel
            .iter()
            .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
    }

    /// Lists the versions of our commitment `number` that a close can sign.
    pub(super) fn list_local_versions(&self, number: u64) -> impl Iterator<Item = LocalCommitment> {
        let decided = (self.ballot_versions.iter())
            .filter(move |version| {
                version.get_number() == number && number >= self.state.revoked_count
            })
            .map(|version| version.commitment.clone());
        decided.chain(self.state.get_local_commitment(number))
    }

    /// Lists a superset of the HTLCs in the unrevoked commitments.
    pub(super) fn list_candidate_htlcs(&self) -> Vec<Htlc> {
        let mut htlcs: Vec<Htlc> = self.list_live_htlcs().map(|live| live.htlc).collect();
        for operation in self.list_pending_operations() {
            match operation {
                Operation::SignRemote { updates, .. } => htlcs.extend(
                    updates
                        .iter()
                        .filter_map(|update| convert_addition(Side::Local, update)),
                ),
                Operation::StoreLocalCommitment { updates, .. } => htlcs.extend(
                    updates
                        .iter()
                        .filter_map(|update| convert_addition(Side::Remote, update)),
                ),
                _ => {}
            }
        }
        for version in &self.ballot_versions {
            htlcs.extend(&version.commitment.content.htlcs);
        }
        htlcs
    }

    /// Lists the offered HTLCs of the certified state and of the pending steps.
    pub(super) fn list_offered_htlcs(&self) -> impl Iterator<Item = OfferedHtlc> {
        let certified = self.list_live_htlcs().filter_map(|live| {
            let (offer_id, backing) = live.get_backing()?;
            Some(OfferedHtlc {
                payment_hash: live.htlc.payment_hash,
                amount_msat: live.htlc.amount_msat,
                cltv_expiry: live.htlc.cltv_expiry,
                is_fulfilled: live.is_fulfilled(),
                offer_id,
                backing,
            })
        });
        let pending_updates =
            self.list_pending_operations()
                .flat_map(|operation| match operation {
                    Operation::SignRemote { updates, .. } => &updates[..],
                    _ => &[],
                });
        certified.chain(pending_updates.filter_map(|update| match *update {
            Update::Add {
                payment_hash,
                amount_msat,
                cltv_expiry,
                funding: (offer_id, backing),
            } => Some(OfferedHtlc {
                payment_hash,
                amount_msat,
                cltv_expiry,
                is_fulfilled: false,
                offer_id,
                backing,
            }),
            _ => None,
        }))
    }

    /// Tells whether the certified state has a fulfillment of `offer_id`, in any version of its HTLC.
    pub(super) fn is_offer_id_fulfilled(&self, offer_id: OfferId) -> bool {
        (self.list_offered_htlcs())
            .any(|offered| offered.offer_id == offer_id && offered.is_fulfilled)
            || (self.state.channel.iter())
                .flat_map(|channel| &channel.offer_ids.fulfilled)
                .any(|fulfillment| fulfillment.offer_id == offer_id)
    }

    /// Tells whether a pending step or a ballot's version fulfills the offered HTLC with `offer_id`, or
    /// returns `None` if a version fulfills only some of the HTLCs with its hash, and no step names them.
    pub(super) fn has_pending_fulfillment(&self, offer_id: OfferId) -> Option<bool> {
        let holds = || {
            self.list_pending_operations()
                .filter_map(|operation| match operation {
                    Operation::StoreLocalCommitment {
                        updates,
                        signatures,
                        ..
                    } => Some((updates, signatures)),
                    _ => None,
                })
        };
        let removable = Vec::from_iter(
            (self.list_live_htlcs())
                .filter(|live| {
                    live.htlc.offerer == Side::Local
                        && live.removal.is_none()
                        && live.stage >= Stage::Returned
                })
                .map(|live| live.htlc),
        );
        let mut result = Some(false);
        for live in (self.list_live_htlcs()).filter(|live| {
            live.get_backing()
                .is_some_and(|(other, _)| other == offer_id)
        }) {
            let htlc = &live.htlc;
            let is_in_step = holds().flat_map(|(updates, _)| updates).any(|update| {
                matches!(update, Update::Fulfill { htlc_id, preimage }
                    if *htlc_id == htlc.id && compute_payment_hash(preimage) == htlc.payment_hash)
            });
            if is_in_step {
                return Some(true);
            }
            for version in &self.ballot_versions {
                let has_step =
                    holds().any(|(_, signatures)| *signatures == version.commitment.signatures);
                match is_fulfilled_by_version(
                    htlc,
                    &removable,
                    &version.commitment.content.htlcs,
                    &version.preimages,
                ) {
                    Some(true) => return Some(true),
                    None if !has_step => result = None,
                    _ => {}
                }
            }
        }
        result
    }

    /// Returns the preimage of `payment_hash` if the state, a pending step or a ballot has it.
    pub(super) fn find_preimage(&self, payment_hash: &[u8; 32]) -> Option<[u8; 32]> {
        let channel = self.state.channel.as_ref()?;
        let same_hash = self
            .list_live_htlcs()
            .filter(|live| live.htlc.payment_hash == *payment_hash);
        let mut candidates: Vec<[u8; 32]> = same_hash
            .filter_map(|live| match live.removal?.0 {
                Outcome::Fulfilled(preimage) => Some(preimage),
                Outcome::Failed => None,
            })
            .collect();
        candidates.extend(
            channel
                .offer_ids
                .fulfilled
                .iter()
                .map(|fulfillment| fulfillment.preimage),
        );
        for operation in self.list_pending_operations() {
            match operation {
                Operation::SignRemote { updates, .. } => {
                    candidates.extend(updates.iter().filter_map(get_preimage))
                }
                Operation::StoreLocalCommitment { updates, .. } => {
                    candidates.extend(updates.iter().filter_map(get_preimage))
                }
                _ => {}
            }
        }
        candidates.extend(
            self.ballot_versions
                .iter()
                .flat_map(|version| &version.preimages),
        );
        candidates
            .into_iter()
            .find(|preimage| compute_payment_hash(preimage) == *payment_hash)
    }

    /// Tells whether a pending step routes or fulfills the incoming HTLC `id`.
    pub(super) fn has_pending_acceptance(&self, id: u64) -> bool {
        self.list_pending_operations()
            .any(|operation| match operation {
                Operation::RouteHtlc { htlc_id, .. } => *htlc_id == id,
                Operation::SignRemote { updates, .. } => (updates.iter()).any(
                    |update| matches!(update, Update::Fulfill { htlc_id, .. } if *htlc_id == id),
                ),
                _ => false,
            })
    }

    /// Lists the secrets of the peer's commitment `number` in pending steps.
    pub(super) fn list_pending_secrets(&self, number: u64) -> impl Iterator<Item = RemoteSecret> {
        self.list_pending_operations()
            .filter_map(move |operation| match operation {
                Operation::StoreRemoteSecret {
                    number: revoked,
                    secret,
                    ..
                } if *revoked == number => Some(*secret),
                _ => None,
            })
    }

    /// Lists the possible points of the peer's unrevoked commitment `number`.
    pub(super) fn list_remote_points(&self, channel: &Channel, number: u64) -> Vec<Point> {
        let index = number
            .checked_sub(channel.history.count)
            .and_then(|index| usize::try_from(index).ok());
        let pending = self
            .list_pending_operations()
            .filter_map(|operation| match operation {
                Operation::StoreRemoteSecret {
                    number: revoked,
                    next_point,
                    ..
                } if number.checked_sub(2) == Some(*revoked) => Some(*next_point),
                Operation::Ready { remote_point } if number == 1 => Some(*remote_point),
                _ => None,
            });
        index
            .and_then(|index| channel.remote_points.get(index).copied())
            .into_iter()
            .chain(pending)
            .collect()
    }

    pub(super) fn list_pending_operations(&self) -> impl Iterator<Item = &Operation> {
        self.pending_steps
            .iter()
            .flat_map(|signed| &signed.step.operations)
    }
}

/// The id is left at 0, because no script depends on it.
fn convert_addition<F>(offerer: Side, update: &Update<F>) -> Option<Htlc> {
    match *update {
        Update::Add {
            amount_msat,
            payment_hash,
            cltv_expiry,
            ..
        } => Some(Htlc {
            offerer,
            id: 0,
            amount_msat,
            payment_hash,
            cltv_expiry,
        }),
        _ => None,
    }
}

fn get_preimage<F>(update: &Update<F>) -> Option<[u8; 32]> {
    match update {
        Update::Fulfill { preimage, .. } => Some(*preimage),
        _ => None,
    }
}

/// Tells whether a ballot's version with `remaining` HTLCs fulfills `htlc`. A version names no ids, and has one
/// of `preimages` for each fulfillment. So the result is `None` if it lacks more of the `removable` HTLCs with
/// that hash than it fulfills.
fn is_fulfilled_by_version(
    htlc: &Htlc,
    removable: &[Htlc],
    remaining: &[Htlc],
    preimages: &[[u8; 32]],
) -> Option<bool> {
    let removed = (removable.iter())
        .filter(|other| other.payment_hash == htlc.payment_hash && !remaining.contains(other));
    let fulfilled_count = (preimages.iter())
        .filter(|preimage| compute_payment_hash(preimage) == htlc.payment_hash)
        .count();
    if fulfilled_count == 0 || !removed.clone().any(|other| other == htlc) {
        return Some(false);
    }
    (removed.count() <= fulfilled_count).then_some(true)
}

#[cfg(test)]
mod version_tests {
    use super::*;

    #[test]
    fn outcome_is_unknown_if_a_version_fulfills_one_of_two_removed_parts() {
        let parts = [0, 1].map(|id| Htlc {
            offerer: Side::Local,
            id,
            amount_msat: 1_000 + id,
            payment_hash: compute_payment_hash(&[5; 32]),
            cltv_expiry: 500,
        });
        for (remaining, preimages, expected) in [
            (&[][..], &[[5; 32]][..], [None; 2]),
            (&[], &[[5; 32]; 2], [Some(true); 2]),
            (&[], &[[6; 32]], [Some(false); 2]),
            (&parts[..1], &[[5; 32]], [Some(false), Some(true)]),
        ] {
            let results =
                parts.map(|part| is_fulfilled_by_version(&part, &parts, remaining, preimages));
            assert_eq!(results, expected);
        }
    }
}
