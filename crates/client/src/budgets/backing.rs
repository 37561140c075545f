//! The calls that back a forward or a received payment: with budgets, or within `max_unbudgeted_sat`.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::{
    Backing, BudgetId, Channel, IncomingHtlcId, LiveHtlc, Missing, OfferId, Operation,
    PaymentCircuit, Refusal, Rule, Slot, SlotState, Update, needs_budget,
};
use tokio::time::{Instant, timeout, timeout_at};

use super::requests::{BudgetNeed, ProposedRequests, QuotaCheck};
use super::unbudgeted::UnbudgetedHtlc;
use super::{BudgetIndex, STATEMENT_TIMEOUT};
use crate::Client;
use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::steps::driver::StepDriver;

/// How long an HTLC that gets no outputs waits for the budgets that are ending.
const END_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a part's refusal stands, so that each caller that has waited for it reads it.
const PART_RETRY_DELAY: Duration = Duration::from_secs(1);

/// How far the budget of a received payment's part has come.
pub(super) enum PartStatus {
    Pending,
    /// An update quorum has the state that admits it.
    Backed,
    /// With the time of the failure.
    Failed(ClientError, Instant),
}

impl Client {
    /// Checks that the fee reserve can back a forward of the incoming `htlc` of the
    /// channel with `state`, into the channel of `outgoing_slot`, within its peer's quota. It does not
    /// wait, and a repeated call changes nothing. It also applies the rules `dust_exposure` and
    /// `fee_exposure`. A forward needs no call, but one before `RouteHtlc` avoids a needless circuit.
    pub fn request_forward_allowance(
        &self,
        state: &SlotState,
        htlc: &Htlc,
        outgoing_slot: Slot,
    ) -> Result<()> {
        self.require_state(outgoing_slot)?;
        let (latest, amount_msat) = (self.check_incoming_htlc(state, htlc)?, htlc.amount_msat);
        if !needs_budget(amount_msat) {
            return self.count_unbudgeted(&latest, htlc, amount_msat);
        }
        // No budget has this circuit, because no circuit has an expiry of 0.
        let circuit = PaymentCircuit {
            slot: outgoing_slot,
            offer_id: 0,
            amount_msat,
            cltv_expiry: 0,
        };
        let need = self.describe_need(latest.get_channel()?, htlc, Some(circuit));
        self.with_index(|index| self.check_need(index, &latest, &need))?
    }

    /// Tells whether [`Self::obtain_forward_backing`] would succeed at once.
    pub fn is_forward_backed(&self, incoming_htlc_id: IncomingHtlcId, offer_id: OfferId) -> bool {
        let state = self.get_state(incoming_htlc_id.slot);
        state.is_none_or(|state| {
            self.count_unbudgeted_forward(&state, incoming_htlc_id.htlc_id, offer_id)
                .is_ok()
                && (self.find_forward_need(&state, incoming_htlc_id.htlc_id, offer_id))
                    .is_none_or(|need| need.is_admitted(&state))
        })
    }

    /// Waits, for at most 5 s, until the forward of `incoming_htlc_id` with `offer_id` is backed and can be offered.
    /// After [`ClientError::Rejected`], cancel the offer id and fail the HTLC. [`Self::submit`] calls it for
    /// each offer. It returns at once for a forward that a step would refuse for another reason.
    pub async fn obtain_forward_backing(
        &self,
        incoming_htlc_id: IncomingHtlcId,
        offer_id: OfferId,
    ) -> Result<()> {
        let Some(state) = self.get_state(incoming_htlc_id.slot) else {
            return Ok(());
        };
        self.count_unbudgeted_forward(&state, incoming_htlc_id.htlc_id, offer_id)?;
        let find_need = move |client: &Self, state: &SlotState| {
            client.find_forward_need(state, incoming_htlc_id.htlc_id, offer_id)
        };
        self.obtain_budgets(incoming_htlc_id.slot, find_need).await
    }

    /// Calls [`Self::obtain_forward_backing`] for each forward that `operations` offer.
    pub(crate) async fn obtain_offer_backing(&self, operations: &[Operation]) -> Result<()> {
        for operation in operations {
            let Operation::SignRemote { updates, .. } = operation else {
                continue;
            };
            for update in updates {
                if let &Update::Add { funding, .. } = update
                    && let (offer_id, Backing::Forward(incoming_htlc_id)) = funding
                {
                    Box::pin(self.obtain_forward_backing(incoming_htlc_id, offer_id)).await?;
                }
            }
        }
        Ok(())
    }

    /// Starts to back the incoming `htlc` of `state` as a part of a received payment, or returns why that
    /// has failed. It does not wait, and also applies the rules `dust_exposure` and `fee_exposure`.
    ///
    /// Call it once `htlc` is irrevocable, and fail the HTLC on an error that is not retryable. Only
    /// [`Self::accept_payment_part`] permits the release of the preimage.
    pub fn request_allowance(&self, state: &SlotState, htlc: &Htlc) -> Result<()> {
        let latest = self.check_incoming_htlc(state, htlc)?;
        if !needs_budget(htlc.amount_msat) {
            // As for a budget. On a closed channel, the part counts until its expiry.
            let height = (self.get_highest_height()).ok_or(Refusal::from(Missing::Ledger))?;
            (Rule::FeeReserve.require_at_most(
                "blocks until the incoming expiry",
                htlc.cltv_expiry.saturating_sub(height),
                2 * self.get_settings().limits.max_expiry_distance_blocks,
            ))
            .map_err(Refusal::from)?;
            return self.count_unbudgeted(&latest, htlc, htlc.amount_msat);
        }
        let incoming_htlc_id = IncomingHtlcId {
            slot: state.slot,
            htlc_id: htlc.id,
        };
        let need = self.describe_need(latest.get_channel()?, htlc, None);
        self.with_index(|index| {
            match index.parts.get(&incoming_htlc_id) {
                Some(PartStatus::Failed(error, failed_at))
                    if !error.is_retryable() && failed_at.elapsed() < PART_RETRY_DELAY =>
                {
                    return Err(error.clone());
                }
                Some(PartStatus::Failed(..)) | None => {
                    self.check_need(index, &latest, &need)?;
                    index.parts.insert(incoming_htlc_id, PartStatus::Pending);
                    self.spawn(move |client| client.back_part(incoming_htlc_id));
                }
                Some(PartStatus::Pending | PartStatus::Backed) => {}
            }
            Ok(())
        })?
    }

    /// Has the step that holds an unrouted HTLC request its budget if `is_part` selects it, as for a forward.
    /// That saves the payment two steps. Only the first call has an effect.
    pub fn set_part_filter(&self, is_part: impl Fn(&Htlc) -> bool + Send + Sync + 'static) {
        (self.shared.budgets.part_filter).get_or_init(|| Box::new(is_part));
    }

    /// Tells whether the incoming `htlc` of `slot` needs no budget, or an update quorum has its admitted one.
    pub(crate) fn is_part_backed(&self, slot: Slot, htlc: &Htlc) -> bool {
        let htlc_id = htlc.id;
        !needs_budget(htlc.amount_msat)
            || self.with_index(|index| {
                matches!(
                    index.parts.get(&IncomingHtlcId { slot, htlc_id }),
                    Some(PartStatus::Backed)
                )
            }) == Ok(true)
    }

    /// Waits, for at most `request_timeout`, until no budget of `incoming_htlc_ids` is pending.
    /// [`Self::accept_payment_part`] reports the result.
    pub async fn wait_for_allowances(&self, incoming_htlc_ids: &[IncomingHtlcId]) {
        let deadline = self.compute_deadline();
        loop {
            let decided = self.shared.budgets.part_decided.notified();
            let is_pending = self.with_index(|index| {
                (incoming_htlc_ids.iter()).any(|incoming_htlc_id| {
                    matches!(index.parts.get(incoming_htlc_id), Some(PartStatus::Pending))
                })
            });
            if is_pending != Ok(true) || timeout_at(deadline, decided).await.is_err() {
                return;
            }
        }
    }

    /// No voter checks a part's budget, so its state must not get lost once the preimage is released.
    async fn back_part(self, incoming_htlc_id: IncomingHtlcId) {
        let find_need = move |client: &Self, state: &SlotState| {
            let channel = state.channel.as_ref()?;
            let live = channel.find_htlc(Side::Remote, incoming_htlc_id.htlc_id)?;
            (live.may_need_reserve()).then(|| client.describe_need(channel, &live.htlc, None))
        };
        let result = async {
            match self.obtain_budgets(incoming_htlc_id.slot, find_need).await {
                // Unlike a forward, a part holds up no other update, so it waits for the views.
                Err(_) if self.lacks_fresh_quorum(0) => Err(Refusal::from(Missing::Ledger).into()),
                result => result,
            }?;
            self.store_state_on_quorum(incoming_htlc_id.slot).await
        };
        let status = match result.await {
            Ok(()) => PartStatus::Backed,
            Err(error) => PartStatus::Failed(error, Instant::now()),
        };
        self.with_index(|index| {
            index
                .parts
                .get_mut(&incoming_htlc_id)
                .map(|known| *known = status)
        })
        .ok();
        self.shared.budgets.part_decided.notify_waiters();
    }

    /// Requests the budgets that `find_need` finds in the latest state of `slot`, and waits until they
    /// are admitted or it finds no need.
    async fn obtain_budgets(
        &self,
        slot: Slot,
        find_need: impl Fn(&Self, &SlotState) -> Option<BudgetNeed> + Copy + Send + Sync + 'static,
    ) -> Result<()> {
        let deadline = Instant::now() + STATEMENT_TIMEOUT;
        let obtain = async {
            let mut has_waited = false;
            loop {
                let state = self.require_state(slot)?;
                let need = find_need(self, &state).filter(|need| !need.is_admitted(&state));
                let Some(need) = need else { return Ok(()) };
                self.check_proposing()?;
                if need.is_requested(&state) {
                    self.retry_slot(slot);
                    self.wait_for_state_after(slot, state.sequence).await;
                    continue;
                }
                let select = |index: &mut BudgetIndex| {
                    let selected = self.select_budgets(index, &state, &need, QuotaCheck::Apply);
                    selected
                        .map_err(|refusal| (refusal, Vec::from_iter(index.iter_ending_budgets())))
                };
                if let Err((refusal, ending)) = self.with_index(select)? {
                    if std::mem::replace(&mut has_waited, true) {
                        return Err(refusal.into());
                    }
                    timeout(END_TIMEOUT, self.wait_for_ends(ending)).await.ok();
                    continue;
                }
                let task = self.spawn(async move |client| {
                    let list_needs = |state: &SlotState| Vec::from_iter(find_need(&client, state));
                    (client.request_budgets(slot, list_needs, QuotaCheck::Apply)).await
                });
                match flatten_task_result(task.await) {
                    Ok(()) | Err(ClientError::Superseded) => {}
                    Err(error @ ClientError::Rejected(_)) => return Err(error),
                    Err(error) if error.is_retryable() => return Err(error),
                    // The caller's step is on another channel, which this error must not fail.
                    Err(error) => return Err(build_refusal("a step that requests it", error)),
                }
            }
        };
        timeout_at(deadline, obtain).await.unwrap_or_else(|_| {
            self.check_availability()?;
            self.with_index(|index| index.statement_timeout_at = Some(Instant::now()))?;
            let actual = format_args!("none within {STATEMENT_TIMEOUT:?}");
            Err(build_refusal("an update quorum's statements", actual))
        })
    }

    async fn wait_for_ends(&self, budgets: Vec<(Slot, BudgetId)>) {
        for (slot, id) in budgets {
            while let Some(state) = self
                .get_state(slot)
                .filter(|state| state.find_budget(id).is_some())
            {
                self.wait_for_state_after(slot, state.sequence).await;
            }
        }
    }

    /// Certifies a step that requests the budgets of `list_needs` which get outputs. It returns the
    /// error of any other.
    pub(super) async fn request_budgets(
        &self,
        slot: Slot,
        list_needs: impl Fn(&SlotState) -> Vec<BudgetNeed>,
        quota_check: QuotaCheck,
    ) -> Result<()> {
        let (mut driver, state) = StepDriver::prepare_own_step(self, slot).await?;
        let mut proposed = ProposedRequests::new(self, &state);
        let (mut operations, mut result) = (Vec::new(), Ok(()));
        for need in list_needs(&state) {
            match proposed.add_need(&state, &need, quota_check) {
                Ok(requests) => operations.extend(requests),
                Err(error) => result = Err(error),
            }
        }
        if !operations.is_empty() {
            driver.run_own_step(operations).await?;
        }
        result
    }

    /// Returns the incoming HTLC `htlc_id` of `state` with its circuit, if that has the unused `offer_id`
    /// and the HTLC is irrevocable.
    fn find_offerable_forward(
        &self,
        state: &SlotState,
        htlc_id: u64,
        offer_id: OfferId,
    ) -> Option<(Htlc, PaymentCircuit)> {
        let channel = state.channel.as_ref()?;
        let live = (channel.find_htlc(Side::Remote, htlc_id))
            .filter(|live| channel.is_irrevocable(live) && live.removal.is_none())?;
        let circuit = live
            .get_circuit()
            .filter(|circuit| circuit.offer_id == offer_id)?;
        let outgoing = self.get_state(circuit.slot)?;
        (outgoing.channel.as_ref()?.offer_ids.is_unused(offer_id)).then_some((live.htlc, circuit))
    }

    fn find_forward_need(
        &self,
        state: &SlotState,
        htlc_id: u64,
        offer_id: OfferId,
    ) -> Option<BudgetNeed> {
        let (htlc, circuit) = self.find_offerable_forward(state, htlc_id, offer_id)?;
        let channel = state.channel.as_ref()?;
        needs_budget(circuit.amount_msat).then(|| self.describe_need(channel, &htlc, Some(circuit)))
    }

    fn count_unbudgeted_forward(
        &self,
        state: &SlotState,
        htlc_id: u64,
        offer_id: OfferId,
    ) -> Result<()> {
        (self.find_offerable_forward(state, htlc_id, offer_id)).map_or(Ok(()), |(htlc, circuit)| {
            self.count_unbudgeted(state, &htlc, circuit.amount_msat)
        })
    }

    /// Refuses `need` unless it gets outputs now, or may get them once the ends in progress are certified.
    fn check_need(
        &self,
        index: &mut BudgetIndex,
        state: &SlotState,
        need: &BudgetNeed,
    ) -> Result<()> {
        match self.select_budgets(index, state, need, QuotaCheck::Apply) {
            Err(Refusal::Policy(violation))
                if violation.rule == Rule::FeeReserve
                    && index.iter_ending_budgets().next().is_some() =>
            {
                Ok(())
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Requires that `htlc` of `state` is neither failed nor barred, and within the limits on what a close
    /// leaves to the miners. Returns the slot's latest state.
    fn check_incoming_htlc(&self, state: &SlotState, htlc: &Htlc) -> Result<Arc<SlotState>> {
        let (channel, latest) = (state.get_channel()?, self.require_state(state.slot)?);
        let check = |latest: &Channel| {
            Rule::FeeReserve.require(
                (latest.find_htlc(Side::Remote, htlc.id)).is_none_or(LiveHtlc::may_need_reserve),
                "an HTLC that can still be routed or settled",
                format_args!("HTLC {}, which is failed or barred from routes", htlc.id),
            )?;
            channel.check_incoming_exposure(state.slot, &self.get_settings().limits, htlc)
        };
        check(latest.get_channel()?).map_err(Refusal::from)?;
        Ok(latest)
    }

    /// Counts `amount_msat`, the forward or the payment of `htlc`, against `max_unbudgeted_sat`.
    fn count_unbudgeted(&self, state: &SlotState, htlc: &Htlc, amount_msat: u64) -> Result<()> {
        let channel = state.get_channel()?;
        if !channel.is_unbudgeted(htlc, amount_msat) || channel.is_incoming_finished(htlc.id) {
            return Ok(());
        }
        let incoming_htlc_id = IncomingHtlcId {
            slot: state.slot,
            htlc_id: htlc.id,
        };
        let counted = UnbudgetedHtlc::new(channel, htlc, amount_msat);
        let limit_sat = self.get_settings().limits.max_unbudgeted_sat;
        let result = self.with_index(|index| {
            index
                .unbudgeted
                .admit_htlc(incoming_htlc_id, counted, limit_sat)
        });
        Ok(result?.map_err(Refusal::from)?)
    }
}

fn build_refusal(expected: &str, actual: impl std::fmt::Display) -> ClientError {
    let expected = format_args!("a budget with {expected}");
    Refusal::from(Rule::FeeReserve.build_violation(expected, actual)).into()
}
