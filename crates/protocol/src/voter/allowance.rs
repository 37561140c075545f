//! The daily spending limit, which each device keeps for itself.

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::RecordKey;
use super::{Context, Voter};
use crate::{
    Backing, Facts, Link, LiveHtlc, Refusal, Rule, Slot, Ticket, Transition, check_funding,
};

const DAY_S: u64 = 24 * 60 * 60;
const MAX_CHARGE_COUNT: usize = 10_000;

/// The HTLCs that a device signed under the daily limit in the last 24 hours.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    charges: Vec<Charge>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Charge {
    slot: Slot,
    ticket: Ticket,
    payment_hash: [u8; 32],
    amount_msat: u64,
    /// The part that came back in incoming HTLCs with the same hash.
    returned_msat: u64,
    signed_at_s: u64,
}

impl Charge {
    fn is_for(&self, slot: Slot, live: &LiveHtlc) -> bool {
        (self.slot, self.payment_hash, self.amount_msat)
            == (slot, live.htlc.payment_hash, live.htlc.amount_msat)
            && live.get_backing() == Some((self.ticket, Backing::Allowance))
    }
}

impl Voter {
    /// Charges an offered HTLC once, however often its commitment is signed.
    pub(super) fn charge_allowance(
        &self,
        slot: Slot,
        live: &LiveHtlc,
        facts: &Facts,
    ) -> Result<(), Refusal> {
        let Some((ticket, _)) = live.get_backing() else {
            return Ok(());
        };
        let mut records = self.records.lock();
        let charges = &mut records.allowance.charges;
        charges.retain(|charge| facts.now_s < charge.signed_at_s + DAY_S);
        if let Some(charge) = charges.iter_mut().find(|charge| charge.is_for(slot, live)) {
            charge.signed_at_s = charge.signed_at_s.max(facts.now_s);
        } else {
            let (payment_hash, amount_msat) = (live.htlc.payment_hash, live.htlc.amount_msat);
            let spent_msat = charges
                .iter()
                .map(|charge| charge.amount_msat - charge.returned_msat)
                .fold(amount_msat, u64::saturating_add);
            Rule::DailyLimit.require_at_most(
                "sat in 24 hours",
                spent_msat.div_ceil(1000),
                facts.settings.limits.daily_spending_limit_sat,
            )?;
            Rule::DailyLimit.require_at_most(
                "HTLCs in 24 hours",
                charges.len() + 1,
                MAX_CHARGE_COUNT,
            )?;
            charges.push(Charge {
                slot,
                ticket,
                payment_hash,
                amount_msat,
                returned_msat: 0,
                signed_at_s: facts.now_s,
            });
        }
        records.dirty_keys.insert(RecordKey::Allowance);
        Ok(())
    }

    /// Credits the HTLCs of a certified step that failed, or that returned a charged payment.
    pub(super) fn credit_allowance(&self, transition: &Transition, context: &Context) {
        let Some(channel) = &transition.state.channel else {
            return;
        };
        if self.records.lock().allowance.charges.is_empty() {
            return;
        }
        let is_funded = self.with_facts(context, |facts| check_funding(channel, facts).is_ok());
        let mut records = self.records.lock();
        for live in &transition.effects.finished_htlcs {
            let charges = &mut records.allowance.charges;
            let is_credited = match (live.link, live.is_fulfilled()) {
                // Once a commitment has confirmed, the peer may have claimed the HTLC on it.
                (Link::Offered { .. }, false) if is_funded => {
                    charges
                        .extract_if(.., |charge| charge.is_for(transition.header.slot, live))
                        .count()
                        > 0
                }
                // A routed HTLC has already paid for its forward.
                (Link::Incoming(None), true) if is_funded => {
                    let mut remaining_msat = live.htlc.amount_msat;
                    for charge in charges
                        .iter_mut()
                        .filter(|charge| charge.payment_hash == live.htlc.payment_hash)
                    {
                        let credit_msat =
                            remaining_msat.min(charge.amount_msat - charge.returned_msat);
                        charge.returned_msat += credit_msat;
                        remaining_msat -= credit_msat;
                    }
                    remaining_msat < live.htlc.amount_msat
                }
                _ => false,
            };
            if is_credited {
                records.dirty_keys.insert(RecordKey::Allowance);
            }
        }
    }
}
