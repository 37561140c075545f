//! Approved admin operations: the versions of the settings, and the recovery plan.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_crypto::{PublicIdentity, VoterSet};
use lnquorum_protocol::{
    AdminOperation, Approval, Attested, Cluster, Missing, PAYMENT_SLOT, RecoveryPlan, Report,
    ReportRequest, Request, Response, Rule, Settings, Violation, VoterIndex, VoterStatus,
    find_node_key_version, find_replacement_amendments, list_recorded_amendments,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::Result;
use crate::links::exchange::Exchange;
use crate::refusals::Refusals;

/// How long an approval waits for the other voters once the required ones have recorded it.
const APPROVAL_GRACE_PERIOD: Duration = Duration::from_millis(500);

pub(crate) struct Approvals {
    /// The settings, by version.
    versions: Vec<Arc<Settings>>,
    /// The amendments, from the one that made version 1.
    amendments: Vec<Arc<Approval>>,
    /// The node keys of amendments that fewer than K voters have reported, with their versions.
    unconfirmed_node_keys: Vec<(u32, PublicIdentity)>,
    pub recovery_plan: Option<Arc<RecoveryPlan>>,
    /// The key that an approved freeze lets close channels.
    recovery_key: Option<PublicIdentity>,
}

impl Approvals {
    pub fn new(cluster: &Cluster) -> Self {
        let versions = vec![Arc::new(cluster.manifest().settings.clone())];
        Self {
            versions,
            amendments: Vec::new(),
            unconfirmed_node_keys: Vec::new(),
            recovery_plan: None,
            recovery_key: None,
        }
    }

    pub fn get_version(&self, version: u32) -> Option<Arc<Settings>> {
        self.versions.get(version as usize).cloned()
    }

    pub fn get_node_key_version(&self) -> u32 {
        find_node_key_version(&self.versions)
    }

    /// Tells whether `key` is, or may be, the node's in `version` or a later one.
    pub fn is_node_key_since(&self, version: u32, key: &PublicIdentity) -> bool {
        self.versions
            .iter()
            .skip(version as usize)
            .any(|settings| settings.node_key == *key)
            || self
                .unconfirmed_node_keys
                .iter()
                .any(|(_, other)| other == key)
    }

    /// Tells whether `key` may request a force close now.
    pub fn is_coordinator_key(&self, key: &PublicIdentity) -> bool {
        self.get_latest().has_coordinator(key) || self.recovery_key == Some(*key)
    }

    /// Tells whether any key of an earlier version may no longer request a force close.
    pub fn has_replaced_coordinator(&self) -> bool {
        (self.versions.iter())
            .flat_map(|settings| settings.watchtower_keys.iter().chain([&settings.node_key]))
            .any(|key| !self.is_coordinator_key(key))
    }

    /// Replaces all amendments with the verified `amendments`, unless one has followed `current`.
    fn replace_amendments(&mut self, current: &[Arc<Approval>], amendments: Vec<Arc<Approval>>) {
        if self.amendments != current {
            return;
        }
        let latest = self.get_latest();
        self.unconfirmed_node_keys
            .push((latest.version, latest.node_key));
        self.versions.truncate(1);
        for approval in &amendments {
            if let AdminOperation::Amend(settings) = &approval.proposal.admin_operation {
                self.versions.push(Arc::new(settings.clone()));
            }
        }
        self.amendments = amendments;
    }

    fn get_latest(&self) -> &Arc<Settings> {
        &self.versions[self.amendments.len()]
    }
}

impl Client {
    /// Returns the latest known settings.
    pub fn get_settings(&self) -> Arc<Settings> {
        self.shared.approvals.read().get_latest().clone()
    }

    /// Returns the settings of `version`, which is at most the latest known one.
    pub(crate) fn get_settings_of_version(&self, version: u32) -> Result<Arc<Settings>, Missing> {
        let approvals = self.shared.approvals.read();
        (approvals.versions.get(version as usize).cloned()).ok_or(Missing::Settings(version))
    }

    /// Fails if `allowance_slot` is not reserved, so that no charge is recorded and no fee output is retired.
    pub fn check_allowance_slot(&self) -> Result<(), Violation> {
        let slot = self.get_settings().limits.allowance_slot;
        // The client reserves the payment slot itself.
        Rule::FeeReserve.require(
            slot == PAYMENT_SLOT || self.get_state(slot).is_some(),
            "a reserved allowance_slot",
            format_args!("slot {slot}"),
        )
    }

    /// Submits an amendment, a freeze or a recovery plan, and returns how many voters recorded it.
    /// An amendment needs a close quorum, and the other admin operations the K devices that they name.
    pub async fn submit_approval(&self, approval: Arc<Approval>) -> Result<usize> {
        let signer_count = self.get_signer_count();
        let (voters, required_count) = match approval.verify_with_any_roster(self.cluster())? {
            AdminOperation::Freeze(freeze) => (freeze.devices.into(), signer_count),
            AdminOperation::Recover(plan) => (plan.devices.into(), signer_count),
            _ => (self.list_voters(), self.cluster().quorums().close),
        };
        let voters: VoterSet = voters
            .iter()
            .filter(|voter| self.list_voters().contains(*voter))
            .collect();
        let mut exchange = Exchange::start(self, voters, Request::SubmitApproval(approval.clone()));
        let (mut recorded_count, mut refusals) = (0, Refusals::default());
        let deadline = self.compute_deadline();
        while recorded_count < required_count {
            match exchange
                .require_response(deadline, "voters to record the approval")
                .await?
            {
                (_, Response::Recorded) => recorded_count += 1,
                (voter, response) => refusals.insert(voter, response),
            }
            refusals.check_count((voters.len() + 1).saturating_sub(required_count))?;
        }
        self.apply_approval(&approval);
        let deadline = Instant::now() + APPROVAL_GRACE_PERIOD;
        while recorded_count < voters.len()
            && let Some((_, response)) = exchange.receive(deadline).await
        {
            recorded_count += usize::from(response == Response::Recorded);
        }
        for link in &self.shared.links {
            link.status_requested.notify_one();
        }
        Ok(recorded_count)
    }

    /// Adopts the amendments of a frozen device even if they have expired, and returns the settings of
    /// the last. Only a recovery may call it, because it trusts each of its devices.
    pub fn adopt_device_amendments(
        &self,
        amendments: &[Arc<Approval>],
    ) -> Result<Option<Settings>> {
        let mut latest = None;
        for approval in amendments {
            if let AdminOperation::Amend(settings) =
                approval.verify_with_any_roster(self.cluster())?
            {
                self.apply_approval(approval);
                latest = Some(settings);
            }
        }
        Ok(latest.cloned())
    }

    /// Relays the amendments that `voter` sent, and applies those that K voters then have. Any other can
    /// still expire, and no quorum would vote on a step that names it. Returns whether all are valid.
    pub(crate) async fn apply_amendments(
        &self,
        voter: VoterIndex,
        amendments: &[Arc<Approval>],
    ) -> bool {
        let version = self.get_settings().version;
        let (mut last_version, mut relayed) = (version, Vec::new());
        for approval in amendments {
            let settings = match approval.verify_with_any_roster(self.cluster()) {
                Ok(AdminOperation::Amend(settings)) if settings.version == last_version + 1 => {
                    settings
                }
                Ok(_) => continue,
                Err(refusal) => {
                    self.report_fault(voter, format_args!("invalid amendment: {refusal}"));
                    return false;
                }
            };
            last_version = settings.version;
            if self.get_time_s() < approval.proposal.expires_at_s
                && approval.has_current_signatures(self.cluster())
            {
                relayed.push(approval.clone());
            }
            let mut approvals = self.shared.approvals.write();
            let entry = (settings.version, settings.node_key);
            if settings.version > approvals.get_latest().version
                && !approvals.unconfirmed_node_keys.contains(&entry)
            {
                approvals.unconfirmed_node_keys.push(entry);
            }
        }
        if last_version == version {
            return true;
        }
        let reports = (self.collect_amendment_reports(version, last_version, &relayed)).await;
        let recorded = list_recorded_amendments(self.cluster(), &reports, version);
        if version + recorded.len() as u32 > self.get_settings().version {
            // A byzantine reporter may not repeat its report.
            for voter in self.list_voters().iter() {
                drop(self.call(voter, Request::AdoptAmendments(reports.clone())));
            }
        }
        recorded
            .iter()
            .for_each(|approval| self.apply_approval(approval));
        true
    }

    /// Brings the client and a `voter` that is at `version` to the later of their versions.
    pub(crate) async fn exchange_amendments(&self, voter: VoterIndex, version: u32) {
        let after_version = self.get_settings().version;
        if version > after_version
            && let Some(Response::Amendments(amendments)) = self
                .call(voter, Request::GetAmendments { after_version })
                .await
        {
            self.apply_amendments(voter, &amendments).await;
        }
        let missing: Vec<_> = self
            .shared
            .approvals
            .read()
            .amendments
            .iter()
            .skip(version as usize)
            .cloned()
            .collect();
        for amendment in missing {
            let response = self.call(voter, Request::SubmitApproval(amendment)).await;
            if matches!(response, Some(Response::Refused(_))) {
                let last_version = self.get_settings().version;
                let reports = self
                    .collect_amendment_reports(version, last_version, &[])
                    .await;
                self.call(voter, Request::AdoptAmendments(reports)).await;
                return;
            }
        }
    }

    /// Tells whether the client has other settings than a voter for the version in its `status`.
    pub(crate) fn has_amendment_conflict(&self, status: &VoterStatus) -> bool {
        let approvals = self.shared.approvals.read();
        (approvals.versions.get(..=status.settings_version as usize))
            .is_some_and(|versions| Settings::compute_digest(versions) != status.settings_digest)
    }

    /// Gives the client and `voter` the amendment that a quorum has for their common version.
    pub(crate) async fn resolve_amendment_conflict(&self, voter: VoterIndex) {
        let reports = self.collect_amendment_reports(0, u32::MAX, &[]).await;
        let current = self.shared.approvals.read().amendments.clone();
        if let Some(amendments) =
            find_replacement_amendments(self.cluster(), &reports, &current, self.get_time_s())
        {
            (self.shared.approvals.write()).replace_amendments(&current, amendments);
        }
        self.call(voter, Request::AdoptAmendments(reports)).await;
    }

    /// Collects reports until they prove the amendments after `version` up to `last_version`, or
    /// until every call has ended. Each voter first gets the `relayed` amendments.
    async fn collect_amendment_reports(
        &self,
        version: u32,
        last_version: u32,
        relayed: &[Arc<Approval>],
    ) -> Vec<Arc<Attested<Report>>> {
        let read_report = async |voter| {
            for approval in relayed {
                self.call(voter, Request::SubmitApproval(approval.clone()))
                    .await?;
            }
            self.call(
                voter,
                Request::GetReport(ReportRequest::for_amendments(version)),
            )
            .await
        };
        let mut calls: FuturesUnordered<_> =
            (self.list_voters().iter()).map(&read_report).collect();
        let mut reports = Vec::new();
        while let Some(response) = calls.next().await {
            if let Some(Response::Report(report)) = response
                && self
                    .cluster()
                    .verify_amendment_report(&report, version)
                    .is_ok()
            {
                reports.push(report);
                let recorded = list_recorded_amendments(self.cluster(), &reports, version);
                if version + recorded.len() as u32 >= last_version {
                    break;
                }
            }
        }
        reports
    }

    /// `approval` is verified.
    fn apply_approval(&self, approval: &Arc<Approval>) {
        let mut approvals = self.shared.approvals.write();
        match &approval.proposal.admin_operation {
            AdminOperation::Amend(settings)
                if settings.version as usize == approvals.versions.len() =>
            {
                (approvals.unconfirmed_node_keys)
                    .retain(|entry| *entry != (settings.version, settings.node_key));
                approvals.versions.push(Arc::new(settings.clone()));
                approvals.amendments.push(approval.clone());
            }
            AdminOperation::Freeze(freeze) => approvals.recovery_key = Some(freeze.coordinator_key),
            AdminOperation::Recover(plan) => approvals.recovery_plan = Some(Arc::new(plan.clone())),
            _ => {}
        }
    }
}
