//! The devices' checks that follow a step, made before it, so that a refusal changes nothing.

use std::sync::Arc;

use lnquorum_protocol::{
    CertifiedState, Charge, Closing, LiveHtlc, Operation, Phase, Refusal, Request, Response, Slot,
    SlotState, StateSource, Transition, ValidationContext, run_sign_checks,
};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;

/// The known states, with one replaced by the result of a dry run.
pub(crate) struct StateOverlay<'a> {
    pub states: &'a dyn StateSource,
    pub state: Arc<SlotState>,
}

impl StateSource for StateOverlay<'_> {
    fn get_certified(&self, slot: Slot) -> Option<Arc<CertifiedState>> {
        let certified = self.states.get_certified(slot)?;
        if slot != self.state.slot {
            return Some(certified);
        }
        Some(Arc::new(CertifiedState {
            certificate: certified.certificate.clone(),
            state: self.state.clone(),
        }))
    }

    fn find_funding_key_slot(&self, funding_key: &[u8; 32]) -> Option<Slot> {
        self.states.find_funding_key_slot(funding_key)
    }
}

impl Client {
    /// Adopts the amendments that a close quorum has, without waiting for the next status.
    pub async fn refresh_settings(&self) -> Result<()> {
        let after_version = self.get_settings().version;
        let request = Request::GetAmendments { after_version };
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let deadline = self.compute_deadline();
        for _ in 0..self.cluster().quorums().close {
            let response = exchange.require_response(deadline, "the amendments of a close quorum");
            if let (voter, Response::Amendments(amendments)) = response.await? {
                self.apply_amendments(voter, &amendments).await;
            }
        }
        Ok(())
    }

    /// Returns what `operations` would do in the step after `parent`, the result of a
    /// [`Self::dry_run`]. The rules that span slots see only certified states.
    pub fn dry_run_after(
        &self,
        parent: &Transition,
        operations: &[Operation],
    ) -> Result<Transition> {
        let (settings, header) = (self.get_settings(), parent.header);
        let parent = Some((&*parent.state, header.state));
        let transition =
            Transition::compute(self.cluster(), &settings, header.slot, parent, operations)?;
        self.check_links(&settings, &transition)?;
        self.check_voter_views(&settings, operations, &transition)?;
        Ok(transition)
    }

    /// Checks `closing` as the devices would, after [`Operation::Shutdown`] if that is still due.
    pub fn check_closing(&self, closing: &Closing) -> Result<()> {
        let mut state = self.require_state(closing.slot)?;
        if state.get_channel()?.phase != Phase::Shutdown {
            state = self.dry_run(closing.slot, &[Operation::Shutdown])?.state;
        }
        self.with_validation_context(&self.get_settings(), |validation_context| {
            let states = &StateOverlay {
                states: validation_context.states,
                state,
            };
            closing.build_job(&ValidationContext {
                states,
                ..*validation_context
            })
        })?;
        Ok(())
    }

    /// Returns [`ClientError::SignCheck`] if a newly offered HTLC in `state`, the result of a
    /// [`Self::dry_run`], fails a sign check in the client's view. The devices can still refuse:
    /// they have their own views and clocks, and only they know the total under the daily limit.
    pub fn check_offers(&self, state: &SlotState) -> Result<()> {
        let result = self.with_validation_context(&self.get_settings(), |validation_context| {
            let check_daily_limit = |live: &LiveHtlc| {
                if let Some(charge) = Charge::from_htlc(state.slot, live, validation_context.now_s)
                {
                    charge.check_total(charge.amount_msat, &validation_context.settings.limits)?;
                }
                Ok(())
            };
            run_sign_checks(state, validation_context, check_daily_limit)
        });
        match result {
            Err(Refusal::SignCheck { htlc_id, violation }) => {
                Err(ClientError::SignCheck { htlc_id, violation })
            }
            _ => Ok(()),
        }
    }
}
