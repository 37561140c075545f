//! The rules of forwards, invoices and our own payments.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::hex::FromHex;

use super::htlcs::{Htlc, Outcome};
use super::{
    Answer, Chain, ChannelKey, Direction, HtlcTerms, Model, PaymentHash, Subject, format_key,
    require_answer,
};
use crate::{Property, Violation};

/// What the HTLCs of one hash are for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Forward,
    Invoice { amount_msat: u64 },
    Payment { amount_msat: u64, is_approved: bool },
}

/// The outgoing HTLC that an incoming one with the same hash and amount asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ForwardTerms {
    pub hash: PaymentHash,
    pub outgoing: ChannelKey,
    pub amount_msat: u64,
    pub expiry: u32,
}

const SUSPENSION_REASON: &str = "began after a suspension was done";

impl Model {
    pub fn add_purpose(&mut self, hash: PaymentHash, purpose: Purpose) {
        if self.purposes.insert(hash, purpose).is_none() && self.is_suspended {
            self.forbid_offer(hash, SUSPENSION_REASON);
        }
    }

    pub fn add_forward(&mut self, terms: ForwardTerms) {
        self.add_purpose(terms.hash, Purpose::Forward);
        self.forwards.push(terms);
    }

    pub fn find_forward(&self, hash: PaymentHash, amount_msat: u64) -> Option<ForwardTerms> {
        (self.forwards.iter().copied())
            .find(|forward| (forward.hash, forward.amount_msat) == (hash, amount_msat))
    }

    pub fn get_purpose(&self, hash: PaymentHash) -> Option<Purpose> {
        self.purposes.get(&hash).copied()
    }

    /// Requires that the node never offers `hash`, which `reason` describes.
    pub fn forbid_offer(&mut self, hash: PaymentHash, reason: &'static str) {
        self.forbidden_offers.insert(hash, reason);
    }

    /// Call it with true once a suspension is done, and with false before a resumption starts.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
        (self.forbidden_offers).retain(|_, reason| is_suspended || *reason != SUSPENSION_REASON);
    }

    /// Tells whether the last call for payment `hash` has failed, and each of its parts with it.
    pub fn has_failed_entirely(&self, hash: PaymentHash) -> bool {
        self.find_final_failure(&Subject::Payment(hash)).is_some()
            && (self.list_htlcs(hash, Direction::Outgoing).iter())
                .all(|part| part.is_ended && part.fulfilled_at.is_none())
    }

    /// Tells whether a host may have been lost with the only record of how a part of the payment
    /// `subject` ended. A claim in `chain` is a record that every host has.
    pub fn may_lack_outcome(&self, chain: &Chain, subject: &Subject) -> bool {
        self.list_calls(subject)
            .any(|call| call.answer == Answer::Unknown)
            && matches!(subject, Subject::Payment(hash)
                if !self.list_htlcs(*hash, Direction::Outgoing).iter().any(|part| self.is_claimed(chain, part)))
    }

    /// Tells whether the outgoing channel of `forward` has closed, and has no output for it that is
    /// unspent, all at depth in a chain of `height`.
    pub fn is_forward_resolved(&self, chain: &Chain, forward: &ForwardTerms, height: u32) -> bool {
        let is_final = |outpoint| {
            chain
                .find_spend(outpoint)
                .is_some_and(|(_, spend_height)| spend_height + 2 <= height)
        };
        is_final(self.channels[&forward.outgoing].funding_outpoint)
            && (self.list_htlcs(forward.hash, Direction::Outgoing).iter())
                .filter(|htlc| htlc.terms.amount_msat == forward.amount_msat)
                .all(|htlc| self.find_output(chain, htlc).is_none_or(is_final))
    }

    /// Requires that the node never fulfills the incoming HTLC of `amount_msat`, which is about to expire.
    pub fn forbid_fulfillment(&mut self, amount_msat: u64) {
        self.late_parts_msat.insert(amount_msat);
    }

    pub(super) fn check_offer(
        &self,
        channel: ChannelKey,
        terms: HtlcTerms,
    ) -> Result<(), Violation> {
        let name = format_key(&terms.hash);
        if let Some(reason) = self.forbidden_offers.get(&terms.hash) {
            let detail = format_args!("the node offered {name}, which {reason}");
            return Err(Property::Answer.build_violation(detail));
        }
        let is_requested = match self.purposes.get(&terms.hash) {
            Some(Purpose::Forward) => (self.find_forward(terms.hash, terms.amount_msat))
                .is_some_and(|forward| {
                    (forward.outgoing, forward.expiry) == (channel, terms.expiry)
                }),
            Some(&Purpose::Payment { amount_msat, .. }) => terms.amount_msat <= amount_msat,
            Some(Purpose::Invoice { .. }) => false,
            // Only a padding HTLC has no purpose.
            None => terms.amount_msat <= 1000,
        };
        require_answer(
            is_requested,
            format_args!("nobody requested the offer {terms:?}"),
        )
    }

    pub(super) fn check_payments(
        &self,
        chain: &Chain,
        daily_limit_sat: u64,
    ) -> Result<(), Violation> {
        (self.forwards.iter()).try_for_each(|forward| self.check_forward(chain, forward))?;
        let mut unapproved_msat = 0;
        for (&hash, purpose) in &self.purposes {
            match *purpose {
                Purpose::Forward => {}
                Purpose::Invoice { amount_msat } => self.check_invoice(chain, hash, amount_msat)?,
                Purpose::Payment {
                    amount_msat,
                    is_approved,
                } => {
                    let paid_msat = self.check_own_payment(chain, hash, amount_msat)?;
                    unapproved_msat += u64::from(!is_approved) * paid_msat;
                }
            }
        }
        Property::Balance.require(
            unapproved_msat <= daily_limit_sat * 1000,
            format_args!(
                "{unapproved_msat} msat were paid under a daily limit of {daily_limit_sat} sat"
            ),
        )
    }

    /// We pay a forward once, and only if we get the incoming HTLC.
    fn check_forward(&self, chain: &Chain, forward: &ForwardTerms) -> Result<(), Violation> {
        let ForwardTerms {
            hash, amount_msat, ..
        } = *forward;
        let [incoming, outgoing] = [Direction::Incoming, Direction::Outgoing].map(|direction| {
            let mut htlcs = self.list_htlcs(hash, direction);
            htlcs.retain(|htlc| htlc.terms.amount_msat == amount_msat);
            htlcs
        });
        let paid_msat = self.sum_amounts_msat(chain, &outgoing, &[Outcome::Paid]);
        let received_msat =
            self.sum_amounts_msat(chain, &incoming, &[Outcome::Paid, Outcome::Breached]);
        Property::Balance.require(
            paid_msat <= received_msat || self.is_small(amount_msat),
            format_args!(
                "forward {} paid {paid_msat} msat, and received {received_msat}",
                format_key(&hash)
            ),
        )
    }

    /// The payer gets the preimage only for the whole amount, and pays no later part.
    fn check_invoice(
        &self,
        chain: &Chain,
        hash: PaymentHash,
        amount_msat: u64,
    ) -> Result<(), Violation> {
        let (parts, name) = (
            self.list_htlcs(hash, Direction::Incoming),
            format_key(&hash),
        );
        let is_revealed = parts.iter().any(|part| self.is_revealed(chain, part));
        let received_msat =
            self.sum_amounts_msat(chain, &parts, &[Outcome::Paid, Outcome::Breached]);
        let has_small_part = (parts.iter()).any(|part| self.is_small(part.terms.amount_msat));
        Property::Atomicity.require(
            !is_revealed || has_small_part || received_msat >= amount_msat,
            format_args!("the payer of invoice {name} got the preimage for {received_msat} of {amount_msat} msat"),
        )?;
        let paid_msat = self.sum_amounts_msat(chain, &parts, &[Outcome::Paid]);
        let fulfilled_at = parts.iter().filter_map(|part| part.fulfilled_at).min();
        let is_late = |part: &&Htlc| {
            fulfilled_at.is_some_and(|fulfilled_at| fulfilled_at < part.added_at)
                && self.get_outcome(chain, part) == Outcome::Paid
        };
        Property::Atomicity.require(
            paid_msat <= 2 * amount_msat && !parts.iter().any(is_late),
            format_args!(
                "invoice {name} of {amount_msat} msat was settled twice, for {paid_msat} msat"
            ),
        )
    }

    /// Returns what the payment has paid.
    fn check_own_payment(
        &self,
        chain: &Chain,
        hash: PaymentHash,
        amount_msat: u64,
    ) -> Result<u64, Violation> {
        let (parts, name) = (
            self.list_htlcs(hash, Direction::Outgoing),
            format_key(&hash),
        );
        let paid_msat = self.sum_amounts_msat(chain, &parts, &[Outcome::Paid]);
        Property::Balance.require(
            paid_msat <= amount_msat,
            format_args!("payment {name} of {amount_msat} msat paid {paid_msat}"),
        )?;
        let subject = Subject::Payment(hash);
        let revealed = parts.iter().filter(|part| self.is_revealed(chain, part));
        let revealed_msat: u64 = revealed.map(|part| part.terms.amount_msat).sum();
        let breached_msat = self.sum_amounts_msat(chain, &parts, &[Outcome::Breached]);
        // A claim that only the mempool had reveals the preimage too.
        let has_claim = (parts.iter())
            .any(|part| !part.is_ended && self.channels[&part.channel].has_peer_claim);
        require_answer(
            !self.is_done(&subject) || has_claim || revealed_msat + breached_msat >= amount_msat,
            format_args!(
                "payment {name} was done, but its recipient took {revealed_msat} of {amount_msat} msat"
            ),
        )?;
        if let Some(message) = self.find_final_failure(&subject) {
            // The failure of a partly paid payment prints the preimage.
            require_answer(
                paid_msat == 0 || (paid_msat < amount_msat && has_preimage(message, hash)),
                format_args!("payment {name} paid {paid_msat} msat, although it failed: {message}"),
            )?;
        }
        Ok(paid_msat)
    }

    fn sum_amounts_msat(&self, chain: &Chain, htlcs: &[&Htlc], outcomes: &[Outcome]) -> u64 {
        (htlcs.iter())
            .filter(|htlc| outcomes.contains(&self.get_outcome(chain, htlc)))
            .map(|htlc| htlc.terms.amount_msat)
            .sum()
    }
}

fn has_preimage(message: &str, hash: PaymentHash) -> bool {
    (message.split(|character: char| !character.is_ascii_hexdigit()))
        .filter_map(|word| <[u8; 32]>::from_hex(word).ok())
        .any(|preimage| sha256::Hash::hash(&preimage).to_byte_array() == hash)
}
