//! A device's statements on public points, and its check of claimed secrets.

use std::collections::BTreeMap;

use lnquorum_crypto::{Digest, KeyKind, KeyLabel, Point, PointId, TermList};

use super::{Reply, Voter};
use crate::point::hash_checked_sum;
use crate::{
    InvalidRequest, MAX_CLAIM_COUNT, MAX_PAYMENT_POINT_COUNT, MAX_POINT_COUNT,
    MAX_SLOT_POINT_COUNT, Refusal, Response, Rule, SecretClaim, Slot, SlotState, SlotStatement,
    StateSource, TermStatement, Verdict,
};

/// The most digests that are cached for later votes: the queues of 130,000 idle channels. A miss
/// costs only the points' computation.
const TERM_POINT_CACHE_CAPACITY: usize = 524_288;

/// The digest of this device's term points, or of a checked sum, by slot and commitment number.
#[derive(Default)]
pub(super) struct TermPointCache {
    digests: BTreeMap<(Slot, u64), Digest>,
    /// Evictions cycle through the keys, so that no slot misses every time.
    evicted_key: (Slot, u64),
}

impl TermPointCache {
    fn insert_digest(&mut self, PointId { slot, number }: PointId, digest: Digest) {
        self.digests.insert((slot, number), digest);
        if self.digests.len() > TERM_POINT_CACHE_CAPACITY
            && let Some((&key, _)) =
                (self.digests.range(self.evicted_key..).chain(&self.digests)).next()
        {
            self.digests.remove(&key);
            self.evicted_key = key;
        }
    }
}

impl Voter {
    pub(super) fn state_term_points(&self, ids: &[PointId]) -> Result<Reply, Refusal> {
        Rule::CommitmentPoint.require_at_most("point count", ids.len(), MAX_POINT_COUNT)?;
        let keys = self.get_group_keys()?;
        let statements =
            (ids.iter().zip(keys.compute_term_point_batch(ids))).map(|(&id, points)| {
                let PointId { slot, number } = id;
                // A point that was certified without this device's vote has left its digest behind.
                if let Some(certified) = self.get_certified(slot) {
                    self.take_term_digest(slot, certified.state.revoked_count + 1);
                }
                let digest = points.compute_digest();
                self.term_points.lock().insert_digest(id, digest);
                TermStatement {
                    slot,
                    number,
                    points,
                }
            });
        Ok(self.attest_statements(statements.collect(), Response::TermPoints))
    }

    /// Makes the curve operations of a later vote on each of `lists`, and returns their sums.
    pub(super) fn sum_terms(&self, lists: &[(PointId, TermList)]) -> Result<Vec<Point>, Refusal> {
        Rule::CommitmentPoint.require_at_most("point count", lists.len(), MAX_POINT_COUNT)?;
        let keys = self.get_group_keys()?;
        let inputs = Vec::from_iter(lists.iter().map(|(id, list)| {
            let cache = self.term_points.lock();
            (*id, list, cache.digests.get(&(id.slot, id.number)).copied())
        }));
        let sums = keys.check_and_sum_terms(&inputs)?;
        for ((id, list), sum) in lists.iter().zip(&sums) {
            let digest = hash_checked_sum(*id, list, sum);
            self.term_points.lock().insert_digest(*id, digest);
        }
        Ok(sums)
    }

    /// Returns the cached digest of point `number`, and evicts it and the slot's earlier ones.
    pub(super) fn take_term_digest(&self, slot: Slot, number: u64) -> Option<Digest> {
        let (key, digest) = self
            .term_points
            .lock()
            .digests
            .extract_if((slot, 0)..=(slot, number), |_, _| true)
            .last()?;
        (key == (slot, number)).then_some(digest)
    }

    pub(super) fn state_slot_points(&self, first_slot: Slot, count: u32) -> Result<Reply, Refusal> {
        let keys = self.get_group_keys()?;
        Rule::KeySlot.require_at_most("count", count, MAX_SLOT_POINT_COUNT)?;
        let slots = first_slot..first_slot.saturating_add(count);
        let statements = slots.map(|slot| SlotStatement {
            slot,
            points: keys.compute_slot_share_points(slot),
        });
        Ok(self.attest_statements(statements.collect(), Response::SlotPoints))
    }

    pub(super) fn compute_payment_points(
        &self,
        first_slot: Slot,
        count: u32,
    ) -> Result<Vec<Point>, Refusal> {
        let keys = self.get_group_keys()?;
        Rule::KeySlot.require_at_most("count", count, MAX_PAYMENT_POINT_COUNT)?;
        let slots = first_slot..first_slot.saturating_add(count);
        let labels = slots.map(|slot| KeyLabel::Slot(slot, KeyKind::Payment));
        Ok(labels
            .map(|label| keys.compute_share_point(label))
            .collect())
    }

    /// Checks each claim against a certified point, never by producing the secret.
    pub(super) fn check_secrets(&self, claims: &[SecretClaim]) -> Result<Vec<Verdict>, Refusal> {
        drop(self.lock_for_update()?);
        if claims.len() > MAX_CLAIM_COUNT {
            return Err(Refusal::Invalid(InvalidRequest::ClaimCount {
                count: claims.len(),
            }));
        }
        let check_claim = |claim: &SecretClaim| {
            self.get_certified(claim.slot)
                .map_or(Verdict::Future, |certified| {
                    judge_claim(&certified.state, claim)
                })
        };
        Ok(claims.iter().map(check_claim).collect())
    }
}

fn judge_claim(state: &SlotState, claim: &SecretClaim) -> Verdict {
    let earlier_point = state
        .earlier_point
        .filter(|_| state.revoked_count.checked_sub(2) == Some(claim.number));
    match state
        .get_point(claim.number)
        .map(|point| point.point)
        .or(earlier_point)
    {
        Some(point) if point.matches_secret(&claim.secret.0) => Verdict::Valid,
        Some(_) => Verdict::Invalid,
        None if claim.number < state.revoked_count => Verdict::Old,
        None => Verdict::Future,
    }
}
