//! Keeps a step from being proposed while the ledger views of its update quorum lag.
//!
//! Those voters would answer "not yet", and the step would block its slot until they catch up.

use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_channel::Side;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView};
use lnquorum_protocol::{
    Missing, Operation, Refusal, Settings, SlotState, Transition, ValidationContext, VoterStatus,
};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::allowances::LAGGING_QUORUM_TIMEOUT;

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

    fn get_unspent_output(&self, _: &OutPoint) -> Option<ConfirmedOutput> {
        None
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Option<ConfirmedSpend> {
        let spend = self.ledger.get_spend(outpoint)?;
        let lag_blocks = self.ledger.get_height()?.saturating_sub(self.height);
        let depth = spend.depth.saturating_sub(lag_blocks);
        (depth > 0).then_some(ConfirmedSpend { depth, ..spend })
    }
}

impl Client {
    /// Waits, for at most 5 s, until an update quorum reports the height of the client's ledger view.
    pub async fn wait_for_voter_views(&self) {
        let (height, deadline) = (
            self.shared.options.ledger.get_height(),
            Instant::now() + LAGGING_QUORUM_TIMEOUT,
        );
        while self.find_quorum_value(|status| status.ledger_height >= height) == Some(false)
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until an update quorum can confirm allowances, or has been unable to for 5 s.
    pub(super) async fn wait_for_confirming_quorum(&self) {
        while self
            .measure_confirmation_outage()
            .is_some_and(|duration| duration < LAGGING_QUORUM_TIMEOUT)
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns for how long ledger views have kept a responding update quorum from confirming allowances.
    pub(crate) fn measure_confirmation_outage(&self) -> Option<Duration> {
        let is_lagging = self.find_quorum_value(VoterStatus::can_confirm_allowances) == Some(false);
        let mut started_at = self.shared.steps.confirmation_outage_at.lock();
        *started_at = is_lagging.then(|| started_at.unwrap_or_else(Instant::now));
        started_at.map(|time| time.elapsed())
    }

    /// Returns [`Missing::Ledger`] if `transition` needs a block that no update quorum has. So it does
    /// for a route that would get no confirmation, because failing that back can need those views too.
    pub(super) fn check_voter_views(
        &self,
        settings: &Settings,
        operations: &[Operation],
        transition: &Transition,
    ) -> Result<(), Refusal> {
        if has_route_with_allowance(self, settings, operations, &transition.state)
            && self.measure_confirmation_outage() >= Some(LAGGING_QUORUM_TIMEOUT)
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

/// Tells whether `operations`, which result in `state`, route an HTLC that needs an allowance.
fn has_route_with_allowance(
    client: &Client,
    settings: &Settings,
    operations: &[Operation],
    state: &SlotState,
) -> bool {
    let describe_source = |operation: &Operation| {
        let (Operation::RouteHtlc { htlc_id, route }, Some(channel)) = (operation, &state.channel)
        else {
            return None;
        };
        let htlc = &channel.find_htlc(Side::Remote, *htlc_id)?.htlc;
        let outgoing = client.get_state(route.slot)?;
        (settings.limits)
            .describe_incoming(state.slot, channel, htlc, outgoing.channel.as_ref())
            .map(drop)
    };
    !settings.limits.uses_fee_outputs && operations.iter().find_map(describe_source).is_some()
}
