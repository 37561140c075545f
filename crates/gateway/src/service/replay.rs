//! Tells a replay from a call with other arguments.
//!
//! A step's metadata has the digest of the last call of each kind. With an empty or old log there is
//! none, and a call is a replay only while the certified state still shows the effect of all its
//! arguments.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{CommitmentContent, Side};
use lnquorum_client::StepMetadata;
use lnquorum_crypto::{Digest, Point, hash_tagged};
use lnquorum_protocol::{
    Channel, LiveHtlc, LocalUpdate, OfferId, Opening, Outcome, RemoteUpdate, SlotState, Stage,
    Update,
};

/// The first byte of the gateway's step metadata. That of the reference node starts with a lower one.
const STEP_METADATA_VERSION: u8 = 0x81;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum CallKind {
    Setup,
    Activation,
    Signing,
    /// At most two commitments of ours are unrevoked, and their numbers differ in parity.
    Validation {
        is_odd: bool,
    },
}

/// The arguments of a call that determine its effect.
#[derive(Clone, Copy)]
pub(super) struct Call {
    kind: CallKind,
    digest: Digest,
}

/// The last call of each kind that took effect on a slot.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CallLog(BTreeMap<CallKind, Digest>);

impl CallKind {
    pub fn for_validation(number: u64) -> Self {
        let is_odd = number % 2 == 1;
        Self::Validation { is_odd }
    }
}

impl Call {
    pub fn new(kind: CallKind, arguments: &impl BorshSerialize) -> Self {
        let digest = hash_tagged("lnquorum/gateway/call/v1", arguments);
        Self { kind, digest }
    }
}

impl CallLog {
    /// Step metadata that is not current may belong to a step that failed, or lack later calls.
    pub fn from_step_metadata(step_metadata: Option<StepMetadata>) -> Self {
        let decode = |step_metadata: StepMetadata| {
            borsh::from_slice(step_metadata.bytes.strip_prefix(&[STEP_METADATA_VERSION])?).ok()
        };
        (step_metadata
            .filter(|step_metadata| step_metadata.is_current)
            .and_then(decode))
        .unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(STEP_METADATA_VERSION, self)).expect("writing to a vector cannot fail")
    }

    pub fn contains(&self, call: Call) -> bool {
        self.0.get(&call.kind) == Some(&call.digest)
    }

    pub fn contains_kind(&self, call: Call) -> bool {
        self.0.contains_key(&call.kind)
    }

    pub fn insert(&mut self, call: Call) {
        self.0.insert(call.kind, call.digest);
    }
}

/// Returns the one order of all lists with the effect of `updates`: the removals by id, the
/// additions as given, and the last feerate.
pub(super) fn sort_updates<F: Copy>(updates: &[Update<F>]) -> Vec<Update<F>> {
    let is_fee = |update: &&Update<F>| matches!(update, Update::Fee { .. });
    let mut sorted: Vec<_> = (updates.iter().filter(|update| !is_fee(update)).copied()).collect();
    sorted.sort_by_key(|update| match *update {
        Update::Fulfill { htlc_id, .. } | Update::Fail { htlc_id } => htlc_id,
        _ => u64::MAX,
    });
    sorted.extend(updates.iter().rfind(is_fee));
    sorted
}

/// Lists our updates that the peer has not acknowledged, as [`sort_updates`] orders them.
pub(crate) fn list_local_updates(channel: &Channel) -> Vec<LocalUpdate> {
    list_proposed_updates(channel, Side::Local, LiveHtlc::get_backing)
}

/// Tells whether the state shows that the peer's newest commitment has exactly `sorted_updates`.
pub(super) fn has_local_updates(channel: &Channel, sorted_updates: &[LocalUpdate]) -> bool {
    (channel.is_awaiting_revocation() || channel.next_remote_number == 1)
        && list_local_updates(channel) == sorted_updates
}

/// Tells whether `state` shows that our held commitment `number` has exactly `sorted_updates`.
pub(super) fn has_remote_updates(
    state: &SlotState,
    number: u64,
    sorted_updates: &[RemoteUpdate],
) -> bool {
    match &state.channel {
        _ if number == 0 => sorted_updates.is_empty(),
        Some(channel) if number > state.revoked_count => {
            list_proposed_updates(channel, Side::Remote, |_| Some(())) == sorted_updates
        }
        _ => false,
    }
}

/// Tells whether `updates` can have produced our held commitment with `content`. Once the previous
/// commitment is revoked, `channel` no longer shows which of its updates were new.
pub(super) fn matches_held_commitment(
    channel: &Channel,
    content: &CommitmentContent,
    updates: &[RemoteUpdate],
) -> bool {
    let mut incoming =
        Vec::from_iter((content.htlcs.iter()).filter(|htlc| htlc.offerer == Side::Remote));
    incoming.sort_by_key(|htlc| htlc.id);
    let is_removed = |htlc_id, outcome| {
        htlc_id < channel.next_local_htlc_id
            && channel.find_htlc(Side::Local, htlc_id).is_none_or(|live| {
                !content.htlcs.contains(&live.htlc)
                    && live
                        .removal
                        .is_some_and(|(recorded, _)| recorded == outcome)
            })
    };
    updates.iter().rev().all(|update| match *update {
        Update::Add {
            amount_msat,
            payment_hash,
            cltv_expiry,
            ..
        } => incoming.pop().is_some_and(|htlc| {
            (htlc.amount_msat, htlc.payment_hash, htlc.cltv_expiry)
                == (amount_msat, payment_hash, cltv_expiry)
        }),
        Update::Fulfill { htlc_id, preimage } => is_removed(htlc_id, Outcome::Fulfilled(preimage)),
        Update::Fail { htlc_id } => is_removed(htlc_id, Outcome::Failed),
        Update::Fee { feerate_per_kw } => feerate_per_kw == content.feerate_per_kw,
    })
}

/// Tells whether the state shows that the peer's newest commitment has `updates`, and replaces a
/// version with `dropped_offer_ids`.
pub(super) fn has_replacement(
    channel: &Channel,
    dropped_offer_ids: &[OfferId],
    updates: &[LocalUpdate],
) -> bool {
    let is_dropped = |&offer_id: &OfferId| {
        channel.replaced_htlcs.iter().any(|live| {
            live.get_backing().is_some_and(|(used, _)| used == offer_id)
                && live.first_remote_number == channel.next_remote_number.checked_sub(1)
        })
    };
    let recorded = list_local_updates(channel);
    channel.is_awaiting_revocation()
        && dropped_offer_ids.iter().all(is_dropped)
        && updates.iter().all(|update| recorded.contains(update))
}

/// Tells whether the state shows that `opening` opened `channel`. Until the peer's first
/// revocation, the balance, the feerate and its point are the first ones.
pub(super) fn has_opening(channel: &Channel, opening: &Opening) -> bool {
    let known = channel.parameters();
    let remote_balance_msat = known.funding_sat * 1000 - channel.local_balance_msat;
    let push_expires_at_s = (opening.push_approval.as_ref())
        .filter(|_| opening.funder == Side::Local && opening.push_msat > 0)
        .map(|approval| approval.proposal.expires_at_s);
    let recorded = Opening {
        peer_id: channel.setup.peer_id,
        open_height: opening.open_height,
        funder: known.funder,
        funding_outpoint: known.funding_outpoint,
        funding_sat: known.funding_sat,
        push_msat: (known.funder).select(remote_balance_msat, channel.local_balance_msat),
        push_approval: opening.push_approval.clone(),
        feerate_per_kw: channel.feerate_per_kw,
        local_config: known.local_config,
        remote_config: known.remote_config,
        remote_keys: known.remote_keys,
        remote_point: channel.remote_points[0],
    };
    channel.history.count == 0
        && channel.setup.push_expires_at_s == push_expires_at_s
        && recorded == *opening
}

/// Tells whether the state shows that `point` is that of the peer's commitment 1.
pub(super) fn has_second_point(channel: &Channel, point: Point) -> bool {
    let index = 1u64.checked_sub(channel.history.count);
    index.and_then(|index| channel.remote_points.get(index as usize)) == Some(&point)
}

fn list_proposed_updates<F: Copy>(
    channel: &Channel,
    sender: Side,
    get_funding: impl Fn(&LiveHtlc) -> Option<F>,
) -> Vec<Update<F>> {
    let convert_htlc = |live: &LiveHtlc| {
        let (htlc, is_offered) = (live.htlc, live.htlc.offerer == sender);
        match live.removal {
            None if is_offered && live.stage == Stage::Proposed => Some(Update::Add {
                amount_msat: htlc.amount_msat,
                payment_hash: htlc.payment_hash,
                cltv_expiry: htlc.cltv_expiry,
                funding: get_funding(live)?,
            }),
            Some((outcome, Stage::Proposed)) if !is_offered => {
                let htlc_id = htlc.id;
                Some(match outcome {
                    Outcome::Fulfilled(preimage) => Update::Fulfill { htlc_id, preimage },
                    Outcome::Failed => Update::Fail { htlc_id },
                })
            }
            _ => None,
        }
    };
    let fee_updates = (channel.fee_updates.iter())
        .filter(|(_, stage)| *stage == Stage::Proposed && channel.parameters().funder == sender)
        .map(|&(feerate_per_kw, _)| Update::Fee { feerate_per_kw });
    let updates = channel.htlcs.iter().filter_map(convert_htlc);
    sort_updates(&updates.chain(fee_updates).collect::<Vec<_>>())
}
