//! Sends a lagging voter the steps of the allowance table that it has missed, instead of the table.

use std::collections::VecDeque;
use std::sync::Arc;

use lnquorum_protocol::{
    CertifiedState, Request, SignedStep, Slot, StepHeader, count_encoded_bytes,
};

use crate::Client;
use crate::links::link::{LinkState, Waiter};

/// The latest consecutive steps of the table, which together are no larger than its entries.
#[derive(Default)]
pub(crate) struct RecentTableSteps {
    /// Each step's header, its [`Request::Apply`], and the size of that.
    steps: VecDeque<(StepHeader, Request, usize)>,
    size_bytes: usize,
}

/// What one voter has of the table.
#[derive(Default)]
pub(crate) struct TableProgress {
    slot: Slot,
    /// The number of steps that it has confirmed.
    recorded_count: u64,
    /// The number of steps that it has once the transfers in flight arrive, if that is higher.
    sent_count: u64,
    /// The number of failed transfers. Those that were in flight behind one fail with it, and do not count.
    failure_count: u64,
}

impl TableProgress {
    /// Returns the voter's number of steps once it has recorded `request`, if that has a certificate
    /// of the table.
    pub fn count_steps_after(&self, request: &Request) -> Option<u64> {
        let header = match request {
            Request::Commit(certificate) | Request::Apply { certificate, .. } => certificate.header,
            Request::Adopt(certified) => certified.certificate.header,
            _ => return None,
        };
        (header.slot == self.slot).then(|| header.sequence.saturating_add(1))
    }

    pub fn confirm_steps(&mut self, step_count: u64) {
        self.recorded_count = self.recorded_count.max(step_count);
    }

    /// Notes the failure of a transfer that was sent at `failure_count`. A voter that refuses one has
    /// lost steps that it had confirmed.
    pub fn record_failure(&mut self, failure_count: u64, is_refused: bool) {
        if failure_count == self.failure_count {
            (self.sent_count, self.failure_count) = (0, failure_count + 1);
            if is_refused {
                self.recorded_count = 0;
            }
        }
    }
}

impl Client {
    /// Keeps `step`, which has produced `certified`, if that has the allowance table or the data log.
    pub(crate) fn retain_table_step(&self, step: &Arc<SignedStep>, certified: &CertifiedState) {
        let table = &certified.state.payments;
        if !table.is_transferred_by_steps() {
            return;
        }
        let (header, mut recent) = (step.step.header, self.shared.recent_table_steps.lock());
        if (recent.steps.back()).is_some_and(|(last, ..)| last.state != header.parent_state) {
            *recent = RecentTableSteps::default();
        }
        let request = Request::Apply {
            step: step.clone(),
            certificate: Arc::new(certified.certificate.clone()),
        };
        let size_bytes = count_encoded_bytes(&request);
        recent.steps.push_back((header, request, size_bytes));
        recent.size_bytes += size_bytes;
        while recent.size_bytes > table.count_entry_bytes()
            && let Some((.., size_bytes)) = recent.steps.pop_front()
        {
            recent.size_bytes -= size_bytes;
        }
    }

    /// Queues what brings the voter of `link` to `certified`.
    pub(crate) fn send_state(&self, link: &mut LinkState, certified: Arc<CertifiedState>) {
        let StepHeader { slot, sequence, .. } = certified.certificate.header;
        if !certified.state.payments.is_transferred_by_steps() {
            return link.send(Request::Adopt(certified), Waiter::Delivery(slot));
        }
        let progress = &mut link.table_progress;
        if progress.slot != slot {
            progress.slot = slot;
            progress.record_failure(progress.failure_count, true);
        }
        if progress.sent_count > sequence.max(progress.recorded_count) {
            return;
        }
        // At least the last step is sent, so that a voter which has lost its steps can refuse it.
        let first_sequence = (progress.recorded_count.max(progress.sent_count)).min(sequence);
        progress.sent_count = sequence + 1;
        progress.recorded_count = progress.recorded_count.min(sequence);
        let failure_count = progress.failure_count;

        let recent = self.shared.recent_table_steps.lock();
        let mut requests: Vec<_> = (recent.steps.iter().rev())
            .take_while(|(header, ..)| header.slot == slot && header.sequence >= first_sequence)
            .filter(|(header, ..)| header.sequence <= sequence)
            .map(|(_, request, _)| request.clone())
            .collect();
        if requests.len() as u64 <= sequence - first_sequence {
            requests = vec![Request::Adopt(certified)];
        }
        for request in requests.into_iter().rev() {
            link.send(
                request,
                Waiter::TableTransfer {
                    slot,
                    failure_count,
                },
            );
        }
    }
}
