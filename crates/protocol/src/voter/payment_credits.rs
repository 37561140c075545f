//! The daily spending limit. The allowance table has the charges; each device keeps the credits that
//! it has seen. Whether a credit is real depends on an unspent funding output, which no vote may
//! depend on. A device that misses a credit only refuses more, until it adopts the word of K voters.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::RecordKey;
use super::{Context, Reply, Voter};
use crate::{
    Attested, Channel, Charge, ChargeList, ChargeSubject, CreditReport, DAY_S, HtlcRouting,
    LiveHtlc, MAX_TIP_AGE_S, OfferId, Outcome, Refusal, Response, Slot, Transition,
    ValidationContext, check_funding, is_return_preimage,
};

/// The payments that a device has credited, and those that it signed before the table existed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PaymentCredits {
    payments: Vec<PaymentRecord>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct PaymentRecord {
    slot: Slot,
    offer_id: OfferId,
    payment_hash: [u8; 32],
    amount_msat: u64,
    /// The part that failed, or that came back in an incoming HTLC.
    credit_msat: u64,
    /// An upper bound on the time of the signature.
    signed_at_s: u64,
}

impl PaymentRecord {
    fn build_charge(&self) -> Charge {
        Charge {
            subject: ChargeSubject::Payment {
                slot: self.slot,
                offer_id: self.offer_id,
                payment_hash: self.payment_hash,
            },
            amount_msat: self.amount_msat,
            valid_until_s: self.signed_at_s,
        }
    }

    fn is_listed(&self, charges: &ChargeList) -> bool {
        charges.find_charge(&self.build_charge()).is_some()
    }
}

impl PaymentCredits {
    fn build_report(&self) -> CreditReport {
        let credited = self.payments.iter().filter(|record| record.credit_msat > 0);
        let build_entry = |record: &PaymentRecord| {
            let charge = record.build_charge();
            ((charge.subject, charge.amount_msat), record.credit_msat)
        };
        CreditReport(credited.map(build_entry).collect())
    }

    /// Raises the credit of each payment in `charges` to what `find_credit_msat` returns, and tells whether
    /// any changed. Credits are never added up, so an event counts once although it is also reported.
    fn raise_credits(
        &mut self,
        charges: &ChargeList,
        now_s: u64,
        find_credit_msat: impl Fn(&Charge) -> u64,
    ) -> bool {
        let mut records = None;
        let known = self.build_report();
        for charge in charges {
            let credit_msat = find_credit_msat(charge).min(charge.amount_msat);
            if let ChargeSubject::Payment {
                slot,
                offer_id,
                payment_hash,
            } = charge.subject
                && credit_msat > known.get_credit_msat(charge)
            {
                let record = PaymentRecord {
                    slot,
                    offer_id,
                    payment_hash,
                    amount_msat: charge.amount_msat,
                    credit_msat,
                    signed_at_s: charge.valid_until_s.min(now_s),
                };
                (records.get_or_insert_with(|| self.take_counting_records(charges, now_s)))
                    .entry((charge.subject, charge.amount_msat))
                    .or_insert(record)
                    .credit_msat = credit_msat;
            }
        }
        (records.map(|records| self.payments = records.into_values().collect())).is_some()
    }

    /// Removes all records, and returns those that still count, by the subject and the amount of their charges.
    fn take_counting_records(
        &mut self,
        charges: &ChargeList,
        now_s: u64,
    ) -> BTreeMap<(ChargeSubject, u64), PaymentRecord> {
        (self.payments.drain(..))
            .filter(|record| {
                now_s < record.signed_at_s.saturating_add(DAY_S) || record.is_listed(charges)
            })
            .map(|record| ((record.build_charge().subject, record.amount_msat), record))
            .collect()
    }
}

impl Voter {
    /// Applies rule `daily_limit` to the offered HTLC `live` of `slot`.
    pub(super) fn check_daily_limit(
        &self,
        slot: Slot,
        live: &LiveHtlc,
        validation_context: &ValidationContext,
    ) -> Result<(), Refusal> {
        let Some(charge) = Charge::from_htlc(slot, live, validation_context.now_s) else {
            return Ok(());
        };
        let credits = self.records.lock().payment_credits.clone();
        let table = validation_context.get_allowance_table();
        let unlisted_msat = (credits.payments.iter())
            .filter(|record| validation_context.now_s < record.signed_at_s.saturating_add(DAY_S))
            .filter(|record| record.credit_msat < record.amount_msat)
            .filter(|record| !record.is_listed(&table.charges))
            .map(|record| record.amount_msat - record.credit_msat)
            .fold(0, u64::saturating_add);
        let report = credits.build_report();
        charge.check_in_table(validation_context, unlisted_msat, |earlier| {
            report.get_credit_msat(earlier)
        })
    }

    /// Credits the HTLCs of a certified step that failed, or that returned a charged payment.
    pub(super) fn credit_daily_limit(&self, transition: &Transition, context: &Context) {
        let Some(channel) = &transition.state.channel else {
            return;
        };
        let slot = transition.header.slot;
        for live in &transition.effects.finished_htlcs {
            let failed =
                Charge::from_htlc(slot, live, context.now_s).filter(|_| !live.is_fulfilled());
            let preimage = match (live.link, live.removal) {
                // A routed HTLC has already paid for its forward.
                (HtlcRouting::Incoming(None), Some((Outcome::Fulfilled(preimage), _))) => {
                    Some(preimage)
                }
                _ => None,
            };
            if failed.is_none() && preimage.is_none() {
                continue;
            }
            let is_credited = |charge: &Charge| match (failed, preimage, charge.subject) {
                (Some(failed), ..) => failed.is_same_spend(charge),
                (
                    _,
                    Some(preimage),
                    ChargeSubject::Payment {
                        slot,
                        offer_id,
                        payment_hash,
                    },
                ) => {
                    payment_hash == live.htlc.payment_hash
                        && is_return_preimage(&preimage, slot, offer_id)
                }
                _ => false,
            };
            let table = self.with_validation_context(context, |validation_context| {
                let table = validation_context.get_allowance_table();
                let limits = &validation_context.settings.limits;
                let is_final = table.charges.iter().any(is_credited)
                    && is_channel_open(channel, validation_context)
                    // A revoked commitment of the peer could leave the returned amount to the miners.
                    && (failed.is_some() || channel.check_incoming_exposure(slot, limits, &live.htlc).is_ok());
                is_final.then_some(table)
            });
            if let Some(table) = table {
                self.raise_credits(&table.charges, context, |charge| {
                    match is_credited(charge) {
                        true => live.htlc.amount_msat,
                        false => 0,
                    }
                });
            }
        }
    }

    /// Adopts the credits that K voters state in `reports`, and states this voter's own.
    pub(super) fn exchange_credits(
        &self,
        reports: &[Arc<Attested<CreditReport>>],
        context: &Context,
    ) -> Reply {
        let confirmed = CreditReport::select_confirmed(&self.cluster, reports);
        let table = self.with_validation_context(context, |validation_context| {
            validation_context.get_allowance_table()
        });
        self.raise_credits(&table.charges, context, |charge| {
            confirmed.get_credit_msat(charge)
        });
        let statement = self.records.lock().payment_credits.build_report();
        Reply::from_vote(self.cluster.hash_statement(&statement), |vote| {
            Response::Credits(Arc::new(Attested { statement, vote }))
        })
    }

    fn raise_credits(
        &self,
        charges: &ChargeList,
        context: &Context,
        find_credit_msat: impl Fn(&Charge) -> u64,
    ) {
        let mut records = self.records.lock();
        if (records.payment_credits).raise_credits(charges, context.now_s, find_credit_msat) {
            records.dirty_keys.insert(RecordKey::PaymentCredits);
        }
    }
}

/// Once a commitment has confirmed, a later step proves nothing about its HTLCs. With a recent tip, a
/// commitment that this voter has not seen yet can still be punished.
fn is_channel_open(channel: &Channel, validation_context: &ValidationContext) -> bool {
    let is_recent =
        |tip_time_s: u64| validation_context.now_s.saturating_sub(tip_time_s) <= MAX_TIP_AGE_S;
    (validation_context.ledger.get_tip_time_s()).is_some_and(is_recent)
        && check_funding(channel, validation_context).is_ok()
}
