//! Stores a watchtower's fee lock, and reads the allowance tables from the voters that have stored it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_protocol::{
    CertifiedState, FeeLock, FeeLockReport, FeeLocks, Request, Response, SignedFeeLock, SlotState,
    VoterIndex,
};
use tokio::time::timeout_at;

use crate::Client;
use crate::error::{ClientError, Result};

/// What a quorum held after it had received a lock. All signatures in it are verified.
#[derive(Clone, Debug, Default)]
pub struct ReserveRecords {
    /// A lock of this key that the request has not replaced, as after a restart. Unless it includes
    /// the request's lock, that is not stored, and the other records are missing.
    pub own_lock: Option<FeeLock>,
    /// The locks of the other watchtowers.
    pub other_locks: Vec<Arc<SignedFeeLock>>,
    /// The number of watchtower keys.
    pub watchtower_count: usize,
    /// The states with an allowance table. None is older than that of a voter of the quorum.
    pub table_states: Vec<Arc<SlotState>>,
    /// What the quorum's reports require beside the locks, or 0 if no total was requested.
    pub allowance_total_sat: u64,
}

impl Client {
    /// Stores `lock` and the verified `other_locks` on a close quorum. Without any, it only reads.
    ///
    /// A fee without a share needs a second call, with `max_total_sat`. Then only voters count that have
    /// the client's tables, with allowances of at most that total. If another watchtower may pay for one of
    /// those, they must be an update quorum, because two close quorums need not share an honest voter.
    /// A close quorum suffices if `lock` is within the minimum lock, and `max_total_sat` covers its voters'
    /// [`FeeLockReport::committed_sat`].
    pub async fn lock_fees(
        &self,
        lock: Option<FeeLock>,
        other_locks: Vec<Arc<SignedFeeLock>>,
        max_total_sat: Option<u64>,
    ) -> Result<ReserveRecords> {
        let (settings, quorums) = (self.get_settings(), self.cluster().quorums());
        let watchtower_count = settings.watchtower_keys.len();
        let own_key = self.shared.options.identity.public_identity();
        let sent = lock.clone().unwrap_or_default();
        let (min_lock_sat, locked_sat) = (
            settings.compute_min_lock_sat(self.cluster()),
            sent.compute_total_sat(),
        );
        // `max_total_sat` counts each other lock as at least `locked_sat`, which may be below the minimum.
        let padding_sat =
            min_lock_sat.saturating_sub(locked_sat) * (watchtower_count as u64).saturating_sub(1);
        let max_total_sat = max_total_sat.map(|total_sat| total_sat.saturating_sub(padding_sat));
        let is_conflicting = |signed: &&Arc<SignedFeeLock>| {
            signed.signature.key == own_key
                && (1..=signed.lock.version).contains(&sent.version)
                && !signed.lock.includes_lock(&sent)
        };
        let mut locks = FeeLocks::default();
        for signed in &other_locks {
            locks.insert_lock(signed.clone());
        }
        let signed = lock.map(|lock| {
            Arc::new(SignedFeeLock {
                signature: self.sign_request(&lock),
                lock,
            })
        });
        let request = &Request::LockFees {
            locks: signed.into_iter().chain(other_locks).collect(),
            needs_total: max_total_sat.is_some(),
        };
        let known_tables = &Vec::from_iter(
            (self.get_table_slots().slots.into_iter())
                .filter_map(|slot| self.get_certified(slot))
                .filter(|certified| {
                    max_total_sat.is_some() && certified.state.payments.allowances.is_some()
                }),
        );
        let mut calls: FuturesUnordered<_> = (self.list_voters().iter())
            .map(|voter| self.request_lock_report(voter, request, max_total_sat, known_tables))
            .collect();
        let required_count = if watchtower_count > 1 {
            quorums.update
        } else {
            quorums.close
        };
        let mut table_slots = BTreeSet::new();
        let (mut report_count, mut allowance_total_sat) = (0, 0);
        // The totals of the reports of which a close quorum suffices.
        let mut sufficient_totals_sat = Vec::new();
        let deadline = self.compute_deadline();
        while report_count < required_count && sufficient_totals_sat.len() < quorums.close {
            let next = timeout_at(deadline, calls.next()).await.ok().flatten();
            let Some(report) = next.filter(|report| {
                report_count + usize::from(report.is_some()) + calls.len() >= quorums.close
            }) else {
                return Err(ClientError::from_unavailable(format_args!(
                    "only {report_count} voters have accepted the fee lock"
                )));
            };
            let Some(report) = report else { continue };
            if let Some(signed) = report.locks.iter().find(is_conflicting) {
                return Ok(ReserveRecords {
                    own_lock: Some(signed.lock.clone()),
                    watchtower_count,
                    ..ReserveRecords::default()
                });
            }
            let total_sat = report.allowance_total_sat.unwrap_or(0);
            report_count += 1;
            sufficient_totals_sat.extend(match total_sat {
                0 => Some(0),
                _ => (report.committed_sat).filter(|committed_sat| {
                    locked_sat <= min_lock_sat && Some(*committed_sat) <= max_total_sat
                }),
            });
            allowance_total_sat = allowance_total_sat.max(total_sat);
            table_slots.extend(report.table_step_counts.iter().map(|(slot, _)| *slot));
            for signed in report.locks {
                locks.insert_lock(signed);
            }
        }
        if report_count < required_count {
            allowance_total_sat = sufficient_totals_sat.into_iter().fold(0, u64::max);
        }
        if allowance_total_sat > 0 {
            allowance_total_sat += padding_sat;
        }
        let (own, others): (Vec<_>, Vec<_>) = (locks.list_locks(&settings).into_iter())
            .partition(|signed| signed.signature.key == own_key);
        let states = table_slots
            .into_iter()
            .filter_map(|slot| self.get_state(slot));
        Ok(ReserveRecords {
            own_lock: (own.first().map(|signed| signed.lock.clone()))
                .filter(|lock| lock.version >= sent.version),
            other_locks: others,
            watchtower_count,
            table_states: states
                .filter(|state| state.payments.allowances.is_some())
                .collect(),
            allowance_total_sat,
        })
    }

    /// Returns [`lnquorum_protocol::ActiveTables::compute_total_sat`] of the known tables.
    pub fn compute_allowance_total_sat(&self) -> u64 {
        let table_slots = self.get_table_slots();
        self.with_validation_context(&self.get_settings(), |validation_context| {
            validation_context
                .get_active_tables(&table_slots)
                .compute_total_sat(validation_context)
        })
    }

    /// Returns the report of `voter` with its valid locks, once the client has the tables that it names.
    async fn request_lock_report(
        &self,
        voter: VoterIndex,
        request: &Request,
        max_total_sat: Option<u64>,
        required_tables: &[Arc<CertifiedState>],
    ) -> Option<FeeLockReport> {
        let call_voter = async || match self.call(voter, request.clone()).await? {
            Response::FeeLocks(report) => Some(report),
            _ => None,
        };
        let list_missing_tables = |report: &FeeLockReport| {
            Vec::from_iter(required_tables.iter().filter(|certified| {
                let mut step_counts = report.table_step_counts.iter();
                !step_counts.any(|&(slot, step_count)| {
                    slot == certified.state.slot && step_count > certified.state.sequence
                })
            }))
        };
        let mut report = call_voter().await?;
        let missing_tables = list_missing_tables(&report);
        if !missing_tables.is_empty() {
            for certified in missing_tables {
                self.call(voter, Request::Adopt(certified.clone())).await?;
            }
            report = call_voter().await?;
        }
        if !list_missing_tables(&report).is_empty() || report.allowance_total_sat > max_total_sat {
            return None;
        }
        for &(slot, step_count) in &report.table_step_counts {
            let has_state =
                || self.get_state(slot).map_or(0, |state| state.sequence + 1) >= step_count;
            if !has_state() {
                self.fetch_slot_report(voter, slot)
                    .await
                    .filter(|_| has_state())?;
            }
        }
        let (settings, mut keys) = (self.get_settings(), BTreeSet::new());
        report.locks.retain(|signed| {
            keys.insert(signed.signature.key) && signed.verify(self.cluster(), &settings).is_ok()
        });
        Some(report)
    }
}
