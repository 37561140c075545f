//! The heights by which HTLCs must be resolved.

use super::htlcs::Htlc;
use super::{Chain, Direction, Model, format_key};
use crate::{Property, Violation};

/// A forward must be timed out within half of `min_expiry_gap_blocks`.
const TIMEOUT_BLOCKS: u32 = 17;
/// The blocks that a close and a claim may take.
const CLAIM_BLOCKS: u32 = 13;
/// The blocks after its expiry at which a watchtower closes for an HTLC that we have offered.
const CLOSE_DELAY_BLOCKS: u32 = 4;
/// The blocks after that expiry by which a claim has reached its cap, with the widest expiry gap.
const CAP_DELAY_BLOCKS: u32 = 19;
/// The blocks within which a close and a claim confirm if no miner or fault delays them.
const CALM_CLAIM_BLOCKS: u32 = 6;

/// What a resolver of ours could do before a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Defence {
    /// It could read the ledger, sign, and pay any feerate of the run.
    Contested,
    /// The block also took every transaction of the mempool, and no fault preceded it.
    Calm,
}

impl Model {
    pub fn record_defence(&mut self, height: u32, defence: Defence) {
        self.defences.insert(height, defence);
    }

    /// Records that a reorganization replaces the blocks from `height` on.
    pub fn forget_defences(&mut self, height: u32) {
        self.defences.split_off(&height);
    }

    /// Tells whether a resolver must act at `height`, to have `margin_blocks` before an incoming HTLC
    /// expires, or to time out an offered one long before its incoming HTLC does.
    pub fn has_due_htlc(&self, chain: &Chain, height: u32, margin_blocks: u32) -> bool {
        (self.list_unresolved_htlcs(chain).iter()).any(|htlc| match htlc.direction {
            Direction::Incoming => htlc.terms.expiry <= height + margin_blocks,
            Direction::Outgoing => htlc.terms.expiry + CAP_DELAY_BLOCKS <= height,
        })
    }

    /// Tells whether a channel that `chain` has not closed has an offer that has expired at `height`.
    pub fn has_expired_offer(&self, chain: &Chain, height: u32) -> bool {
        self.list_unresolved_htlcs(chain).iter().any(|htlc| {
            htlc.direction == Direction::Outgoing
                && htlc.terms.expiry + 2 < height
                && chain
                    .find_spend(self.channels[&htlc.channel].funding_outpoint)
                    .is_none()
        })
    }

    /// Requires that the output of each expired offer was spent as soon as a resolver had enough blocks.
    pub(super) fn check_timeouts(&self, chain: &Chain) -> Result<(), Violation> {
        for htlc in self.htlcs.iter().filter(|htlc| {
            htlc.direction == Direction::Outgoing
                && !(htlc.is_ended || htlc.is_failed || htlc.fulfilled_at.is_some())
                && !self.is_small(htlc.terms.amount_msat)
        }) {
            let Some(outpoint) = self.find_output(chain, htlc) else {
                continue;
            };
            let spend_height = chain
                .find_spend(outpoint)
                .map_or(u32::MAX, |(_, height)| *height);
            let expiry = htlc.terms.expiry;
            let deadlines = [
                self.find_defended_height(
                    expiry + CLOSE_DELAY_BLOCKS,
                    Defence::Calm,
                    CALM_CLAIM_BLOCKS,
                ),
                self.find_defended_height(
                    expiry + CAP_DELAY_BLOCKS,
                    Defence::Contested,
                    CLAIM_BLOCKS,
                ),
            ];
            Property::Deadline.require(
                deadlines.iter().flatten().all(|deadline| spend_height <= *deadline),
                format_args!(
                    "offer {} of {} expired at {expiry}, and was spent at {spend_height}, after one of the deadlines {deadlines:?}",
                    format_key(&htlc.terms.hash),
                    format_key(&htlc.channel),
                ),
            )?;
        }
        Ok(())
    }

    /// Returns the last of the first `block_count` consecutive blocks above `height` that had `min_defence`.
    fn find_defended_height(
        &self,
        height: u32,
        min_defence: Defence,
        block_count: u32,
    ) -> Option<u32> {
        let mut heights = self
            .defences
            .range(height + block_count..)
            .map(|(last, _)| *last);
        heights.find(|last| {
            (last + 1 - block_count..=*last)
                .all(|height| self.defences.get(&height) >= Some(&min_defence))
        })
    }

    pub fn count_htlcs_of_fullest_channel(&self) -> usize {
        let count_htlcs = |key| {
            (self.htlcs.iter())
                .filter(|htlc| htlc.channel == key && !htlc.is_ended)
                .count()
        };
        self.channels
            .keys()
            .copied()
            .map(count_htlcs)
            .max()
            .unwrap_or(0)
    }

    /// Requires that each forward that is not small was resolved in time, if its last blocks follow
    /// `first_height`. Returns the number of HTLCs that needed a claim.
    pub fn check_claim_deadlines(
        &self,
        chain: &Chain,
        first_height: u32,
    ) -> Result<u64, Violation> {
        let mut claim_count = 0;
        for htlc in self.htlcs.iter().filter(|htlc| !htlc.is_ended) {
            let (hash, amount_msat) = (htlc.terms.hash, htlc.terms.amount_msat);
            let deadline = match htlc.direction {
                _ if self.is_small(amount_msat)
                    || self.find_forward(hash, amount_msat).is_none() =>
                {
                    continue;
                }
                _ if htlc.is_failed || htlc.fulfilled_at.is_some() => continue,
                Direction::Outgoing => htlc.terms.expiry + TIMEOUT_BLOCKS,
                Direction::Incoming if self.is_forward_claimed(chain, htlc) => htlc.terms.expiry,
                Direction::Incoming => continue,
            };
            let channel = &self.channels[&htlc.channel];
            let outpoint = self
                .find_output(chain, htlc)
                .unwrap_or(channel.funding_outpoint);
            let height = chain.find_spend(outpoint).map(|(_, height)| *height);
            Property::Balance.require(
                deadline < first_height + CLAIM_BLOCKS || channel.is_breached || height.is_some_and(|height| height <= deadline),
                format_args!(
                    "the {:?} HTLC {} of {amount_msat} msat has a guaranteed feerate and the deadline {deadline}, but its spend is at {height:?}",
                    htlc.direction,
                    format_key(&hash),
                ),
            )?;
            claim_count += 1;
        }
        Ok(claim_count)
    }

    /// Tells whether the forward of `incoming` is paid in `chain`.
    fn is_forward_claimed(&self, chain: &Chain, incoming: &Htlc) -> bool {
        (self
            .list_htlcs(incoming.terms.hash, Direction::Outgoing)
            .iter())
        .any(|outgoing| {
            let is_closed = chain
                .find_spend(self.channels[&outgoing.channel].funding_outpoint)
                .is_some();
            outgoing.terms.amount_msat == incoming.terms.amount_msat
                && (is_closed || outgoing.is_ended)
                && self.get_outcome(chain, outgoing) == super::htlcs::Outcome::Paid
        })
    }
}
