//! Circuits and offer ids, which carry the rules that span channels.
//!
//! An incoming HTLC or an approved payment names, in its own slot's sequence, one offer id of the
//! outgoing channel. That channel's sequence uses or cancels each offer id once, and releases it only
//! when it can never be paid. So conflicting decisions always compete for one sequence number, and
//! any certified state of the other slot, however old, is sound evidence.

use lnquorum_channel::{Side, compute_payment_hash};

use super::fees::check_fee_exposure;
use super::updates::{check_dust_exposure, take_offer_id};
use super::{Draft, LinkCheck, get_channel, refuse_order};
use crate::{
    Approval, Channel, Evidence, HtlcRouting, LiveHtlc, MAX_PAYMENT_COUNT, OfferId, PAYMENT_SLOT,
    Payment, PaymentCircuit, PaymentEntry, PaymentRecord, PaymentTable, Refusal, Rule, Violation,
};

const MAX_PART_COUNT: usize = 64;

impl Draft<'_> {
    pub(super) fn route_htlc(
        &mut self,
        htlc_id: u64,
        circuit: PaymentCircuit,
    ) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        let live = find_unrouted(channel, htlc_id)?;
        Rule::ForwardOnce.require(
            live.link != HtlcRouting::Unroutable,
            "an HTLC that can be routed",
            format_args!("HTLC {htlc_id}, whose routes are barred"),
        )?;
        Rule::ForwardBacking.require(
            live.removal.is_none(),
            "an HTLC without a removal",
            format_args!("removed HTLC {htlc_id}"),
        )?;
        Rule::ForwardAmount.require_at_most(
            "forwarded amount_msat",
            circuit.amount_msat,
            live.htlc.amount_msat,
        )?;
        let gap_blocks = i64::from(live.htlc.cltv_expiry) - i64::from(circuit.cltv_expiry);
        Rule::ForwardExpiryGap.require_at_least(
            "expiry gap in blocks",
            gap_blocks,
            self.limits.min_expiry_gap_blocks.into(),
        )?;
        live.link = HtlcRouting::Incoming(Some(circuit));
        if self.rules.has_format_5_checks()
            && channel
                .find_htlc(Side::Remote, htlc_id)
                .is_some_and(|live| channel.is_dust(live))
        {
            check_dust_exposure(self.parent.slot, channel, self.limits, |_| false)?;
        }
        check_fee_exposure(channel, self.limits)
    }

    pub(super) fn unroute_htlc(
        &mut self,
        htlc_id: u64,
        evidence: Evidence,
    ) -> Result<(), Violation> {
        let live = find_incoming(get_channel(&mut self.state)?, htlc_id)?;
        let circuit = live.get_circuit().ok_or_else(|| {
            refuse_order(
                "a routed HTLC",
                format_args!("HTLC {htlc_id} without a route"),
            )
        })?;
        live.link = HtlcRouting::Incoming(None);
        self.effects.link_checks.push(LinkCheck::ForwardRelease {
            htlc_id,
            circuit,
            payment_hash: live.htlc.payment_hash,
            evidence,
        });
        Ok(())
    }

    pub(super) fn bar_circuits(&mut self, htlc_id: u64) -> Result<(), Violation> {
        find_unrouted(get_channel(&mut self.state)?, htlc_id)?.link = HtlcRouting::Unroutable;
        Ok(())
    }

    pub(super) fn cancel_offer_id(&mut self, offer_id: OfferId) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        take_offer_id(channel, offer_id)?;
        channel.offer_ids.released.push(offer_id);
        Ok(())
    }

    pub(super) fn raise_offer_id_floor(&mut self, floor: OfferId) -> Result<(), Violation> {
        let offer_ids = &mut get_channel(&mut self.state)?.offer_ids;
        Rule::ForwardOnce.require_at_least("ticket floor", floor, offer_ids.floor)?;
        offer_ids.floor = floor;
        offer_ids.used.retain(|&offer_id| offer_id >= floor);
        Ok(())
    }

    pub(super) fn forget_preimage(
        &mut self,
        offer_id: OfferId,
        evidence: Evidence,
    ) -> Result<(), Violation> {
        let fulfilled = &mut get_channel(&mut self.state)?.offer_ids.fulfilled;
        let index = fulfilled
            .iter()
            .position(|fulfillment| fulfillment.offer_id == offer_id)
            .ok_or_else(|| refuse_order("a fulfilled ticket", format_args!("ticket {offer_id}")))?;
        self.effects.link_checks.push(LinkCheck::Settlement {
            incoming_htlc_id: fulfilled.remove(index).incoming_htlc_id,
            evidence,
        });
        Ok(())
    }

    fn verify_payment(&mut self, approval: &Approval) -> Result<Payment, Refusal> {
        Rule::PaymentApproval.require_equal("slot", self.state.slot, PAYMENT_SLOT)?;
        let Some(payment) = self.verify_approval(approval)?.get_payment() else {
            return Err(Rule::PaymentApproval
                .build_violation("the approval of a payment", "another act")
                .into());
        };
        Ok(payment)
    }

    /// Leaves `expiry_floor_s` unchanged, so the approvals of other hashes stay valid.
    pub(super) fn replace_payment(&mut self, approval: &Approval) -> Result<(), Refusal> {
        let payment = self.verify_payment(approval)?;
        let expires_at_s = approval.proposal.expires_at_s;
        let entry = find_payment(&mut self.state.payments, &payment.payment_hash)?;
        Rule::PaymentApproval.require(
            entry.is_superseded_by(&payment, expires_at_s),
            format_args!("an approval that expires after {}", entry.expires_at_s),
            format_args!("one that expires at {expires_at_s}"),
        )?;
        *entry = PaymentEntry {
            payment,
            expires_at_s,
            parts: Vec::new(),
        };
        Ok(())
    }

    pub(super) fn add_payment(&mut self, approval: &Approval) -> Result<(), Refusal> {
        let payment = self.verify_payment(approval)?;
        let table = &mut self.state.payments;
        let expires_at_s = approval.proposal.expires_at_s;
        let is_new = expires_at_s > table.expiry_floor_s
            && table.find_entry(&payment.payment_hash).is_none();
        Rule::PaymentApproval.require(is_new, "an unused approval", "one that was added before")?;
        table.entries.push(PaymentEntry {
            payment,
            expires_at_s,
            parts: Vec::new(),
        });
        Ok(Rule::PaymentApproval.require_at_most(
            "payment count",
            table.entries.len(),
            MAX_PAYMENT_COUNT,
        )?)
    }

    pub(super) fn route_payment(
        &mut self,
        payment_hash: &[u8; 32],
        circuit: PaymentCircuit,
    ) -> Result<(), Violation> {
        let PaymentEntry { payment, parts, .. } =
            find_payment(&mut self.state.payments, payment_hash)?;
        parts.push(circuit);
        Rule::PaymentApproval.require_at_most("part count", parts.len(), MAX_PART_COUNT)?;
        let total_msat: u128 = parts.iter().map(|part| u128::from(part.amount_msat)).sum();
        let limit_msat = u128::from(payment.amount_msat) + u128::from(payment.fee_limit_msat);
        Rule::PaymentApproval.require_at_most("msat of all parts", total_msat, limit_msat)
    }

    pub(super) fn unroute_payment(
        &mut self,
        payment_hash: &[u8; 32],
        circuit: PaymentCircuit,
    ) -> Result<(), Violation> {
        let parts = &mut find_payment(&mut self.state.payments, payment_hash)?.parts;
        let index = parts
            .iter()
            .position(|part| *part == circuit)
            .ok_or_else(|| refuse_order("a part of the payment", "another route"))?;
        parts.remove(index);
        // The ledger is no evidence here: it does not show a part that was fulfilled before the close.
        self.effects.link_checks.push(LinkCheck::PaymentRelease {
            circuit,
            payment_hash: *payment_hash,
        });
        Ok(())
    }

    pub(super) fn add_payment_records(&mut self, added: &[PaymentRecord]) -> Result<(), Violation> {
        Rule::PaymentApproval.require_equal("slot", self.state.slot, PAYMENT_SLOT)?;
        let records = &mut self.state.payments.records;
        for record in added {
            Rule::HtlcPreimage.require(
                (record.preimage)
                    .is_none_or(|preimage| compute_payment_hash(&preimage) == record.payment_hash),
                "the preimage of the record's payment_hash",
                "another value",
            )?;
            records.insert_record(self.state.sequence, *record);
        }
        records.remove_excess_records();
        Ok(())
    }

    pub(super) fn release_payment_record(
        &mut self,
        payment_hash: [u8; 32],
        circuit: PaymentCircuit,
        is_failed: bool,
    ) -> Result<(), Violation> {
        Rule::PaymentApproval.require_equal("slot", self.state.slot, PAYMENT_SLOT)?;
        let records = &mut self.state.payments.records;
        match is_failed {
            true => records.insert_failure(self.state.sequence, payment_hash, circuit),
            false => records.remove_record(payment_hash, circuit),
        }
        self.effects.link_checks.push(LinkCheck::UnclaimedPayment {
            slot: circuit.slot,
            payment_hash,
        });
        Ok(())
    }

    pub(super) fn remove_payment(&mut self, payment_hash: &[u8; 32]) -> Result<(), Violation> {
        let table = &mut self.state.payments;
        table.expiry_floor_s = table
            .expiry_floor_s
            .max(find_payment(table, payment_hash)?.expires_at_s);
        table
            .entries
            .retain(|entry| entry.payment.payment_hash != *payment_hash);
        Ok(())
    }
}

fn find_incoming(channel: &mut Channel, htlc_id: u64) -> Result<&mut LiveHtlc, Violation> {
    let mut htlcs = channel.htlcs.iter_mut();
    htlcs
        .find(|live| live.htlc.offerer == Side::Remote && live.htlc.id == htlc_id)
        .ok_or_else(|| {
            Rule::ForwardBacking
                .build_violation("an incoming HTLC", format_args!("unknown id {htlc_id}"))
        })
}

fn find_unrouted(channel: &mut Channel, htlc_id: u64) -> Result<&mut LiveHtlc, Violation> {
    let live = find_incoming(channel, htlc_id)?;
    Rule::ForwardOnce.require(
        live.get_circuit().is_none(),
        "an HTLC without a route",
        format_args!("routed HTLC {htlc_id}"),
    )?;
    Ok(live)
}

fn find_payment<'a>(
    table: &'a mut PaymentTable,
    payment_hash: &[u8; 32],
) -> Result<&'a mut PaymentEntry, Violation> {
    let mut entries = table.entries.iter_mut();
    entries
        .find(|entry| entry.payment.payment_hash == *payment_hash)
        .ok_or_else(|| {
            Rule::PaymentApproval
                .build_violation("an approved payment hash", "one without an approval")
        })
}
