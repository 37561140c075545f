//! What the voters' ledger views allow, where that differs from the client's own view.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{FeeRate, OutPoint};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{Missing, Refusal, Settings, SlotState, Transition, ValidationContext};

use crate::Client;
use crate::options::StaleLedger;
use crate::steps::precheck::StateOverlay;

/// How long a slot's steps need the client's own view after the voters have not passed one.
const VOTER_CHECK_BACKOFF: Duration = Duration::from_secs(10);

/// Whose ledger view must pass a step before it is logged.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LinkVerifier {
    /// The client's view has passed it.
    Client,
    /// It needs only a height, a forward's timeout or the absence of a claim, which the client's view is too old to show.
    Voters,
}

/// Presents `ledger` as if it lacked no block, so a spend that it lacks does not exist.
struct PresumedLedger<'a> {
    ledger: &'a dyn LedgerView,
    height: Option<u32>,
    now_s: u64,
}

impl LedgerView for PresumedLedger<'_> {
    fn get_height(&self) -> Option<u32> {
        self.height
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        Some(self.now_s)
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        self.ledger.get_unspent_output(outpoint)
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        Lookup::from_complete(self.ledger.get_spend(outpoint).into_found())
    }
}

impl Client {
    /// Returns the K-th highest of the feerates by which the responding devices limit the node's claims.
    pub fn get_device_feerate(&self) -> Option<FeeRate> {
        let get_feerate =
            |device| Some(self.lock_link(device).status.as_ref()?.feerate_sat_per_kwu);
        let devices = (self.list_devices().iter()).filter(|&device| self.is_responding(device));
        let mut feerates = Vec::from_iter(devices.filter_map(get_feerate));
        feerates.sort_unstable();
        let feerate = feerates.into_iter().nth_back(self.get_signer_count() - 1);
        feerate.map(FeeRate::from_sat_per_kwu)
    }

    /// Checks the rules of `transition` that span slots. A proposed step cannot be withdrawn, so one
    /// that needs a ledger view gets [`Missing::Ledger`] while stale views leave no update quorum.
    pub(crate) fn check_links(
        &self,
        settings: &Settings,
        transition: &Transition,
    ) -> Result<LinkVerifier, Refusal> {
        self.check_links_with(settings, transition, None)
    }

    /// [`Self::check_links`] as if the slot of `overlay` had that state.
    pub(crate) fn check_links_with(
        &self,
        settings: &Settings,
        transition: &Transition,
        overlay: Option<Arc<SlotState>>,
    ) -> Result<LinkVerifier, Refusal> {
        let (lacks_fresh_quorum, height) = (self.lacks_fresh_quorum(0), self.get_highest_height());
        self.with_validation_context(settings, |validation_context| {
            let ValidationContext {
                ledger,
                now_s,
                states,
                ..
            } = *validation_context;
            let overlay = overlay.map(|state| StateOverlay { states, state });
            let states = overlay.as_ref().map_or(states, |overlay| overlay);
            let with_ledger = |ledger| ValidationContext {
                ledger,
                states,
                ..*validation_context
            };
            let presumed_ledger = PresumedLedger {
                ledger,
                height,
                now_s,
            };
            transition.check_padding_htlc_expiries(&with_ledger(&presumed_ledger))?;
            let verifier = match transition.check_links(&with_ledger(ledger)) {
                Err(Refusal::NotYet(Missing::Ledger)) if self.may_ask_voters(transition) => {
                    let presumed_context = with_ledger(&presumed_ledger);
                    let result = match ledger.get_height() < height {
                        true => transition.check_links_without_ledger_releases(&presumed_context),
                        false => transition.check_links(&presumed_context),
                    };
                    result.map(|()| LinkVerifier::Voters)
                }
                result => result.map(|()| LinkVerifier::Client),
            }?;
            match lacks_fresh_quorum.then(|| transition.check_links(&with_ledger(&StaleLedger))) {
                Some(Err(refusal @ Refusal::NotYet(Missing::Ledger))) => Err(refusal),
                _ => Ok(verifier),
            }
        })
    }

    /// After a refusal, dry runs name the part of the step that needs a view, so that the rest proceeds.
    fn may_ask_voters(&self, transition: &Transition) -> bool {
        let entry = self.shared.slots.find_entry(transition.header.slot);
        let refused_at = entry.and_then(|entry| entry.data.lock().links_refused_at);
        refused_at.is_none_or(|instant| instant.elapsed() >= VOTER_CHECK_BACKOFF)
    }

    /// Tells whether an update quorum responds, but not without a voter whose view is stale or below
    /// `min_height`.
    pub(crate) fn lacks_fresh_quorum(&self, min_height: u32) -> bool {
        let (mut responding_count, mut fresh_count) = (0, 0);
        for voter in self
            .list_voters()
            .iter()
            .filter(|&voter| self.is_responding(voter))
        {
            let status = &self.lock_link(voter).status;
            responding_count += 1;
            fresh_count += usize::from(
                status
                    .as_ref()
                    .is_some_and(|status| status.ledger_height >= Some(min_height)),
            );
        }
        let quorum = self.cluster().quorums().update;
        fresh_count < quorum && quorum <= responding_count
    }
}
