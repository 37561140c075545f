//! The invariant of the budgets, from the ledger and from what the node has obtained. It uses no product rule.
//!
//! No fee output serves two purposes, and an HTLC with a budget is claimed in time if no block requires more
//! than its guaranteed feerate.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use lnquorum_protocol::Slot;
use lnquorum_testkit::ledger::Ledger;

use crate::{Property, Violation};

/// A close without HTLCs, a pin of 1,000 vB and an HTLC transaction.
const BASE_CLAIM_VSIZE: u64 = 1_590;
const HTLC_OUTPUT_VSIZE: u64 = 43;

/// An HTLC that we lose without a claim, now or once its forward is paid.
pub(super) struct ProtectedHtlc {
    pub slot: Slot,
    pub funding_outpoint: OutPoint,
    pub amount_sat: u64,
    /// The last height for its claim, if it needs one.
    pub deadline: Option<u32>,
    /// The outputs of its admitted budgets.
    pub outpoints: BTreeSet<OutPoint>,
}

pub(super) struct InvariantChecker {
    ledger: Ledger,
    /// Of both parties of one channel.
    max_htlc_count: u64,
    htlcs: Vec<ProtectedHtlc>,
    /// The outputs of the admitted retirements, which no transaction had spent.
    pub retired_outpoints: BTreeSet<OutPoint>,
}

impl InvariantChecker {
    pub fn new(ledger: &Ledger, max_htlc_count: u64) -> Self {
        Self {
            ledger: ledger.clone(),
            max_htlc_count,
            htlcs: Vec::new(),
            retired_outpoints: BTreeSet::new(),
        }
    }

    pub fn add_htlc(&mut self, htlc: ProtectedHtlc) {
        self.htlcs.push(htlc);
    }

    pub fn remove_htlcs(&mut self, amount_sat: u64) {
        self.htlcs.retain(|htlc| htlc.amount_sat != amount_sat);
    }

    pub fn has_deadline(&self) -> bool {
        self.htlcs.iter().any(|htlc| htlc.deadline.is_some())
    }

    /// Returns half of `amount_sat` over the size of the largest claim, less 1.
    pub fn compute_guaranteed_sat_per_vb(&self, amount_sat: u64) -> u64 {
        let vsize = BASE_CLAIM_VSIZE + HTLC_OUTPUT_VSIZE * self.max_htlc_count;
        (amount_sat / 2 / vsize).saturating_sub(1)
    }

    /// Yields the unresolved HTLCs that have the guarantee at `max_sat_per_vb`, with their deadlines.
    pub fn iter_due_htlcs(
        &self,
        max_sat_per_vb: u64,
    ) -> impl Iterator<Item = (&ProtectedHtlc, u32)> {
        (self.iter_unresolved_htlcs())
            .filter(move |htlc| {
                self.compute_guaranteed_sat_per_vb(htlc.amount_sat) >= max_sat_per_vb
            })
            .filter_map(|htlc| Some((htlc, htlc.deadline?)))
    }

    pub fn check_deadlines(&self, max_sat_per_vb: u64) -> Result<(), Violation> {
        self.iter_due_htlcs(max_sat_per_vb)
            .try_for_each(|(htlc, deadline)| {
                Property::Balance.require(
                    self.ledger.get_height() < deadline,
                    format_args!(
                        "budget invariant: the HTLC of {} sat in slot {} is unclaimed at its deadline {deadline}, at {max_sat_per_vb} sat/vB",
                        htlc.amount_sat, htlc.slot
                    ),
                )
            })
    }

    /// Requires that each output has one owner, and that no mempool or confirmed spend is for another.
    pub fn check_outputs(&self) -> Result<(), Violation> {
        let bound = self.iter_unresolved_htlcs().flat_map(|htlc| {
            (htlc.outpoints.iter()).map(|outpoint| (outpoint, Some(htlc.funding_outpoint)))
        });
        let retired = self.retired_outpoints.iter();
        let mut owners = BTreeMap::new();
        for (outpoint, channel) in bound.chain(retired.map(|outpoint| (outpoint, None))) {
            Property::Balance.require(
                owners.insert(outpoint, channel).is_none(),
                format_args!("budget invariant: fee output {outpoint} has two owners"),
            )?;
            let Some(spend) = self.ledger.get_spend(outpoint) else {
                continue;
            };
            Property::Balance.require(
                self.find_paid_channel(&spend.transaction) == channel,
                format_args!(
                    "budget invariant: transaction {} spends fee output {outpoint} for another owner",
                    spend.txid
                ),
            )?;
        }
        Ok(())
    }

    /// Returns the funding outpoint, if the first input of `transaction` is from a commitment. Only those have
    /// a lock time with the upper byte 0x20.
    fn find_paid_channel(&self, transaction: &Transaction) -> Option<OutPoint> {
        let parent = (self.ledger).get_transaction(transaction.input[0].previous_output.txid)?;
        (parent.transaction.lock_time.to_consensus_u32() >> 24 == 0x20)
            .then(|| parent.transaction.input[0].previous_output)
    }

    /// Omits an HTLC that its channel's confirmed close lacks, or whose output has a confirmed spend. The
    /// peers spend no HTLC.
    fn iter_unresolved_htlcs(&self) -> impl Iterator<Item = &ProtectedHtlc> {
        let find_confirmed_spend =
            |outpoint| (self.ledger.get_spend(&outpoint)).filter(|spend| spend.height.is_some());
        self.htlcs.iter().filter(move |htlc| {
            find_confirmed_spend(htlc.funding_outpoint).is_none_or(|close| {
                (0..).zip(&close.transaction.output).any(|(vout, output)| {
                    output.value.to_sat() == htlc.amount_sat
                        && find_confirmed_spend(OutPoint::new(close.txid, vout)).is_none()
                })
            })
        })
    }
}
