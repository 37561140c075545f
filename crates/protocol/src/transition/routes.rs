//! Routes and tickets, which carry the rules that span channels.
//!
//! An incoming HTLC or an approved payment names, in its own slot's sequence, one ticket of the
//! outgoing channel. That channel's sequence uses or cancels each ticket once, and releases it only
//! when it can never be paid. So conflicting decisions always compete for one sequence number, and
//! any certified state of the other slot, however old, is sound evidence.

use lnquorum_channel::{Side, compute_payment_hash};

use super::fees::check_fee_exposure;
use super::updates::{check_dust_exposure, take_ticket};
use super::{Draft, LinkCheck, get_channel, refuse_order};
use crate::{
    Approval, Channel, Evidence, HtlcRouting, LiveHtlc, MAX_PAYMENT_COUNT, PAYMENT_SLOT, Payment,
    PaymentEntry, PaymentRecord, PaymentTable, Refusal, Route, Rule, Ticket, Violation,
};

const MAX_PART_COUNT: usize = 64;

impl Draft<'_> {
    pub(super) fn route_htlc(&mut self, htlc_id: u64, route: Route) -> Result<(), Violation> {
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
            route.amount_msat,
            live.htlc.amount_msat,
        )?;
        let gap_blocks = i64::from(live.htlc.cltv_expiry) - i64::from(route.cltv_expiry);
        Rule::ForwardExpiryGap.require_at_least(
            "expiry gap in blocks",
            gap_blocks,
            self.limits.min_expiry_gap_blocks.into(),
        )?;
        live.link = HtlcRouting::Incoming(Some(route));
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
        let route = live.get_route().ok_or_else(|| {
            refuse_order(
                "a routed HTLC",
                format_args!("HTLC {htlc_id} without a route"),
            )
        })?;
        live.link = HtlcRouting::Incoming(None);
        self.effects.link_checks.push(LinkCheck::ForwardRelease {
            htlc_id,
            route,
            payment_hash: live.htlc.payment_hash,
            evidence,
        });
        Ok(())
    }

    pub(super) fn bar_routes(&mut self, htlc_id: u64) -> Result<(), Violation> {
        find_unrouted(get_channel(&mut self.state)?, htlc_id)?.link = HtlcRouting::Unroutable;
        Ok(())
    }

    pub(super) fn cancel_ticket(&mut self, ticket: Ticket) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        take_ticket(channel, ticket)?;
        channel.tickets.released.push(ticket);
        Ok(())
    }

    pub(super) fn raise_ticket_floor(&mut self, floor: Ticket) -> Result<(), Violation> {
        let tickets = &mut get_channel(&mut self.state)?.tickets;
        Rule::ForwardOnce.require_at_least("ticket floor", floor, tickets.floor)?;
        tickets.floor = floor;
        tickets.used.retain(|&ticket| ticket >= floor);
        Ok(())
    }

    pub(super) fn forget_preimage(
        &mut self,
        ticket: Ticket,
        evidence: Evidence,
    ) -> Result<(), Violation> {
        let fulfilled = &mut get_channel(&mut self.state)?.tickets.fulfilled;
        let index = fulfilled
            .iter()
            .position(|fulfillment| fulfillment.ticket == ticket)
            .ok_or_else(|| refuse_order("a fulfilled ticket", format_args!("ticket {ticket}")))?;
        self.effects.link_checks.push(LinkCheck::Settlement {
            source: fulfilled.remove(index).source,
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
        route: Route,
    ) -> Result<(), Violation> {
        let PaymentEntry { payment, parts, .. } =
            find_payment(&mut self.state.payments, payment_hash)?;
        parts.push(route);
        Rule::PaymentApproval.require_at_most("part count", parts.len(), MAX_PART_COUNT)?;
        let total_msat: u128 = parts.iter().map(|part| u128::from(part.amount_msat)).sum();
        let limit_msat = u128::from(payment.amount_msat) + u128::from(payment.fee_limit_msat);
        Rule::PaymentApproval.require_at_most("msat of all parts", total_msat, limit_msat)
    }

    pub(super) fn unroute_payment(
        &mut self,
        payment_hash: &[u8; 32],
        route: Route,
    ) -> Result<(), Violation> {
        let parts = &mut find_payment(&mut self.state.payments, payment_hash)?.parts;
        let index = parts
            .iter()
            .position(|part| *part == route)
            .ok_or_else(|| refuse_order("a part of the payment", "another route"))?;
        parts.remove(index);
        // The ledger is no evidence here: it does not show a part that was fulfilled before the close.
        self.effects.link_checks.push(LinkCheck::PaymentRelease {
            route,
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
        route: Route,
        is_failed: bool,
    ) -> Result<(), Violation> {
        Rule::PaymentApproval.require_equal("slot", self.state.slot, PAYMENT_SLOT)?;
        let records = &mut self.state.payments.records;
        match is_failed {
            true => records.insert_failure(self.state.sequence, payment_hash, route),
            false => records.remove_record(payment_hash, route),
        }
        self.effects.link_checks.push(LinkCheck::UnclaimedPayment {
            slot: route.slot,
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
        live.get_route().is_none(),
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
