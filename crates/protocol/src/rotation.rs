//! What a rotation passes from one roster to the next, and when that is safe.
//!
//! Every voter that continues states its records in a [`Seal`], and casts no vote afterward. The
//! rotation proceeds only if each of them has whatever the old roster may have decided.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{
    CarriedSecrets, CarryTarget, Digest, PointId, PublicIdentity, SecretId, SlotKeys, VoterSet,
};

use crate::{Cluster, CommitmentPoint, Epoch, Manifest, Sharing, Slot, SlotState, VoterIndex};

/// What a manifest inherits from those before it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The id under the first manifest.
    pub cluster_id: Digest,
    /// The voters of each earlier roster, oldest first. Their certificates and recorded acts stay valid.
    pub earlier_voters: Vec<Vec<PublicIdentity>>,
    /// The secrets that existed at the last rotation.
    pub carried: Arc<CarriedSecrets>,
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
    /// Whether its ledger shows the channel as closed, with nothing left to punish.
    pub is_resolved: bool,
}

/// Why the records of the voters allow no rotation now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The voter has lost its store.
    #[error("this voter has lost its state; start it, and let it catch up")]
    LostState,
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

impl Manifest {
    /// Returns the secrets that the last rotation has carried, if there was one.
    pub fn get_carried_secrets(&self) -> Option<&Arc<CarriedSecrets>> {
        Some(&self.lineage.as_ref()?.carried)
    }
}

impl SlotState {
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

    /// Tells whether an earlier roster has revoked commitment `number` of `slot`. A state's last
    /// point is the one after its lowest unrevoked commitment.
    pub(crate) fn is_revoked_before_rotation(&self, slot: Slot, number: u64) -> bool {
        (self.manifest().get_carried_secrets())
            .and_then(|carried| carried.find_last_number(slot))
            .is_some_and(|last_number| number < last_number.saturating_sub(1))
    }

    /// Checks the `seals` of all voters that continue, and returns the secrets to carry.
    pub fn check_seals(
        &self,
        seals: &[(VoterIndex, &Seal)],
    ) -> Result<Vec<CarryTarget>, SealError> {
        let signer_count = usize::from(self.threshold().k());
        // A replaced voter states nothing, and K-1 others can omit a vote.
        let unstated_count = self.voters().len().saturating_sub(seals.len()) + signer_count - 1;
        let subtract_unstated = |quorum: usize| quorum.saturating_sub(unstated_count).max(1);
        let limits = VoteLimits {
            signer_count,
            step_vote_count: subtract_unstated(self.quorums().update),
            close_vote_count: subtract_unstated(self.quorums().close),
        };
        let mut targets = limits.check_seals(seals)?;
        targets.push(CarryTarget {
            id: SecretId::Wallet,
            point: self.manifest().wallet_key.public_key(),
            terms: None,
        });
        Ok(targets)
    }
}

/// K, and the fewest seals that list a vote if the old roster has a quorum of such votes.
struct VoteLimits {
    signer_count: usize,
    step_vote_count: usize,
    close_vote_count: usize,
}

impl VoteLimits {
    fn check_seals(&self, seals: &[(VoterIndex, &Seal)]) -> Result<Vec<CarryTarget>, SealError> {
        if let Some((first, second)) = find_difference(seals, |seal| &seal.settings_digest) {
            return Err(SealError::DifferentSettings(first, second));
        }
        let (mut targets, absent) = (Vec::new(), SlotSeal::default());
        for &slot in BTreeSet::from_iter(seals.iter().flat_map(|(_, seal)| seal.slots.keys())) {
            let slot_seals = Vec::from_iter(
                (seals.iter())
                    .map(|(voter, seal)| (*voter, seal.slots.get(&slot).unwrap_or(&absent))),
            );
            self.check_slot(slot, &slot_seals)?;
            targets.extend((slot_seals[0].1.state.iter()).flat_map(|(_, targets)| targets.clone()));
        }
        Ok(targets)
    }

    fn check_slot(&self, slot: Slot, seals: &[(VoterIndex, &SlotSeal)]) -> Result<(), SealError> {
        if let Some((first, second)) = find_difference(seals, |seal| &seal.state) {
            return Err(SealError::DifferentStates(first, second, slot));
        }
        let list_voters = |predicate: &dyn Fn(&SlotSeal) -> bool| -> VoterSet {
            let matching = seals.iter().filter(|(_, seal)| predicate(seal));
            matching.map(|(voter, _)| *voter).collect()
        };
        if list_voters(&|seal| seal.is_resolved).len() >= self.signer_count {
            return Ok(());
        }
        let voters = list_voters(&|seal| seal.is_in_ballot);
        if voters.len() >= self.step_vote_count {
            return Err(SealError::Ballot(slot, voters));
        }
        let voters = list_voters(&|seal| seal.has_pending_step);
        if voters.len() >= self.step_vote_count {
            return Err(SealError::PendingStep(slot, voters));
        }
        for number in seals.iter().filter_map(|(_, seal)| seal.sign_watermark) {
            let voters = list_voters(&|seal| seal.sign_watermark.is_some_and(|own| own <= number));
            if (self.close_vote_count..seals.len()).contains(&voters.len()) {
                return Err(SealError::PartialClose(slot, voters));
            }
        }
        Ok(())
    }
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
        signer_count: 3,
        step_vote_count: 2,
        close_vote_count: 2,
    };

    /// Checks six seals of slot 9, after `change` on each voter's.
    fn check_changed(change: impl Fn(VoterIndex, &mut SlotSeal)) -> Result<(), SealError> {
        let seals = Vec::from_iter((0..6).map(|voter| {
            let mut seal = Seal::default();
            change(voter, seal.slots.entry(9).or_default());
            seal.slots.retain(|_, slot| *slot != SlotSeal::default());
            seal
        }));
        (LIMITS.check_seals(&Vec::from_iter((0..).zip(&seals)))).map(drop)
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
                (seal.is_in_ballot, seal.is_resolved) = (true, voter < count)
            });
            assert_eq!(result.is_ok(), count == 3);
        }
    }
}
