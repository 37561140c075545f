//! When a budget is no longer needed. Each condition stays true once it is true.

use bitcoin::OutPoint;
use lnquorum_channel::Side;

use super::{Budget, BudgetPurpose};
use crate::ledger::{LedgerView, Lookup};
use crate::{Channel, END_DEPTH, HtlcRouting, Limits, SlotState, ValidationContext};

impl Channel {
    /// Tells whether the incoming HTLC `htlc_id` is finished, or can never get a circuit.
    pub fn is_finished_or_barred(&self, htlc_id: u64) -> bool {
        self.is_incoming_finished(htlc_id)
            || (self.find_htlc(Side::Remote, htlc_id))
                .is_some_and(|live| live.link == HtlcRouting::Unroutable)
    }
}

impl Budget {
    /// Tells whether the HTLC has ended off chain. `paid` is from a certified state of
    /// [`Self::get_paid_slot`], which for an incoming budget must not precede the request.
    pub fn is_obsolete(&self, paid: &Channel) -> bool {
        match self.purpose {
            BudgetPurpose::Incoming(htlc) => paid.is_finished_or_barred(htlc.id),
            BudgetPurpose::Outgoing(_, circuit) => {
                paid.is_forward_released(circuit.offer_id)
                    || (paid.offer_ids.fulfilled.iter())
                        .any(|item| item.offer_id == circuit.offer_id)
            }
            BudgetPurpose::Retirement => false,
        }
    }

    /// Returns the height from which no voter admits this budget, or `None` for a retirement.
    pub(crate) fn get_admission_limit_height(&self) -> Option<u32> {
        Some((self.get_incoming_htlc()?.cltv_expiry).saturating_add(END_DEPTH))
    }

    /// Tells whether each output has a spend at [`END_DEPTH`], or can never be admitted.
    ///
    /// A rebuilt view lacks the earlier spends, but a view also lacks an output that is created after its
    /// tip. An admitted output precedes [`Self::get_admission_limit_height`], so an unknown one counts as
    /// spent only in a view that is [`END_DEPTH`] blocks past that height.
    pub fn has_final_spends(&self, ledger: &dyn LedgerView) -> bool {
        let is_past_creation = (self.get_admission_limit_height().zip(ledger.get_height()))
            .is_some_and(|(limit_height, height)| height >= limit_height.saturating_add(END_DEPTH));
        self.has_spends_at_end_depth(ledger, is_past_creation)
    }

    /// Tells whether [`Self::has_final_spends`] can hold in a view that has the spends that `ledger` lacks.
    pub fn may_have_final_spends(&self, ledger: &dyn LedgerView) -> bool {
        self.has_final_spends(ledger) || self.has_spends_at_end_depth(ledger, self.is_admitted)
    }

    fn has_spends_at_end_depth(&self, ledger: &dyn LedgerView, is_unknown_spent: bool) -> bool {
        self.outputs.iter().all(|output| {
            let depth = match ledger.get_account_spend_depth(&output.outpoint) {
                Lookup::Unknown if is_unknown_spent => ledger.get_account_scan_depth(),
                lookup => lookup.into_found(),
            };
            depth >= Some(END_DEPTH)
        })
    }

    /// Tells whether, at `confirmation_depth`, the incoming HTLC has expired, or it or the budget's HTLC is
    /// spent or absent from its channel's close. `incoming` is the channel that has the budget, and
    /// `paid` that of [`Self::get_paid_slot`], if that slot has one.
    pub fn is_resolved(
        &self,
        incoming: &Channel,
        paid: Option<&Channel>,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) -> bool {
        let (Some(htlc), depth) = (self.get_incoming_htlc(), limits.confirmation_depth) else {
            return false;
        };
        (ledger.get_height()).is_some_and(|height| height >= htlc.cltv_expiry.saturating_add(depth))
            || are_outputs_spent(incoming, htlc.amount_msat, ledger, depth)
            || (self.get_circuit().zip(paid)).is_some_and(|(circuit, paid)| {
                are_outputs_spent(paid, circuit.amount_msat, ledger, depth)
            })
    }
}

impl ValidationContext<'_> {
    /// [`Budget::is_obsolete`] for a `budget` of the certified `state`.
    pub fn is_budget_obsolete(&self, state: &SlotState, budget: &Budget) -> bool {
        self.inspect_paid_channel(state, budget, |paid| {
            paid.is_some_and(|paid| budget.is_obsolete(paid))
        })
    }

    /// [`Budget::is_resolved`] for a `budget` of `state`.
    pub fn is_budget_resolved(&self, state: &SlotState, budget: &Budget) -> bool {
        self.inspect_paid_channel(state, budget, |paid| {
            (state.channel.as_ref()).is_some_and(|incoming| {
                budget.is_resolved(incoming, paid, self.ledger, &self.settings.limits)
            })
        })
    }

    fn inspect_paid_channel(
        &self,
        state: &SlotState,
        budget: &Budget,
        inspect: impl FnOnce(Option<&Channel>) -> bool,
    ) -> bool {
        let Some(circuit) = budget.get_circuit() else {
            return inspect(state.channel.as_ref());
        };
        let paid = self.get_state(circuit.slot).ok();
        inspect(paid.as_ref().and_then(|paid| paid.channel.as_ref()))
    }
}

/// Tells whether `channel` is closed, and each output of that close with the value of `amount_msat` is
/// spent, all at `depth`. Only such an output can be the HTLC's, on any version of either commitment.
fn are_outputs_spent(
    channel: &Channel,
    amount_msat: u64,
    ledger: &dyn LedgerView,
    depth: u32,
) -> bool {
    let get_final_spend = |outpoint: &OutPoint| {
        (ledger.get_spend(outpoint).into_found()).filter(|spend| spend.depth >= depth)
    };
    get_final_spend(&channel.parameters().funding_outpoint).is_some_and(|closing| {
        let txid = closing.transaction.compute_txid();
        (0..)
            .zip(&closing.transaction.output)
            .filter(|(_, output)| output.value.to_sat() == amount_msat / 1000)
            .all(|(vout, _)| get_final_spend(&OutPoint { txid, vout }).is_some())
    })
}
