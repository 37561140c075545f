//! The HTLCs that the peers have seen, and who ends up with each.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::opcodes::all::OP_CLTV;
use bitcoin::script::Instruction;
use bitcoin::{OutPoint, TxIn};

use super::{Chain, ChannelKey, Model, PaymentHash, format_key, require_answer};
use crate::{Property, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    /// From a peer to us.
    Incoming,
    Outgoing,
}

/// The content of `update_add_htlc`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HtlcTerms {
    pub id: u64,
    pub hash: PaymentHash,
    pub amount_msat: u64,
    pub expiry: u32,
}

#[derive(Debug)]
pub(super) struct Htlc {
    pub channel: ChannelKey,
    pub direction: Direction,
    pub terms: HtlcTerms,
    pub added_at: u64,
    /// When its receiver first sent the preimage.
    pub fulfilled_at: Option<u64>,
    /// Whether the node has sent `revoke_and_ack` on the channel since `fulfilled_at`.
    is_fulfillment_acknowledged: bool,
    /// Whether the receiver's last message on it was a failure.
    pub is_failed: bool,
    /// Whether no unrevoked commitment has it.
    pub is_ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Paid,
    Unpaid,
    /// The peer has broadcast a revoked commitment, so the penalty decides.
    Breached,
}

impl Model {
    /// Records `update_add_htlc`, which may be a retransmission or reuse the id of a dropped one.
    pub fn add_htlc(
        &mut self,
        channel: ChannelKey,
        direction: Direction,
        terms: HtlcTerms,
    ) -> Result<(), Violation> {
        if let Some(earlier) = self.find_htlc(channel, direction, terms.id) {
            earlier.is_ended = earlier.terms != terms;
            if earlier.terms == terms {
                return Ok(());
            }
        }
        let added_at = self.advance_clock();
        self.htlcs.push(Htlc {
            channel,
            direction,
            terms,
            added_at,
            fulfilled_at: None,
            is_fulfillment_acknowledged: false,
            is_failed: false,
            is_ended: false,
        });
        match direction {
            Direction::Incoming => Ok(()),
            Direction::Outgoing => self.check_offer(channel, terms),
        }
    }

    /// Records `update_fulfill_htlc`, or with `is_failed` a failure.
    pub fn remove_htlc(
        &mut self,
        channel: ChannelKey,
        direction: Direction,
        id: u64,
        is_failed: bool,
    ) -> Result<(), Violation> {
        let now = self.advance_clock();
        let Some(htlc) = self.find_htlc(channel, direction, id) else {
            let detail = format_args!(
                "channel {} has no HTLC {id} to remove",
                format_key(&channel)
            );
            return Err(Property::Answer.build_violation(detail));
        };
        htlc.is_failed = is_failed;
        htlc.fulfilled_at = htlc.fulfilled_at.or((!is_failed).then_some(now));
        let (terms, is_revealed) = (htlc.terms, htlc.fulfilled_at.is_some());
        if direction == Direction::Outgoing || !is_revealed {
            return Ok(());
        }
        let name = format_key(&terms.hash);
        require_answer(
            !is_failed,
            format_args!("the node failed an HTLC of {name} after sending its preimage"),
        )?;
        require_answer(
            !self.late_parts_msat.contains(&terms.amount_msat),
            format_args!("the node fulfilled a part of {name} that it had no time to claim"),
        )
    }

    /// Records the node's `revoke_and_ack` on `channel`.
    pub fn record_node_revocation(&mut self, channel: ChannelKey) {
        for htlc in self.htlcs.iter_mut().filter(|htlc| htlc.channel == channel) {
            htlc.is_fulfillment_acknowledged = htlc.fulfilled_at.is_some();
        }
    }

    /// Records that `channel` is idle, with only the HTLCs `pending`.
    pub fn record_idle_channel(&mut self, channel: ChannelKey, pending: &[(Direction, u64)]) {
        for htlc in self.htlcs.iter_mut().filter(|htlc| htlc.channel == channel) {
            htlc.is_ended |= !pending.contains(&(htlc.direction, htlc.terms.id));
        }
    }

    /// Tells whether `channel` has ever had an HTLC of `value_sat`.
    pub fn has_htlc_of(&self, channel: ChannelKey, value_sat: u64) -> bool {
        (self.htlcs.iter())
            .any(|htlc| (htlc.channel, htlc.terms.amount_msat / 1000) == (channel, value_sat))
    }

    /// Returns the highest expiry of an HTLC that may be pending, and that `chain` has not resolved.
    pub fn find_last_expiry(&self, chain: &Chain) -> Option<u32> {
        (self.list_unresolved_htlcs(chain).iter())
            .map(|htlc| htlc.terms.expiry)
            .max()
    }

    /// Returns the number and the total of the HTLCs that may be pending, and that `chain` has not resolved.
    pub fn sum_unresolved_htlcs_msat(&self, chain: &Chain) -> (usize, u64) {
        let htlcs = self.list_unresolved_htlcs(chain);
        (
            htlcs.len(),
            htlcs.iter().map(|htlc| htlc.terms.amount_msat).sum(),
        )
    }

    pub(super) fn list_unresolved_htlcs(&self, chain: &Chain) -> Vec<&Htlc> {
        let is_unresolved = |htlc: &&Htlc| {
            let funding_outpoint = self.channels[&htlc.channel].funding_outpoint;
            let find_outpoint = || self.find_output(chain, htlc).unwrap_or(funding_outpoint);
            !htlc.is_ended && chain.find_spend(find_outpoint()).is_none()
        };
        self.htlcs.iter().filter(is_unresolved).collect()
    }

    pub(super) fn list_htlcs(&self, hash: PaymentHash, direction: Direction) -> Vec<&Htlc> {
        let is_listed = |htlc: &&Htlc| htlc.terms.hash == hash && htlc.direction == direction;
        self.htlcs.iter().filter(is_listed).collect()
    }

    pub(super) fn get_outcome(&self, chain: &Chain, htlc: &Htlc) -> Outcome {
        let is_paid = match self.find_output(chain, htlc) {
            Some(_) if self.channels[&htlc.channel].is_breached => return Outcome::Breached,
            Some(_) if self.is_claimed(chain, htlc) => true,
            Some(output) if chain.find_spending_input(output).is_some_and(is_timeout) => false,
            None if self.is_fulfillment_void(chain, htlc) => false,
            // Any other output is a balance that has the same value.
            _ => htlc.fulfilled_at.is_some() && !htlc.is_failed,
        };
        let is_punished =
            self.channels[&htlc.channel].is_breached && htlc.direction == Direction::Incoming;
        match is_paid {
            true => Outcome::Paid,
            false if is_punished => Outcome::Breached,
            false => Outcome::Unpaid,
        }
    }

    /// Tells whether a revoked commitment closed the channel of the outgoing `htlc`, whose fulfillment
    /// the node never acknowledged. No balance of that commitment can include the payment.
    fn is_fulfillment_void(&self, chain: &Chain, htlc: &Htlc) -> bool {
        let channel = &self.channels[&htlc.channel];
        htlc.direction == Direction::Outgoing
            && !htlc.is_fulfillment_acknowledged
            && (chain.find_spend(channel.funding_outpoint))
                .is_some_and(|(close, _)| channel.revoked_txids.contains(&close.compute_txid()))
    }

    /// Tells whether the preimage of `htlc` was in a message or a claim of it.
    pub(super) fn is_revealed(&self, chain: &Chain, htlc: &Htlc) -> bool {
        htlc.fulfilled_at.is_some() || self.is_claimed(chain, htlc)
    }

    pub(super) fn sum_htlcs_sat(&self, chain: &Chain) -> i64 {
        let compute_income_msat = |htlc: &Htlc| {
            let amount_msat = htlc.terms.amount_msat as i64;
            let is_small = self.is_small(htlc.terms.amount_msat);
            match (htlc.direction, self.get_outcome(chain, htlc)) {
                (Direction::Incoming, Outcome::Paid) if !is_small => amount_msat,
                (Direction::Incoming, _) => 0,
                (Direction::Outgoing, Outcome::Unpaid) if !is_small => 0,
                (Direction::Outgoing, _) => -amount_msat,
            }
        };
        self.htlcs.iter().map(compute_income_msat).sum::<i64>() / 1000
    }

    fn find_htlc(
        &mut self,
        channel: ChannelKey,
        direction: Direction,
        id: u64,
    ) -> Option<&mut Htlc> {
        (self.htlcs.iter_mut())
            .rfind(|htlc| (htlc.channel, htlc.direction, htlc.terms.id) == (channel, direction, id))
    }

    pub(super) fn is_claimed(&self, chain: &Chain, htlc: &Htlc) -> bool {
        let input =
            (self.find_output(chain, htlc)).and_then(|output| chain.find_spending_input(output));
        let mut elements = input.into_iter().flat_map(|input| input.witness.iter());
        elements.any(|element| sha256::Hash::hash(element).to_byte_array() == htlc.terms.hash)
    }

    /// Finds the output of `htlc` on its channel's confirmed commitment, by its value. Only the repeated
    /// parts of one payment share a value, and those that have not failed get the outputs first.
    pub(super) fn find_output(&self, chain: &Chain, htlc: &Htlc) -> Option<OutPoint> {
        let (close, _) = chain.find_spend(self.channels[&htlc.channel].funding_outpoint)?;
        let value_sat = htlc.terms.amount_msat / 1000;
        let get_rank = |htlc: &Htlc| (!htlc.is_ended, !htlc.is_failed, htlc.added_at);
        let precedes = |other: &&Htlc| {
            (other.channel, other.terms.amount_msat / 1000) == (htlc.channel, value_sat)
                && get_rank(other) > get_rank(htlc)
        };
        let (vout, _) = ((0..).zip(&close.output))
            .filter(|(_, output)| output.value.to_sat() == value_sat)
            .nth(self.htlcs.iter().filter(precedes).count())?;
        Some(OutPoint::new(close.compute_txid(), vout))
    }
}

/// Tells whether `input`, which has no preimage, has both parties' signatures or an absolute lock time.
fn is_timeout(input: &TxIn) -> bool {
    input.witness.len() == 4
        || input.witness.taproot_leaf_script().is_some_and(|leaf| {
            (leaf.script.instructions())
                .any(|instruction| instruction == Ok(Instruction::Op(OP_CLTV)))
        })
}
