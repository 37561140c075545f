//! Size limits, under which whatever a voter accepts fits in every message that repeats it.
//!
//! Votes, certificates, close requests and history entries need none: their checks bound every
//! list in them.

use std::sync::Arc;

use borsh::BorshSerialize;

use crate::{
    AdminOperation, Attested, Cluster, InvalidRequest, Refusal, Report, ReportRequest, SignedStep,
    Step, Transition,
};

/// The largest encoding of a step. A step with 966 HTLCs in both commitments has a third of it.
pub const MAX_STEP_BYTES: usize = 512 << 10;

/// The largest encoding of a state. Only [`crate::PAYMENT_SLOT`] can come near it.
pub const MAX_STATE_BYTES: usize = 6532 << 10;

/// The largest encoding of all amendments together, which is several thousand of them.
pub const MAX_AMENDMENTS_BYTES: usize = 4 << 20;

/// A page of a report or of own records ends with the slot that takes it past this size.
pub const PAGE_BYTES: usize = 2 << 20;

/// The largest encoding of a report: a full page, one more slot with a state, two steps and a
/// proposal, all amendments, and room for that slot's locks, the request and the signatures.
pub const MAX_REPORT_BYTES: usize =
    PAGE_BYTES + MAX_STATE_BYTES + 3 * MAX_STEP_BYTES + MAX_AMENDMENTS_BYTES + (2 << 20);

/// Returns the length of the encoding of `value`.
pub fn count_encoded_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or(usize::MAX)
}

/// Requires that the encoding of `value`, which an error calls `name`, has at most `limit_bytes`.
pub fn check_size(
    name: &str,
    value: &impl BorshSerialize,
    limit_bytes: usize,
) -> Result<(), Refusal> {
    check_byte_count(name, count_encoded_bytes(value), limit_bytes)
}

pub(crate) fn check_byte_count(
    name: &str,
    size_bytes: usize,
    limit_bytes: usize,
) -> Result<(), Refusal> {
    if size_bytes > limit_bytes {
        return Err(Refusal::TooLarge {
            name: name.to_owned(),
            size_bytes: size_bytes as u64,
            limit_bytes: limit_bytes as u64,
        });
    }
    Ok(())
}

impl Step {
    /// Checks [`MAX_STEP_BYTES`]. The replay of a stored step does not, because formats 1 and 2
    /// had no limit.
    pub fn check_size(&self) -> Result<(), Refusal> {
        check_size("step", self, MAX_STEP_BYTES)
    }
}

impl Transition {
    /// Checks [`MAX_STATE_BYTES`].
    pub fn check_size(&self) -> Result<(), Refusal> {
        let log_split = self.state.split_data_log();
        let (state, log_bytes) = match &log_split {
            Some((state, data_log)) => (state, data_log.count_bytes()),
            None => (&*self.state, 0),
        };
        let split = state.split_payment_records();
        let (state, record_bytes) = match &split {
            Some((state, records)) => (state, records.count_entry_bytes()),
            None => (state, 0),
        };
        let size_bytes = match state.abridge_table() {
            Some(abridged) => count_encoded_bytes(&abridged.state) + abridged.entry_bytes,
            None => count_encoded_bytes(state),
        };
        check_byte_count(
            "state",
            size_bytes + record_bytes + log_bytes,
            MAX_STATE_BYTES,
        )
    }
}

impl SignedStep {
    /// Returns the step as records list it: without operations if an earlier format accepted it
    /// above [`MAX_STEP_BYTES`]. [`crate::Request::GetPendingStep`] returns it whole.
    pub fn abridge_if_oversized(self: &Arc<Self>) -> Arc<Self> {
        if self.step.check_size().is_ok() {
            return self.clone();
        }
        Arc::new(Self {
            step: Step {
                header: self.step.header,
                operations: Vec::new(),
            },
            signature: self.signature.clone(),
        })
    }
}

impl Cluster {
    /// Checks that `report` has the approved amendments after `version` and nothing else, so that
    /// its voter cannot enlarge a request that carries it.
    pub fn verify_amendment_report(
        &self,
        report: &Attested<Report>,
        version: u32,
    ) -> Result<(), Refusal> {
        let Report {
            request,
            amendments,
            slots,
            ..
        } = &report.statement;
        let are_consecutive = (u64::from(version) + 1..).zip(amendments).all(|(expected, approval)| {
            matches!(approval.verify_with_any_roster(self), Ok(AdminOperation::Amend(settings)) if u64::from(settings.version) == expected)
        });
        if *request != ReportRequest::for_amendments(version)
            || !slots.is_empty()
            || !are_consecutive
        {
            return Err(Refusal::Invalid(InvalidRequest::AmendmentReport {
                version,
            }));
        }
        self.verify_attested(report)
    }
}
