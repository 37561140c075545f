//! Keeps a step from being proposed while the ledger views of its update quorum lag.
//!
//! Those voters would answer "not yet", and the step would block its slot until they catch up.

use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{
    Missing, Operation, Refusal, Settings, Transition, ValidationContext, VoterStatus, needs_budget,
};
use tokio::time::{Instant, sleep};

use crate::Client;

/// How long a call waits while lagging ledger views leave no update quorum.
const LAGGING_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The spends in `ledger` up to `height`. It has no unspent outputs, which no link check reads.
struct TruncatedLedger<'a> {
    ledger: &'a dyn LedgerView,
    height: u32,
    tip_time_s: Option<u64>,
}

impl LedgerView for TruncatedLedger<'_> {
    fn get_height(&self) -> Option<u32> {
        Some(self.height)
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        self.tip_time_s
    }

    fn get_unspent_output(&self, _: &OutPoint) -> Lookup<ConfirmedOutput> {
        Lookup::Unknown
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        let truncate = |spend: ConfirmedSpend| {
            let lag_blocks = self.ledger.get_height()?.saturating_sub(self.height);
            let depth = spend.depth.saturating_sub(lag_blocks);
            (depth > 0).then_some(ConfirmedSpend { depth, ..spend })
        };
        // The voters' searches may have ended, whatever the state of this view's.
        Lookup::from_complete(
            self.ledger
                .get_spend(outpoint)
                .into_found()
                .and_then(truncate),
        )
    }
}

impl Client {
    /// Waits, for at most 5 s, until an update quorum reports the height of the client's ledger view.
    /// Returns whether one does.
    pub async fn wait_for_voter_views(&self) -> bool {
        let (height, deadline) = (
            self.shared.options.ledger.get_height(),
            Instant::now() + LAGGING_QUORUM_TIMEOUT,
        );
        loop {
            let has_height = self.find_quorum_value(|status| status.ledger_height >= height);
            if has_height != Some(false) || Instant::now() >= deadline {
                return has_height == Some(true);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until an update quorum has the ledger views that statements need, or has lacked them for 5 s.
    pub(super) async fn wait_for_fresh_quorum(&self) {
        while self
            .measure_view_outage()
            .is_some_and(|duration| duration < LAGGING_QUORUM_TIMEOUT)
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns for how long stale ledger views have kept a responding update quorum from admitting budgets.
    pub(crate) fn measure_view_outage(&self) -> Option<Duration> {
        let is_lagging = self.lacks_fresh_quorum(0);
        let mut started_at = self.shared.steps.view_outage_at.lock();
        *started_at = is_lagging.then(|| started_at.unwrap_or_else(Instant::now));
        started_at.map(|time| time.elapsed())
    }

    /// Returns [`Missing::Ledger`] if `transition` needs a block that no update quorum has. So it does
    /// for a circuit that would get no budgets, because failing that back can need those views too.
    pub(super) fn check_voter_views(
        &self,
        settings: &Settings,
        operations: &[Operation],
        transition: &Transition,
    ) -> Result<(), Refusal> {
        if has_budgeted_circuit(operations)
            && self.measure_view_outage() >= Some(LAGGING_QUORUM_TIMEOUT)
        {
            return Err(Missing::Ledger.into());
        }
        let ledger = &*self.shared.options.ledger;
        let height = self
            .find_quorum_value(|status| status.ledger_height)
            .flatten();
        let Some(height) = height.filter(|&height| Some(height) < ledger.get_height()) else {
            return Ok(());
        };
        let tip_time_s = self.find_quorum_value(|status| status.tip_time_s).flatten();
        self.with_validation_context(settings, |validation_context| {
            let quorum_context = ValidationContext {
                ledger: &TruncatedLedger {
                    ledger,
                    height,
                    tip_time_s,
                },
                ..*validation_context
            };
            match transition.check_links(&quorum_context) {
                Err(refusal @ Refusal::NotYet(Missing::Ledger)) => Err(refusal),
                _ => Ok(()),
            }
        })
    }

    /// Returns the highest value that an update quorum reaches, if one responds.
    fn find_quorum_value<T: Ord>(&self, get_value: impl Fn(&VoterStatus) -> T) -> Option<T> {
        let voters = (self.list_voters().iter()).filter(|&voter| self.is_responding(voter));
        let mut values = Vec::from_iter(
            voters.filter_map(|voter| Some(get_value(self.lock_link(voter).status.as_ref()?))),
        );
        values.sort_unstable();
        values
            .into_iter()
            .nth_back(self.cluster().quorums().update - 1)
    }
}

/// Tells whether `operations` route a forward that needs budgets.
pub(super) fn has_budgeted_circuit(operations: &[Operation]) -> bool {
    operations.iter().any(|operation| {
        matches!(operation, Operation::RouteHtlc { circuit, .. } if needs_budget(circuit.amount_msat))
    })
}
