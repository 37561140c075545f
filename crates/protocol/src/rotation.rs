//! What a rotation passes from one roster to the next, and when that is safe.
//!
//! Every voter that continues states its records in a [`Seal`], and casts no vote afterward. The
//! rotation proceeds only if each of them has whatever the old roster may have decided.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    CarriedSecrets, CarryTarget, Digest, PointId, PublicIdentity, SecretId, SlotKeys, VoterSet,
};

use crate::{
    BallotCommit, Certificate, CloseAuthority, CloseCertificate, Cluster, CommitmentPoint, Epoch,
    Limits, LocalCommitment, Manifest, PAYMENT_SLOT, Phase, Sharing, Slot, SlotState, StepHeader,
    VoterIndex,
};

/// Replaces the number of earlier rosters if the retired slots precede them. A [`Lineage`] without
/// such slots so keeps the encoding that its manifest signs.
const RETIRED_SLOTS_TAG: [u8; 4] = *b"retd";
/// The same for the step limits, which follow the retired slots.
const STEP_LIMITS_TAG: [u8; 4] = *b"stpl";
/// The same for the close limits, which follow the step limits.
const CLOSE_LIMITS_TAG: [u8; 4] = *b"clsl";

/// What a manifest inherits from those before it.
#[derive(Clone, Debug, PartialEq)]
pub struct Lineage {
    /// The id under the first manifest.
    pub cluster_id: Digest,
    /// The voters of each earlier roster, oldest first. Their certificates and recorded admin operations stay valid.
    pub earlier_voters: Vec<Vec<PublicIdentity>>,
    /// The secrets that existed at the last rotation.
    pub carried: Arc<CarriedSecrets>,
    /// The slots that take no further step, because an earlier roster may have certified one before their funding.
    pub retired_slots: BTreeSet<Slot>,
    /// The sealed step count of each table with an unfinished step, by the index in `earlier_voters` and
    /// the slot. That roster's certificate of a later step is void.
    pub step_limits: BTreeMap<(u32, Slot), u64>,
    /// The retired channels that were ready without a funding. They have no carried point.
    pub close_limits: BTreeMap<Slot, CloseLimit>,
}

/// The commitments of a retired channel that no hidden vote of an earlier roster conflicts with.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CloseLimit {
    /// The newest certified one, and any later. Only a merged step could have revoked it.
    MinNumber(u64),
    /// The one with this certificate, because the seals have a merged step or a ballot.
    Certificate(Arc<CloseCertificate>),
}

/// What the seals pass to the next roster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CarryPlan {
    /// The secrets to carry.
    pub targets: Vec<CarryTarget>,
    /// See [`Lineage::retired_slots`].
    pub retired_slots: BTreeSet<Slot>,
    /// See [`Lineage::step_limits`].
    pub step_limits: BTreeMap<(u32, Slot), u64>,
    /// See [`Lineage::close_limits`].
    pub close_limits: BTreeMap<Slot, CloseLimit>,
}

/// One voter's last statement under the old roster.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// The highest epoch of a node process.
    pub epoch: Option<Epoch>,
    /// The digest of the latest settings.
    pub settings_digest: Digest,
    /// Each slot with a record.
    pub slots: BTreeMap<Slot, SlotSeal>,
}

/// The part of a [`Seal`] on one slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SlotSeal {
    /// The digest of the latest certified state, and its secrets.
    pub state: Option<(Digest, Vec<CarryTarget>)>,
    /// Whether the voter has a pending step or a stored proposal.
    pub has_pending_step: bool,
    /// Whether it has entered a ballot.
    pub is_in_ballot: bool,
    /// The lowest unrevoked commitment that it never revokes.
    pub sign_watermark: Option<u64>,
    /// Whether its votes can be exempt from the check.
    pub stage: SlotStage,
}

/// How far the channel of a slot has progressed, according to one voter.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SlotStage {
    /// The channel may have updates.
    #[default]
    Active,
    /// The voter's ledger shows the channel as closed, with nothing left to punish.
    Resolved,
    /// The channel is not ready, and no funds depend on the voter's pending steps.
    Unopened,
    /// The slot has a table, whose steps have no outputs.
    Table {
        /// The number of certified steps.
        step_count: u64,
    },
    /// The voter has unfinished votes or a close, and its ledger has never had the funding output.
    /// So no device has signed an HTLC that depends on the channel.
    Unfunded(Box<UnfundedSeal>),
}

/// What a voter states about a channel in [`SlotStage::Unfunded`].
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UnfundedSeal {
    /// Whether [`SlotStage::Unopened`] applies too.
    pub is_unopened: bool,
    /// The number of our newest certified commitment.
    pub newest_number: Option<u64>,
    /// The voter signs no commitment below this number.
    pub revoked_count: u64,
    /// Whether a pending step or the proposal is a merged step.
    pub has_merged_step: bool,
    /// The certificates under which the device has signed.
    pub close_certificates: Vec<Arc<CloseCertificate>>,
}

impl SlotSeal {
    fn get_unfunded(&self) -> Option<&UnfundedSeal> {
        match &self.stage {
            SlotStage::Unfunded(unfunded) => Some(unfunded),
            _ => None,
        }
    }
}

/// Why the records of the voters allow no rotation now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The voter has lost its store.
    #[error("this voter has lost its state; start it, and let it catch up")]
    LostState,
    /// The voter's history has gaps, which only a replaced voter may be able to fill.
    #[error("this voter lacks {0} peer secrets; start it, and let it catch up")]
    MissingSecrets(u64),
    /// The device is in a recovery.
    #[error("this device is frozen for a recovery, and can only be replaced")]
    Frozen,
    /// Two voters have different settings.
    #[error("voters {0} and {1} have different settings")]
    DifferentSettings(VoterIndex, VoterIndex),
    /// Two voters have different states of a slot.
    #[error("voters {0} and {1} have different states of slot {2}")]
    DifferentStates(VoterIndex, VoterIndex, Slot),
    /// The old roster may have certified a step that no voter knows to be certified.
    #[error("voters {1:?} have an unfinished step on slot {0}")]
    PendingStep(Slot, VoterSet),
    /// The old roster may have chosen a version that not every voter knows.
    #[error("voters {1:?} are in a ballot on slot {0}, and its channel is not yet resolved")]
    Ballot(Slot, VoterSet),
    /// The old roster may have signed a commitment that some voters would revoke.
    #[error("only voters {1:?} have recorded the force close of slot {0}")]
    PartialClose(Slot, VoterSet),
}

impl BorshSerialize for Lineage {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.cluster_id.serialize(writer)?;
        if !self.retired_slots.is_empty() {
            (RETIRED_SLOTS_TAG, &self.retired_slots).serialize(writer)?;
        }
        if !self.step_limits.is_empty() {
            (STEP_LIMITS_TAG, &self.step_limits).serialize(writer)?;
        }
        if !self.close_limits.is_empty() {
            (CLOSE_LIMITS_TAG, &self.close_limits).serialize(writer)?;
        }
        (&self.earlier_voters, &self.carried).serialize(writer)
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (cluster_id, mut count_bytes) = <(Digest, [u8; 4])>::deserialize_reader(reader)?;
        let mut retired_slots = BTreeSet::new();
        if count_bytes == RETIRED_SLOTS_TAG {
            (retired_slots, count_bytes) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let mut step_limits = BTreeMap::new();
        if count_bytes == STEP_LIMITS_TAG {
            (step_limits, count_bytes) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let mut close_limits = BTreeMap::new();
        if count_bytes == CLOSE_LIMITS_TAG {
            (close_limits, count_bytes) = BorshDeserialize::deserialize_reader(reader)?;
        }
        let (earlier_voters, carried) =
            BorshDeserialize::deserialize_reader(&mut count_bytes.as_slice().chain(reader))?;
        Ok(Self {
            cluster_id,
            earlier_voters,
            carried,
            retired_slots,
            step_limits,
            close_limits,
        })
    }
}

impl Manifest {
    /// Returns the secrets that the last rotation has carried, if there was one.
    pub fn get_carried_secrets(&self) -> Option<&Arc<CarriedSecrets>> {
        Some(&self.lineage.as_ref()?.carried)
    }
}

impl SlotState {
    /// Tells whether the slot is only reserved for a channel, or has one that is not ready.
    pub fn is_unopened(&self, limits: &Limits) -> bool {
        ![PAYMENT_SLOT, limits.allowance_slot].contains(&self.slot)
            && self.payments.allowances.is_none()
            && (self.channel.as_ref()).is_none_or(|channel| channel.phase == Phase::Opening)
    }

    /// Tells whether the slot has, or is reserved for, the payment table or an allowance table.
    pub fn is_table(&self, limits: &Limits) -> bool {
        self.channel.is_none() && !self.is_unopened(limits)
    }

    /// Lists the secrets that devices need for this state.
    pub fn list_carry_targets(&self) -> Vec<CarryTarget> {
        let points = self.points.iter().map(|point| CarryTarget {
            id: SecretId::Commitment(self.slot, point.number),
            point: point.point,
            terms: match &point.sharing {
                Sharing::Weighted(list) => Some(list.clone()),
                Sharing::Shamir(_) => None,
            },
        });
        self.keys.iter_carry_targets().chain(points).collect()
    }
}

impl Cluster {
    /// Tells whether a rotation of `previous` has produced this manifest.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        let lineage = self.manifest().lineage.as_ref();
        let last_voters = lineage.and_then(|lineage| lineage.earlier_voters.last());
        self.id() == previous.id() && last_voters.is_some_and(|last| last == previous.voters())
    }

    /// Returns the keys of `state`, with the share points of the current devices.
    pub fn resolve_slot_keys(&self, state: &SlotState) -> Arc<SlotKeys> {
        let carried = self.manifest().get_carried_secrets();
        let keys = carried.and_then(|carried| carried.find_slot_keys(&state.keys));
        keys.map_or_else(|| state.keys.clone(), Arc::new)
    }

    /// Returns `point` of `slot`, with the sharing that the current devices have.
    pub fn resolve_point<'a>(
        &self,
        slot: Slot,
        point: &'a CommitmentPoint,
    ) -> Cow<'a, CommitmentPoint> {
        let (carried, number) = (self.manifest().get_carried_secrets(), point.number);
        match carried.and_then(|carried| carried.find_share_points(PointId { slot, number })) {
            Some(share_points) => Cow::Owned(CommitmentPoint {
                sharing: Sharing::Shamir(share_points),
                ..*point
            }),
            None => Cow::Borrowed(point),
        }
    }

    /// Applies [`Self::resolve_slot_keys`] and [`Self::resolve_point`] to `state`. The result serves
    /// to check shares, and no longer has the certified digest.
    pub fn resolve_sharings(&self, state: &mut Arc<SlotState>) {
        if self.manifest().lineage.is_some() {
            let state = Arc::make_mut(state);
            state.keys = self.resolve_slot_keys(state);
            for point in &mut state.points {
                *point = Arc::new(self.resolve_point(state.slot, point).into_owned());
            }
        }
    }

    /// Tells whether an earlier roster may have revoked `commitment`. A state's last
    /// point is the one after its lowest unrevoked commitment. A resolved channel has no carried
    /// point, so each of its commitments counts as revoked.
    pub(crate) fn is_revoked_before_rotation(&self, commitment: &LocalCommitment) -> bool {
        let (slot, number) = (commitment.slot, commitment.content.number);
        match self.find_close_limit(slot) {
            Some(CloseLimit::MinNumber(min_number)) => return number < *min_number,
            Some(CloseLimit::Certificate(certificate)) => {
                return certificate.commitment.compute_id() != commitment.compute_id();
            }
            None => {}
        }
        (self.manifest().get_carried_secrets())
            .and_then(|carried| carried.find_last_number(slot))
            .is_some_and(|last_number| number < last_number.saturating_sub(1))
            || self.is_resolved_before_rotation(slot)
    }

    /// Returns the entry of `slot` in [`Lineage::close_limits`].
    pub fn find_close_limit(&self, slot: Slot) -> Option<&CloseLimit> {
        self.manifest().lineage.as_ref()?.close_limits.get(&slot)
    }

    /// Tells whether a rotation has voided `certificate`, which was valid before.
    pub fn is_void_certificate(&self, certificate: &Certificate) -> bool {
        let StepHeader { slot, sequence, .. } = certificate.header;
        (self.manifest().lineage.as_ref()).is_some_and(|lineage| {
            sequence == 0 && !self.is_carried_slot(slot)
                || (lineage.step_limits.keys()).any(|(_, table_slot)| *table_slot == slot)
        }) && certificate.verify(self).is_err()
    }

    /// Tells whether the current voters have certified a close of `slot` with `certificate`.
    fn has_certified_close(&self, slot: Slot, certificate: &CloseCertificate) -> bool {
        let commitment = certificate.commitment.compute_id();
        let (digest, votes) = match certificate.authority {
            CloseAuthority::Votes(ref votes) => (self.hash_statement(&commitment), votes),
            CloseAuthority::Ballot { ballot, ref votes } => {
                let commit = BallotCommit { ballot, commitment };
                (self.hash_statement(&commit), votes)
            }
            CloseAuthority::Recovery => return false,
        };
        commitment.slot == slot
            && (self.verify_quorum(&digest, votes, self.quorums().update)).is_ok()
    }

    /// Tells whether `slot` had a certified state at the last rotation.
    pub(crate) fn is_carried_slot(&self, slot: Slot) -> bool {
        (self.manifest().get_carried_secrets())
            .is_some_and(|carried| carried.0.contains_key(&SecretId::Slot(slot, 0)))
    }

    /// Yields the earlier rosters whose certificate on `header` counts, newest first.
    pub(crate) fn iter_certifying_rosters(
        &self,
        header: &StepHeader,
    ) -> impl Iterator<Item = &[PublicIdentity]> {
        let lineage =
            (self.manifest().lineage.iter()).filter(|_| self.is_carried_slot(header.slot));
        lineage.flat_map(|lineage| {
            // The rosters before one with a limit have certified no more than it.
            let rosters =
                (lineage.earlier_voters.iter().enumerate().rev()).take_while(|(index, _)| {
                    (lineage.step_limits.get(&(*index as u32, header.slot)))
                        .is_none_or(|step_count| header.sequence < *step_count)
                });
            rosters.map(|(_, voters)| &voters[..])
        })
    }

    /// Tells whether a rotation has carried the keys of `slot` without a point, as for a resolved or abandoned channel.
    pub fn is_resolved_before_rotation(&self, slot: Slot) -> bool {
        self.is_carried_slot(slot)
            && self.find_close_limit(slot).is_none()
            && (self.manifest().get_carried_secrets())
                .is_some_and(|carried| carried.find_last_number(slot).is_none())
    }

    /// Tells whether `slot` is one of [`Lineage::retired_slots`].
    pub fn is_retired_slot(&self, slot: Slot) -> bool {
        (self.manifest().lineage.as_ref())
            .is_some_and(|lineage| lineage.retired_slots.contains(&slot))
    }

    /// Checks the `seals` of all voters that continue, and returns what the next roster takes over.
    pub fn check_seals(&self, seals: &[(VoterIndex, &Seal)]) -> Result<CarryPlan, SealError> {
        self.check_seals_abandoning(seals, &[])
    }

    /// [`Self::check_seals`] with the operator's consent to sign no commitment of `abandoned_slots`
    /// again. That applies only to an unfunded channel for which no [`CloseLimit`] is safe.
    pub fn check_seals_abandoning(
        &self,
        seals: &[(VoterIndex, &Seal)],
        abandoned_slots: &[Slot],
    ) -> Result<CarryPlan, SealError> {
        let signer_count = usize::from(self.threshold().k());
        // A replaced voter states nothing, and K-1 others can omit a vote.
        let unstated_count = self.voters().len().saturating_sub(seals.len()) + signer_count - 1;
        let subtract_unstated = |quorum: usize| quorum.saturating_sub(unstated_count).max(1);
        let lineage = &self.manifest().lineage;
        let limits = VoteLimits {
            roster_index: (lineage.as_ref())
                .map_or(0, |lineage| lineage.earlier_voters.len() as u32),
            can_finish_steps: seals.len() >= self.quorums().update,
            signer_count,
            step_vote_count: subtract_unstated(self.quorums().update),
            close_vote_count: subtract_unstated(self.quorums().close),
        };
        let mut plan = CarryPlan::default();
        (plan.step_limits).extend(lineage.iter().flat_map(|lineage| &lineage.step_limits));
        (plan.retired_slots).extend(lineage.iter().flat_map(|lineage| &lineage.retired_slots));
        plan.close_limits =
            (lineage.as_ref()).map_or_else(BTreeMap::new, |lineage| lineage.close_limits.clone());
        let is_resolved = |slot| self.is_resolved_before_rotation(slot);
        let is_certified = |slot, certificate: &_| self.has_certified_close(slot, certificate);
        limits.check_seals(seals, abandoned_slots, is_resolved, is_certified, &mut plan)?;
        plan.targets.push(CarryTarget {
            id: SecretId::Wallet,
            point: self.manifest().wallet_key.public_key(),
            terms: None,
        });
        Ok(plan)
    }
}

/// K, and the fewest seals that list a vote if the old roster has a quorum of such votes.
struct VoteLimits {
    /// The old roster's index in the next [`Lineage::earlier_voters`].
    roster_index: u32,
    /// Whether the voters that continue are an update quorum. Otherwise the replaced ones count as
    /// compromised, so any K signers have included an honest one with the sealed states.
    can_finish_steps: bool,
    signer_count: usize,
    step_vote_count: usize,
    close_vote_count: usize,
}

impl VoteLimits {
    /// Adds each slot of `seals` to `plan`. `was_resolved` tells whether an earlier rotation found a slot resolved,
    /// and `is_certified` verifies a close certificate.
    fn check_seals(
        &self,
        seals: &[(VoterIndex, &Seal)],
        abandoned_slots: &[Slot],
        was_resolved: impl Fn(Slot) -> bool,
        is_certified: impl Fn(Slot, &CloseCertificate) -> bool,
        plan: &mut CarryPlan,
    ) -> Result<(), SealError> {
        if let Some((first, second)) = find_difference(seals, |seal| &seal.settings_digest) {
            return Err(SealError::DifferentSettings(first, second));
        }
        let absent = SlotSeal::default();
        for &slot in BTreeSet::from_iter(seals.iter().flat_map(|(_, seal)| seal.slots.keys())) {
            let seals = &Vec::from_iter(
                (seals.iter())
                    .map(|(voter, seal)| (*voter, seal.slots.get(&slot).unwrap_or(&absent))),
            );
            if let Some((first, second)) = find_difference(seals, |seal| &seal.state) {
                return Err(SealError::DifferentStates(first, second, slot));
            }
            // The next roster accepts no earlier certificate on a slot that is not carried.
            let Some((_, targets)) = &seals[0].1.state else {
                continue;
            };
            let resolving = list_voters(seals, |seal| seal.stage == SlotStage::Resolved);
            let is_key = |target: &&CarryTarget| matches!(target.id, SecretId::Slot(..));
            if resolving.len() >= self.signer_count {
                plan.close_limits.remove(&slot);
            }
            if was_resolved(slot)
                || resolving.len() >= self.signer_count
                || plan.close_limits.contains_key(&slot)
            {
                // Claims and closes need only the keys, and nobody has the secret of a wrong point.
                plan.targets.extend(targets.iter().filter(is_key).cloned());
                continue;
            }
            if let Err(error) = self.check_slot(slot, seals) {
                match seals[0].1.stage {
                    // A table cannot close, so a split vote on it would otherwise stop every rotation.
                    SlotStage::Table { step_count }
                        if find_difference(seals, |seal| &seal.stage).is_none() =>
                    {
                        (plan.step_limits).insert((self.roster_index, slot), step_count);
                    }
                    _ if plan.retired_slots.contains(&slot) || self.can_retire_slot(seals) => {
                        plan.retired_slots.insert(slot);
                    }
                    _ => {
                        let limit =
                            self.choose_close_limit(seals, |close| is_certified(slot, close));
                        let is_unfunded =
                            seals.iter().all(|(_, seal)| seal.get_unfunded().is_some());
                        match limit {
                            Some(limit) => drop(plan.close_limits.insert(slot, limit)),
                            // Without a point and a limit, the next roster treats it as resolved.
                            None if is_unfunded && abandoned_slots.contains(&slot) => {}
                            None => return Err(error),
                        }
                        plan.retired_slots.insert(slot);
                        plan.targets.extend(targets.iter().filter(is_key).cloned());
                        continue;
                    }
                }
            }
            plan.targets.extend_from_slice(targets);
        }
        Ok(())
    }

    /// A retired slot revokes nothing, and gets no step that could conflict with a hidden certificate.
    /// If the drain could have finished the step, it takes K seals with a vote, so that byzantine voters
    /// alone cannot end an opening.
    fn can_retire_slot(&self, seals: &[(VoterIndex, &SlotSeal)]) -> bool {
        let voters = list_voters(seals, |seal| seal.has_pending_step || seal.is_in_ballot);
        (voters.len() >= self.signer_count || !self.can_finish_steps)
            && (seals.iter()).all(|(_, seal)| {
                seal.stage == SlotStage::Unopened
                    || (seal.get_unfunded()).is_some_and(|unfunded| unfunded.is_unopened)
            })
    }

    /// Returns the commitments that the next roster can sign, if every seal shows the channel as unfunded.
    /// The node can still broadcast a funding that it has withheld, so every voter must accept one.
    fn choose_close_limit(
        &self,
        seals: &[(VoterIndex, &SlotSeal)],
        is_certified: impl Fn(&CloseCertificate) -> bool,
    ) -> Option<CloseLimit> {
        let stated: Vec<_> =
            (seals.iter().map(|(_, seal)| seal.get_unfunded())).collect::<Option<_>>()?;
        let newest_number = stated[0].newest_number?;
        if (stated.iter()).any(|other| other.newest_number != Some(newest_number)) {
            return None;
        }
        let ballot_count = list_voters(seals, |seal| seal.is_in_ballot).len();
        let merged_count = stated.iter().filter(|own| own.has_merged_step).count();
        if ballot_count.max(merged_count) < self.step_vote_count {
            return Some(CloseLimit::MinNumber(newest_number));
        }
        let min_number = stated.iter().map(|own| own.revoked_count).max()?;
        (stated.iter().flat_map(|own| &own.close_certificates))
            .find(|close| close.commitment.content.number >= min_number && is_certified(close))
            .map(|close| CloseLimit::Certificate(close.clone()))
    }

    fn check_slot(&self, slot: Slot, seals: &[(VoterIndex, &SlotSeal)]) -> Result<(), SealError> {
        let voters = list_voters(seals, |seal| seal.is_in_ballot);
        if voters.len() >= self.step_vote_count {
            return Err(SealError::Ballot(slot, voters));
        }
        let voters = list_voters(seals, |seal| seal.has_pending_step);
        if voters.len() >= self.step_vote_count {
            return Err(SealError::PendingStep(slot, voters));
        }
        for number in seals.iter().filter_map(|(_, seal)| seal.sign_watermark) {
            let voters = list_voters(seals, |seal| {
                seal.sign_watermark.is_some_and(|own| own <= number)
            });
            if (self.close_vote_count..seals.len()).contains(&voters.len()) {
                return Err(SealError::PartialClose(slot, voters));
            }
        }
        Ok(())
    }
}

fn list_voters(
    seals: &[(VoterIndex, &SlotSeal)],
    predicate: impl Fn(&SlotSeal) -> bool,
) -> VoterSet {
    let matching = seals.iter().filter(|(_, seal)| predicate(seal));
    matching.map(|(voter, _)| *voter).collect()
}

/// Returns two voters whose `items` differ in `get_field`.
fn find_difference<T, F: PartialEq>(
    items: &[(VoterIndex, &T)],
    get_field: impl Fn(&T) -> &F,
) -> Option<(VoterIndex, VoterIndex)> {
    let mut pairs = items.windows(2);
    let pair = pairs.find(|pair| get_field(pair[0].1) != get_field(pair[1].1))?;
    Some((pair[0].0, pair[1].0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of 3-of-5 with two witnesses, of which six voters continue.
    const LIMITS: VoteLimits = VoteLimits {
        roster_index: 0,
        can_finish_steps: true,
        signer_count: 3,
        step_vote_count: 2,
        close_vote_count: 2,
    };

    /// Checks six seals of slot 9, after `change` on each voter's.
    fn check_changed(change: impl Fn(VoterIndex, &mut SlotSeal)) -> Result<(), SealError> {
        let seals = Vec::from_iter((0..6).map(|voter| {
            let mut seal = Seal::default();
            let slot_seal = seal.slots.entry(9).or_default();
            slot_seal.state = Some(Default::default());
            change(voter, slot_seal);
            seal.slots.retain(|_, slot| *slot != SlotSeal::default());
            seal
        }));
        let seals = Vec::from_iter((0..).zip(&seals));
        LIMITS.check_seals(
            &seals,
            &[],
            |_| false,
            |_, _| false,
            &mut CarryPlan::default(),
        )
    }

    #[test]
    fn state_that_one_voter_lacks_is_refused() {
        let result = check_changed(|voter, seal| seal.state = (voter > 0).then(Default::default));
        assert_eq!(result, Err(SealError::DifferentStates(0, 1, 9)));
    }

    #[test]
    fn votes_are_refused_once_they_could_be_part_of_a_quorum() {
        for (count, is_refused) in [(1, false), (2, true), (6, true)] {
            let voters = VoterSet::from_iter(0..count);
            let result = check_changed(|voter, seal| seal.has_pending_step = voter < count);
            assert_eq!(
                result.err(),
                is_refused.then_some(SealError::PendingStep(9, voters))
            );
            let result = check_changed(|voter, seal| seal.is_in_ballot = voter < count);
            assert_eq!(
                result.err(),
                is_refused.then_some(SealError::Ballot(9, voters))
            );
        }
    }

    #[test]
    fn possible_close_must_be_on_every_voter() {
        for (count, is_refused) in [(1, false), (2, true), (5, true), (6, false)] {
            let expected = is_refused.then_some(SealError::PartialClose(9, (0..count).collect()));
            for other_watermark in [None, Some(5)] {
                let result = check_changed(|voter, seal| {
                    seal.sign_watermark = if voter < count {
                        Some(4)
                    } else {
                        other_watermark
                    }
                });
                assert_eq!(result.err(), expected);
            }
        }
    }

    #[test]
    fn channel_counts_as_resolved_only_with_k_seals() {
        for count in [2, 3] {
            let result = check_changed(|voter, seal| {
                seal.is_in_ballot = true;
                if voter < count {
                    seal.stage = SlotStage::Resolved;
                }
            });
            assert_eq!(result.is_ok(), count == 3);
        }
    }

    #[test]
    fn slot_is_retired_only_with_k_votes_and_no_active_seal() {
        for (vote_count, unopened_count, is_accepted) in
            [(3, 6, true), (2, 6, false), (6, 5, false)]
        {
            let result = check_changed(|voter, seal| {
                seal.has_pending_step = voter < vote_count;
                if voter < unopened_count {
                    seal.stage = SlotStage::Unopened;
                }
            });
            assert_eq!(result.is_ok(), is_accepted);
        }
    }

    #[test]
    fn lineage_without_retired_slots_keeps_its_encoding() {
        let earlier_voters = vec![Vec::<PublicIdentity>::new()];
        let bytes =
            borsh::to_vec(&([7_u8; 32], earlier_voters, CarriedSecrets::default())).unwrap();
        let mut lineage: Lineage = borsh::from_slice(&bytes).unwrap();
        assert_eq!(borsh::to_vec(&lineage).unwrap(), bytes);
        for (is_retired, has_limit) in [(true, false), (false, true), (true, true)] {
            lineage.retired_slots = is_retired.then_some(9).into_iter().collect();
            lineage.step_limits = has_limit.then_some(((0, 3), 5)).into_iter().collect();
            let close_limit = is_retired.then_some((9, CloseLimit::MinNumber(2)));
            lineage.close_limits = close_limit.into_iter().collect();
            let bytes = borsh::to_vec(&lineage).unwrap();
            assert_eq!(borsh::from_slice::<Lineage>(&bytes).unwrap(), lineage);
        }
    }
}
