//! Collects the voters' statements on budgets: from the votes on a step, or with a query.

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_crypto::Digest;
use lnquorum_protocol::{
    AdmissionStatement, BudgetQuery, BudgetVerdict, Cluster, EndStatement, Missing, Refusal,
    Request, Response, Slot, SlotState, Step, VoterIndex,
};
use tokio::time::Instant;

use super::progress::{StatementKey, StatementKind};
use super::requests::count_requests;
use super::{BudgetIndex, STATEMENT_TIMEOUT};
use crate::Client;
use crate::links::exchange::Exchange;
use crate::vote_collector::VoteCollector;

/// The most states that a voter gets for the verdicts of one response.
const MAX_SUPPLIED_SLOT_COUNT: usize = 16;

/// The statements on some budgets of one state. No I/O and no clock.
pub(crate) struct StatementTally {
    slot: Slot,
    sequence: u64,
    /// In the order of the verdicts. A collector is `None` once it is no longer needed.
    collectors: Vec<(StatementKey, Option<VoteCollector>)>,
}

impl StatementTally {
    /// Returns the tally for the requests of `step`, which results in `state`.
    pub fn from_step(cluster: &Cluster, step: &Step, state: &SlotState) -> Self {
        let old_count = (state.budgets.len()).saturating_sub(count_requests(&step.operations));
        let budgets = state.budgets[old_count..].iter();
        let keys = budgets.map(|budget| (StatementKind::Admission, budget.id));
        Self::new(cluster, state.slot, state.sequence, keys)
    }

    fn new(
        cluster: &Cluster,
        slot: Slot,
        sequence: u64,
        keys: impl Iterator<Item = StatementKey>,
    ) -> Self {
        let build_collector =
            |key| VoteCollector::new(hash_statement(cluster, key), cluster.quorums().update);
        Self {
            slot,
            sequence,
            collectors: Vec::from_iter(keys.map(|key| (key, Some(build_collector(key))))),
        }
    }

    /// Adds the `verdicts` that `voter` sent. Returns for each needed statement that they lack, what the
    /// voter reports as missing.
    pub fn add_verdicts(
        &mut self,
        cluster: &Cluster,
        voter: VoterIndex,
        verdicts: &[BudgetVerdict],
    ) -> Vec<Option<Missing>> {
        let mut withheld = Vec::new();
        for (index, (_, collector)) in self.collectors.iter_mut().enumerate() {
            let Some(collector) = collector else { continue };
            match verdicts.get(index) {
                Some(Ok(vote)) if collector.add_vote(cluster, voter, vote) => {}
                Some(Err(Refusal::NotYet(missing))) => withheld.push(Some(*missing)),
                _ => withheld.push(None),
            }
        }
        withheld
    }

    fn iter_needed_keys(&self) -> impl Iterator<Item = StatementKey> {
        (self.collectors.iter()).filter_map(|(key, collector)| collector.as_ref().map(|_| *key))
    }

    fn has_complete_statement(&self) -> bool {
        (self.collectors.iter())
            .any(|(_, collector)| collector.as_ref().is_some_and(VoteCollector::has_quorum))
    }

    /// Moves the statements that have a quorum into `index`. Returns whether there was one.
    fn move_complete_statements(&mut self, index: &mut BudgetIndex) -> bool {
        let mut has_moved = false;
        for (key, collector) in &mut self.collectors {
            if let Some(collector) = collector.take_if(|collector| collector.has_quorum()) {
                let progress = index.progress.entry(self.slot).or_default();
                let votes = collector.into_votes();
                progress.complete_statement(*key, self.sequence, votes, Instant::now());
                (index.statement_timeout_at).take_if(|_| key.0 == StatementKind::Admission);
                has_moved = true;
            }
        }
        has_moved
    }
}

impl Client {
    /// Keeps the statements that came with the votes on a step. Call it before its state is installed,
    /// which starts a query for the others.
    pub(crate) fn store_budget_statements(&self, mut tally: StatementTally) {
        if !tally.collectors.is_empty() {
            (self.with_index(|index| tally.move_complete_statements(index))).ok();
        }
    }

    /// Asks all voters for the statements `keys` on budgets of the certified state `sequence`, until each
    /// has an update quorum or is no longer needed, for at most [`STATEMENT_TIMEOUT`]. `keys` is sorted.
    pub(super) async fn query_statements(self, slot: Slot, sequence: u64, keys: Vec<StatementKey>) {
        let list_ids =
            |kind| Vec::from_iter(keys.iter().filter(|key| key.0 == kind).map(|key| key.1));
        let request = Request::GetBudgetStatements(Arc::new(BudgetQuery {
            slot,
            sequence,
            admission_ids: list_ids(StatementKind::Admission),
            end_ids: list_ids(StatementKind::End),
        }));
        let cluster = self.cluster();
        let mut tally = StatementTally::new(cluster, slot, sequence, keys.into_iter());
        let mut exchange = Exchange::start(&self, self.list_voters(), request);
        let deadline = Instant::now() + STATEMENT_TIMEOUT;
        while let Some((voter, response)) = exchange.receive(deadline).await {
            let verdicts = match response {
                Response::BudgetStatements(verdicts) => {
                    [verdicts.admissions, verdicts.ends].concat()
                }
                _ => Vec::new(),
            };
            let withheld = tally.add_verdicts(cluster, voter, &verdicts);
            if withheld.is_empty() && !tally.has_complete_statement() {
                continue;
            }
            let is_needed = self.with_index(|index| {
                if tally.move_complete_statements(index) {
                    self.advance_slot(index, slot);
                }
                let progress = index.progress.get(&slot);
                (tally.iter_needed_keys())
                    .any(|key| progress.is_some_and(|progress| progress.is_querying(&key)))
            });
            if is_needed != Ok(true) {
                return;
            }
            if !withheld.is_empty() {
                self.repeat_query(&mut exchange, voter, withheld);
            }
        }
        let record_timeout = |index: &mut BudgetIndex| {
            let progress = index.progress.entry(slot).or_default();
            for key in tally.iter_needed_keys() {
                tracing::debug!(
                    slot,
                    ?key,
                    "no update quorum has signed a statement on a budget"
                );
                progress.fail_statement(key, Instant::now());
            }
            self.advance_slot(index, slot);
        };
        self.with_index(record_timeout).ok();
    }

    /// Gives `voter` the states that it lacks for its `withheld` statements, and asks it again.
    fn repeat_query(
        &self,
        exchange: &mut Exchange,
        voter: VoterIndex,
        withheld: Vec<Option<Missing>>,
    ) {
        let slots = withheld
            .into_iter()
            .filter_map(|missing| missing?.get_slot());
        let slots = BTreeSet::from_iter(slots.take(MAX_SUPPLIED_SLOT_COUNT));
        let is_repeated = exchange.has_failed(voter);
        for &slot in &slots {
            self.supply_missing(voter, Missing::State(slot));
            if is_repeated {
                self.spawn(async move |client| client.read_conflicts(voter, slot).await);
            }
        }
        exchange.schedule_retry(voter);
    }

    /// Binds the outputs of the requests that `voter` has for `slot`, and that this process has missed.
    async fn read_conflicts(&self, voter: VoterIndex, slot: Slot) {
        let report = self.fetch_slot_report(voter, slot).await;
        for signed in report.iter().flat_map(|report| &report.pending) {
            (self.with_index(|index| self.bind_pending_step(index, &signed.step))).ok();
        }
    }
}

pub(super) fn hash_statement(cluster: &Cluster, (kind, id): StatementKey) -> Digest {
    match kind {
        StatementKind::Admission => cluster.hash_statement(&AdmissionStatement(id)),
        StatementKind::End => cluster.hash_statement(&EndStatement(id)),
    }
}
