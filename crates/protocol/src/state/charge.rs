//! Charges against the daily limits: payments without an approval, the fees of channels that we
//! fund, and small forwards that are written off.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{CommitmentFormat, borsh_adapter};

use crate::spend::{Purpose, SpendRequest};
use crate::transition::require_evidence;
use crate::{
    Backing, ChargeList, IncomingHtlcId, Limits, LiveHtlc, OfferId, Refusal, Rule, Slot,
    ValidationContext, Violation,
};

/// The period of a daily limit.
pub const DAY_S: u64 = 24 * 60 * 60;

/// An upper bound on the weight of a commitment without HTLCs, its anchor spend and one sweep.
const FORCE_CLOSE_WEIGHT: u64 = 2_400;

/// An amount that counts against a daily limit until a day after it could last be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    /// What spends the amount.
    pub subject: ChargeSubject,
    /// The amount.
    pub amount_msat: u64,
    /// The Unix time from which no device signs the subject.
    pub valid_until_s: u64,
}

/// Something that can spend its amount once, however often it is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ChargeSubject {
    /// An offered HTLC with [`Backing::DailyLimit`].
    Payment {
        /// Its channel.
        slot: Slot,
        /// Its offer id.
        offer_id: OfferId,
        /// Its hash.
        payment_hash: [u8; 32],
    },
    /// The funding transaction whose first output is the channel of this slot.
    Funding(Slot),
    /// The fee bump that spends this wallet output. A slot can name any transaction as its funding
    /// transaction, so no funding charge covers it.
    FundingBump(
        #[borsh(
            serialize_with = "borsh_adapter::serialize",
            deserialize_with = "borsh_adapter::deserialize"
        )]
        OutPoint,
    ),
    /// The forward of this incoming HTLC, which is failed back although the peer can still claim it.
    WriteOff(IncomingHtlcId),
}

impl Charge {
    /// Returns the charge for the HTLC `live` of `slot`, if the daily spending limit backs it.
    pub fn from_htlc(slot: Slot, live: &LiveHtlc, valid_until_s: u64) -> Option<Self> {
        let (offer_id, Backing::DailyLimit) = live.get_backing()? else {
            return None;
        };
        Some(Self {
            subject: ChargeSubject::Payment {
                slot,
                offer_id,
                payment_hash: live.htlc.payment_hash,
            },
            amount_msat: live.htlc.amount_msat,
            valid_until_s,
        })
    }

    /// Returns the charge for `request`, if it is a funding transaction: its fee, and for each channel
    /// the largest fees of a close without HTLCs. A close then needs no charge. A fee bump is charged
    /// `max_funding_fee_sat` times the least power of two that covers its fee, so that its replacements
    /// need few further charges.
    pub fn from_spend(
        request: &SpendRequest,
        validation_context: &ValidationContext,
        valid_until_s: u64,
    ) -> Result<Option<Self>, Refusal> {
        let slots = match &request.purpose {
            Purpose::Funding(slots) => slots,
            Purpose::FundingBump(_) => {
                let unit_sat = validation_context.settings.limits.max_funding_fee_sat;
                let unit_count = request.fee_sat.div_ceil(unit_sat.max(1));
                let max_fee_sat = unit_sat
                    .saturating_mul(unit_count.checked_next_power_of_two().unwrap_or(u64::MAX));
                return Ok(request.wallet_inputs.first().map(|change| Self {
                    subject: ChargeSubject::FundingBump(change.outpoint),
                    amount_msat: max_fee_sat.saturating_mul(1000),
                    valid_until_s,
                }));
            }
            Purpose::Claims(_)
            | Purpose::Withdrawal(_)
            | Purpose::WithdrawalPayout { .. }
            | Purpose::Drain(_)
            | Purpose::RemoteBalance(_)
            | Purpose::Maintenance(_) => return Ok(None),
        };
        let mut amount_sat = request.fee_sat;
        for &slot in slots {
            let funding_sat = validation_context
                .get_state(slot)?
                .get_channel()?
                .parameters()
                .funding_sat;
            let later_fees_sat = validation_context
                .settings
                .limits
                .compute_later_fees_sat(funding_sat);
            amount_sat = amount_sat.saturating_add(later_fees_sat);
        }
        Ok(slots.first().map(|&slot| Self {
            subject: ChargeSubject::Funding(slot),
            amount_msat: amount_sat.saturating_mul(1000),
            valid_until_s,
        }))
    }

    /// Tells whether `other` differs at most in its validity.
    pub fn is_same_spend(&self, other: &Self) -> bool {
        (self.subject, self.amount_msat) == (other.subject, other.amount_msat)
    }

    /// Returns the Unix time from which the charge no longer counts.
    pub fn get_lapse_time_s(&self) -> u64 {
        self.valid_until_s.saturating_add(DAY_S)
    }

    /// Returns the rule whose limit the charge counts against.
    pub fn get_rule(&self) -> Rule {
        match self.subject {
            ChargeSubject::Payment { .. } => Rule::DailyLimit,
            ChargeSubject::WriteOff(_) => Rule::DailyWriteOffLimit,
            ChargeSubject::Funding(_) | ChargeSubject::FundingBump(_) => Rule::DailyFeeLimit,
        }
    }

    /// Requires that `total_msat` fits the limit that this charge counts against.
    pub fn check_total(&self, total_msat: u64, limits: &Limits) -> Result<(), Violation> {
        let limit_sat = match self.subject {
            ChargeSubject::Payment { .. } => limits.daily_spending_limit_sat,
            ChargeSubject::WriteOff(_) => limits.daily_write_off_limit_sat,
            ChargeSubject::Funding(_) | ChargeSubject::FundingBump(_) => limits.daily_fee_limit_sat,
        };
        (self.get_rule()).require_at_most("sat in 24 hours", total_msat.div_ceil(1000), limit_sat)
    }

    /// Returns the total of this charge and of those in `charges` that precede it under the same
    /// rule, each less its credit. Of the spends that are signed within a day, the last in the table
    /// is so checked against all others.
    pub fn sum_with_earlier_msat(
        &self,
        charges: &ChargeList,
        get_credit_msat: impl Fn(&Self) -> u64,
    ) -> u64 {
        (charges.list_earlier(self))
            .filter(|earlier| earlier.get_rule() == self.get_rule())
            .map(|earlier| earlier.amount_msat.saturating_sub(get_credit_msat(earlier)))
            .fold(self.amount_msat, u64::saturating_add)
    }

    /// The sign check: the certified table has this charge, it is valid now, and it fits its limit
    /// with the earlier charges and with `unlisted_msat`.
    pub fn check_in_table(
        &self,
        validation_context: &ValidationContext,
        unlisted_msat: u64,
        get_credit_msat: impl Fn(&Self) -> u64,
    ) -> Result<(), Refusal> {
        let (table, limits) = (
            validation_context.get_allowance_table(),
            &validation_context.settings.limits,
        );
        self.check_total(self.amount_msat, limits)?;
        let listed = table.charges.find_charge(self);
        require_evidence(self.get_rule(), listed.is_some(), limits.allowance_slot)?;
        let valid_until_s = listed.map_or(0, |listed| listed.valid_until_s);
        self.get_rule().require(
            (table.min_time_s..valid_until_s).contains(&validation_context.now_s),
            format_args!(
                "a Unix time from {} and before {valid_until_s}",
                table.min_time_s
            ),
            validation_context.now_s,
        )?;
        let total_msat = self.sum_with_earlier_msat(&table.charges, get_credit_msat);
        Ok(self.check_total(total_msat.saturating_add(unlisted_msat), limits)?)
    }
}

impl Limits {
    /// Returns the most that a channel of `funding_sat` can cost in a close without HTLCs.
    pub fn compute_later_fees_sat(&self, funding_sat: u64) -> u64 {
        let force_close_sat = CommitmentFormat::Anchors
            .compute_funder_cost_sat(self.max_feerate_per_kw, 0)
            + FORCE_CLOSE_WEIGHT * u64::from(self.max_bump_feerate_per_kw) / 1000;
        let close_sat = force_close_sat.max(self.max_closing_fee_sat);
        // The wallet pays for the anchor spend, so a close can cost more than `funding_sat`.
        let anchor_fee_sat = funding_sat.saturating_mul(self.max_claim_fee_percent.into()) / 100;
        close_sat.min(funding_sat.saturating_add(anchor_fee_sat))
    }
}
