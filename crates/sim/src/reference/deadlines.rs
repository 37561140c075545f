//! The heights by which the HTLCs of a forward must be resolved.

use super::htlcs::Htlc;
use super::{Chain, Direction, Model, format_key};
use crate::{Property, Violation};

/// A forward must be timed out within half of `min_expiry_gap_blocks`.
const TIMEOUT_BLOCKS: u32 = 17;
/// The blocks that a close and a claim may take.
const CLAIM_BLOCKS: u32 = 13;

impl Model {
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
