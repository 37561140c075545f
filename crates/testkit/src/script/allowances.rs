//! The entries of the allowance table that a script's requests need.

use lnquorum_channel::Side;
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    AllowanceUpdate, Backing, Charge, Operation, SlotState, ValidationContext,
};

use super::{Coordinator, ScriptError};
use crate::ledger::Ledger;

impl Coordinator {
    /// Certifies `update`, after reserving the table's slot if necessary.
    pub fn update_allowances(&mut self, update: AllowanceUpdate) -> Result<(), ScriptError> {
        let slot = self.settings.limits.allowance_slot;
        if !self.certified.contains_key(&slot) {
            self.reserve_slot(slot)?;
        }
        let operation = Operation::UpdateAllowances(Box::new(update));
        self.submit(slot, vec![operation]).map(drop)
    }

    /// Adds the entries for the newly offered HTLCs of `state`, whatever the totals, and releases
    /// the finished allowances. The devices' refusal to sign shows a failure.
    pub fn request_allowances(&mut self, state: &SlotState) {
        self.request_update(|validation_context, update| {
            let (table, limits) = (
                validation_context.get_allowance_table(),
                &validation_context.settings.limits,
            );
            let htlcs = state.channel.iter().flat_map(|channel| &channel.htlcs);
            for live in htlcs.filter(|live| live.is_newly_offered()) {
                let charge = Charge::from_htlc(state.slot, live, u64::MAX);
                update
                    .charged
                    .extend(charge.filter(|_| limits.daily_spending_limit_sat > 0));
                if let Some((_, Backing::Forward(source))) = live.get_backing()
                    && let Ok(incoming) = validation_context.get_state(source.slot)
                    && let Some(channel) = &incoming.channel
                    && let Some(live) = channel.find_htlc(Side::Remote, source.htlc_id)
                    && let Some(incoming) = limits.describe_incoming(
                        source.slot,
                        channel,
                        &live.htlc,
                        state.channel.as_ref(),
                    )
                    && !table.covers_htlc(&incoming)
                {
                    update.granted.insert(incoming.build_allowance());
                    update
                        .released
                        .extend(table.allowances.iter().filter(|allowance| {
                            (validation_context.get_state(allowance.slot)).is_ok_and(|state| {
                                (state.channel.iter()).any(|channel| allowance.is_finished(channel))
                            })
                        }));
                }
            }
        });
    }

    /// Adds the charge that `request` needs, whatever the total.
    pub(super) fn request_charge(&mut self, request: &SpendRequest) {
        self.request_update(|validation_context, update| {
            (update.charged).extend(
                Charge::from_spend(request, validation_context, u64::MAX)
                    .ok()
                    .flatten(),
            );
        });
    }

    fn request_update(
        &mut self,
        fill_update: impl FnOnce(&ValidationContext, &mut AllowanceUpdate),
    ) {
        let mut update = AllowanceUpdate::default();
        self.with_validation_context(&Ledger::new_deterministic(), 0, |validation_context| {
            fill_update(validation_context, &mut update)
        });
        if self.maintains_allowances && update != AllowanceUpdate::default() {
            // A step that too few voters see would lock them, and stall the table.
            let all_voters = (0..self.cluster.voters().len() as u8).collect();
            let targets = std::mem::replace(&mut self.targets, all_voters);
            self.update_allowances(update).ok();
            self.targets = targets;
        }
    }
}
