//! The daily spending limit. The allowance table has the charges; each device keeps the credits that
//! it has seen. Whether a credit is real depends on an unspent funding output, which no vote may
//! depend on. A device that misses a credit only refuses more.

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::RecordKey;
use super::{Context, Voter};
use crate::{
    Charge, ChargeList, ChargeSubject, DAY_S, HtlcRouting, LiveHtlc, Refusal, Slot, Ticket,
    Transition, ValidationContext, check_funding,
};

/// The payments that a device has credited, and those that it signed before the table existed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PaymentCredits {
    payments: Vec<PaymentRecord>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct PaymentRecord {
    slot: Slot,
    ticket: Ticket,
    payment_hash: [u8; 32],
    amount_msat: u64,
    /// The part that failed, or that came back in incoming HTLCs with the same hash.
    credit_msat: u64,
    /// An upper bound on the time of the signature.
    signed_at_s: u64,
}

impl PaymentRecord {
    fn build_charge(&self) -> Charge {
        Charge {
            subject: ChargeSubject::Payment {
                slot: self.slot,
                ticket: self.ticket,
                payment_hash: self.payment_hash,
            },
            amount_msat: self.amount_msat,
            valid_until_s: self.signed_at_s,
        }
    }

    fn is_for(&self, charge: &Charge) -> bool {
        self.build_charge().is_same_spend(charge)
    }

    fn is_listed(&self, charges: &ChargeList) -> bool {
        charges.find_charge(&self.build_charge()).is_some()
    }
}

impl PaymentCredits {
    /// Drops the records that no longer count, and adds one for each of `charges` on `payment_hash`.
    fn track_charges(&mut self, charges: &ChargeList, payment_hash: &[u8; 32], now_s: u64) {
        self.payments.retain(|record| {
            now_s < record.signed_at_s.saturating_add(DAY_S) || record.is_listed(charges)
        });
        for ((slot, ticket), charge) in charges.list_payment_parts(*payment_hash) {
            if !self.payments.iter().any(|record| record.is_for(charge)) {
                self.payments.push(PaymentRecord {
                    slot,
                    ticket,
                    payment_hash: *payment_hash,
                    amount_msat: charge.amount_msat,
                    credit_msat: 0,
                    signed_at_s: charge.valid_until_s.min(now_s),
                });
            }
        }
    }

    /// Credits `amount_msat` to the records that `is_selected`, and tells whether any changed.
    fn add_credit(
        &mut self,
        amount_msat: u64,
        is_selected: impl Fn(&PaymentRecord) -> bool,
    ) -> bool {
        let mut remaining_msat = amount_msat;
        for record in self
            .payments
            .iter_mut()
            .filter(|record| is_selected(record))
        {
            let credit_msat = remaining_msat.min(record.amount_msat - record.credit_msat);
            record.credit_msat += credit_msat;
            remaining_msat -= credit_msat;
        }
        remaining_msat < amount_msat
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
        let payments = self.records.lock().payment_credits.payments.clone();
        let table = validation_context.get_allowance_table();
        let unlisted_msat = (payments.iter())
            .filter(|record| validation_context.now_s < record.signed_at_s.saturating_add(DAY_S))
            .filter(|record| record.credit_msat < record.amount_msat)
            .filter(|record| !record.is_listed(&table.charges))
            .map(|record| record.amount_msat - record.credit_msat)
            .fold(0, u64::saturating_add);
        charge.check_in_table(validation_context, unlisted_msat, |earlier| {
            (payments.iter().find(|record| record.is_for(earlier)))
                .map_or(0, |record| record.credit_msat)
        })
    }

    /// Credits the HTLCs of a certified step that failed, or that returned a charged payment.
    pub(super) fn credit_daily_limit(&self, transition: &Transition, context: &Context) {
        let Some(channel) = &transition.state.channel else {
            return;
        };
        for live in &transition.effects.finished_htlcs {
            let failed = Charge::from_htlc(transition.header.slot, live, context.now_s)
                .filter(|_| !live.is_fulfilled());
            // A routed HTLC has already paid for its forward.
            let is_return = live.link == HtlcRouting::Incoming(None) && live.is_fulfilled();
            if failed.is_none() && !is_return {
                continue;
            }
            // Once a commitment has confirmed, a later step proves nothing about its HTLCs.
            let Ok(table) = self.with_validation_context(context, |validation_context| {
                check_funding(channel, validation_context)?;
                // A revoked commitment of the peer could leave the returned amount to the miners.
                if is_return {
                    channel.check_incoming_exposure(
                        transition.header.slot,
                        &validation_context.settings.limits,
                        &live.htlc,
                    )?;
                }
                Ok::<_, Refusal>(validation_context.get_allowance_table())
            }) else {
                continue;
            };
            let (payment_hash, mut records) = (live.htlc.payment_hash, self.records.lock());
            let payment_credits = &mut records.payment_credits;
            payment_credits.track_charges(&table.charges, &payment_hash, context.now_s);
            if payment_credits.add_credit(live.htlc.amount_msat, |record| match &failed {
                Some(charge) => record.is_for(charge),
                None => record.payment_hash == payment_hash,
            }) {
                records.dirty_keys.insert(RecordKey::PaymentCredits);
            }
        }
    }
}
