//! Reading the settings from the voters, and submitting approved admin operations to them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lnquorum_crypto::IdentityKey;
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{
    AdminOperation, Approval, Attested, CertifiedState, Cluster, PAGE_BYTES, PAYMENT_SLOT,
    REPORT_SLOT_COUNT, Report, ReportRequest, Request, Response, Settings, Slot, VoterIndex,
    count_encoded_bytes, list_recorded_amendments,
};
use lnquorum_setup::{
    ApprovalError, CoordinatorDirectory, KeyFile, MANIFEST_FILE, ManifestFile, Name, ProposalFile,
    VoterDirectory, get_unix_time_s,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::link::{REQUEST_TIMEOUT, build_response_error, compute_transfer_timeout};
use crate::own_records::get_local_address;
use crate::{AdminError, VoterConnection};

/// Access to the voters with the key of any participant, a voter included.
pub struct Operator {
    cluster: Arc<Cluster>,
    identity: IdentityKey,
    ledger: RpcConfig,
    /// By voter index; `None` for a voter that only dials out.
    addresses: Vec<Option<String>>,
}

/// What became of a submission at each voter that it was for.
#[derive(Debug)]
pub struct Submission {
    /// `Ok` if the voter has recorded the admin operation.
    pub results: BTreeMap<Name, Result<(), AdminError>>,
    /// The voters that must record it: a close quorum for an amendment, so that the old keys and
    /// limits keep no quorum, and all K for a recovery.
    pub required_count: usize,
    /// K. An admin operation that so many voters have can take effect without the others.
    threshold: usize,
    /// The time since the admin operation's expiry, if it has expired.
    expired_age_s: Option<u64>,
}

impl Submission {
    /// Fails unless enough voters have recorded the admin operation.
    pub fn check_recorded(&self) -> Result<(), AdminError> {
        let recorded_count = self
            .results
            .values()
            .filter(|result| result.is_ok())
            .count();
        if recorded_count >= self.required_count {
            return Ok(());
        }
        let is_uncertain = |result| matches!(result, &Err(AdminError::NoResponse(_)));
        if recorded_count == 0 && !self.results.values().any(is_uncertain) {
            let unreachable_count = (self.results.values())
                .filter(|result| matches!(result, Err(AdminError::Unavailable(_))))
                .count();
            return Err(match self.expired_age_s {
                _ if unreachable_count >= self.threshold => {
                    AdminError::Unconfirmed { unreachable_count }
                }
                Some(age_s) => ApprovalError::Expired { age_s }.into(),
                None => AdminError::NotRecorded,
            });
        }
        Err(AdminError::PartlyRecorded {
            recorded_count,
            required_count: self.required_count,
        })
    }
}

impl Operator {
    /// Loads any participant's directory, or that of a local cluster for its operator's key.
    pub fn load(path: &Path) -> Result<Self, AdminError> {
        if !path.join(lnquorum_setup::KEY_FILE).exists() {
            return Self::from_coordinator(&CoordinatorDirectory::load(path)?);
        }
        let keys = KeyFile::load(path)?;
        match keys.name.is_voter() {
            true => Self::from_voter(path, &VoterDirectory::load_with_keys(path, keys)?),
            false => Self::from_coordinator(&CoordinatorDirectory::load_with_keys(path, keys)?),
        }
    }

    /// Uses a coordinator's key, and the addresses in its configuration.
    pub fn from_coordinator(directory: &CoordinatorDirectory) -> Result<Self, AdminError> {
        Ok(Self {
            cluster: Arc::new(Cluster::new(directory.manifest.clone())?),
            identity: directory.identity.clone(),
            ledger: directory.config.ledger.clone(),
            addresses: directory.voter_addresses(),
        })
    }

    /// Uses the key of the voter at `path`, and the other voters' addresses in the roster.
    pub fn from_voter(path: &Path, directory: &VoterDirectory) -> Result<Self, AdminError> {
        let roster = ManifestFile::load(&path.join(MANIFEST_FILE))?.roster;
        let addresses = roster
            .iter_voters()
            .map(|voter| match voter.name == directory.name {
                true => get_local_address(directory),
                false => voter.address.clone(),
            });
        Ok(Self {
            cluster: Arc::new(Cluster::new(directory.manifest.clone())?),
            identity: directory.identity.clone(),
            ledger: directory.config.ledger.clone(),
            addresses: addresses.collect(),
        })
    }

    /// Returns the cluster.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// Returns the participant's ledger connection.
    pub fn ledger(&self) -> &RpcConfig {
        &self.ledger
    }

    /// Connects to `voter`.
    pub async fn connect_voter(&self, voter: VoterIndex) -> Result<VoterConnection, AdminError> {
        let index = usize::from(voter);
        let address = self.addresses.get(index).and_then(Option::as_ref);
        let address = address.ok_or_else(|| {
            AdminError::Unavailable("it has no address, because it only dials out".into())
        })?;
        VoterConnection::connect(&self.identity, &self.cluster.voters()[index], address).await
    }

    /// Returns the longest verified list of amendments that any voter has. A close quorum must
    /// answer, so the list has every amendment whose submission succeeded.
    pub async fn read_amendments(&self) -> Result<Vec<Arc<Approval>>, AdminError> {
        let reports = self
            .read_amendment_reports(self.cluster.quorums().close)
            .await?;
        let lists = reports.iter().map(|report| &report.statement.amendments);
        Ok(lists
            .max_by_key(|list| list.len())
            .cloned()
            .unwrap_or_default())
    }

    /// Returns the amendments that every voter can still adopt: those that K voters have recorded,
    /// and unexpired ones of the current roster after them.
    async fn read_adoptable_amendments(&self) -> Result<Vec<Arc<Approval>>, AdminError> {
        let reports = self
            .read_amendment_reports(self.count_intersecting_voters())
            .await?;
        let mut amendments = list_recorded_amendments(&self.cluster, &reports, 0);
        let now_s = get_unix_time_s();
        while let Some(next) = (reports.iter())
            .filter_map(|report| report.statement.amendments.get(amendments.len()))
            .find(|approval| {
                now_s < approval.proposal.expires_at_s
                    && approval.has_current_signatures(&self.cluster)
            })
        {
            amendments.push(next.clone());
        }
        Ok(amendments)
    }

    /// Returns how many voters include one of every close quorum, and so one that has each amendment
    /// whose submission succeeded. If that one lies, consoles and voters refuse the stale proposal.
    fn count_intersecting_voters(&self) -> usize {
        self.addresses.len() - self.cluster.quorums().close + 1
    }

    /// Returns the reports of at least `required_count` voters, each with all amendments of its voter.
    async fn read_amendment_reports(
        &self,
        required_count: usize,
    ) -> Result<Vec<Arc<Attested<Report>>>, AdminError> {
        let mut reads: FuturesUnordered<_> = (self.iter_voters())
            .map(|voter| async move { (voter, self.read_amendment_report(voter).await) })
            .collect();
        let (mut results, deadline) = (BTreeMap::new(), Instant::now() + REQUEST_TIMEOUT);
        loop {
            // Only a report that is required may take longer than the request timeout.
            let report_count = results
                .values()
                .filter(|result| Result::is_ok(result))
                .count();
            let next = tokio::select! {
                next = reads.next() => next,
                () = sleep_until(deadline), if report_count >= required_count => None,
            };
            let Some((voter, result)) = next else { break };
            results.insert(voter, result);
        }
        let (mut reports, mut failures) = (Vec::new(), String::new());
        for (voter, result) in results {
            match result {
                Ok(report) => reports.push(report),
                Err(error) => failures += &format!("\n  {}: {error}", self.get_name(voter)),
            }
        }
        let answer_count = reports.len();
        if answer_count < required_count {
            return Err(AdminError::Unavailable(format!(
                "{answer_count} voters reported their settings, expected at least {required_count}:{failures}"
            )));
        }
        Ok(reports)
    }

    /// Returns the next version of the settings with `edit` applied, and the amendments before it.
    pub async fn build_amendment(
        &self,
        edit: impl FnOnce(&mut Settings) -> Result<(), AdminError>,
    ) -> Result<(AdminOperation, Vec<Arc<Approval>>), AdminError> {
        let amendments = self.read_adoptable_amendments().await?;
        let mut settings = Settings::from_amendments(&self.cluster, &amendments)
            .map_err(|refusal| AdminError::Refused(refusal.to_string()))?;
        settings.version += 1;
        let previous_slot = settings.limits.allowance_slot;
        edit(&mut settings)?;
        if ![previous_slot, PAYMENT_SLOT].contains(&settings.limits.allowance_slot) {
            self.check_allowance_slot(settings.limits.allowance_slot)
                .await?;
        }
        Ok((AdminOperation::Amend(settings), amendments))
    }

    /// Requires a certified state of `slot`, and none with a channel.
    async fn check_allowance_slot(&self, slot: Slot) -> Result<(), AdminError> {
        let read_state = |voter| async move {
            let mut link = self.connect_voter(voter).await.ok()?;
            let Ok(Response::Record(record)) = link.send_request(Request::GetRecord(slot)).await
            else {
                return None;
            };
            (record.certified.clone()).filter(|certified| {
                certified.state.slot == slot && certified.verify(&self.cluster).is_ok()
            })
        };
        let states = join_all(self.iter_voters().map(read_state)).await;
        let latest = (states.iter().flatten()).max_by_key(|certified| certified.state.sequence);
        let reason = match latest {
            Some(certified) if certified.state.channel.is_none() => return Ok(()),
            Some(_) => "has a channel",
            None => "is not reserved",
        };
        Err(AdminError::Refused(format!(
            "allowance_slot {slot} {reason}; use a slot that `lnquorum channel reserve` prints"
        )))
    }

    /// Gives an approved amendment to all voters, or a freeze or a plan to the devices that it
    /// names. It can be repeated. The caller checks [`Submission::check_recorded`].
    pub async fn submit_proposal(&self, file: &ProposalFile) -> Result<Submission, AdminError> {
        file.verify(&self.cluster)?;
        // Voters may have recorded an approved admin operation before its expiry, so only they know the outcome.
        let expired_age_s = match file.check_approved(&self.cluster, get_unix_time_s()) {
            Err(ApprovalError::Expired { age_s })
                if file.check_approval_count(&self.cluster).is_ok() =>
            {
                Some(age_s)
            }
            result => result.map(|()| None)?,
        };
        let (voters, required_count): (Vec<_>, _) = match file.admin_operation() {
            AdminOperation::Amend(_) => {
                (self.iter_voters().collect(), self.cluster.quorums().close)
            }
            AdminOperation::Freeze(_) | AdminOperation::Recover(_) => {
                let devices = file.get_required_devices(&self.cluster);
                (devices.iter().collect(), devices.len())
            }
            AdminOperation::Pay(_)
            | AdminOperation::PayInvoice { .. }
            | AdminOperation::Push { .. }
            | AdminOperation::Withdraw(_)
            | AdminOperation::ObsoleteWithdrawal(_) => {
                return Err(AdminError::Refused(
                    "this approval is not submitted to the voters; pass the file to the command that pays, opens the channel or withdraws".into(),
                ));
            }
        };
        let results = join_all(
            voters
                .iter()
                .map(|&voter| self.submit_to_voter(voter, file)),
        )
        .await;
        let names = voters.iter().map(|&voter| self.get_name(voter));
        Ok(Submission {
            results: names.zip(results).collect(),
            required_count,
            threshold: self.cluster.threshold().k().into(),
            expired_age_s,
        })
    }

    /// Returns the verified states of `voter` that have more steps than `get_step_count` of their slot.
    pub async fn read_later_states(
        &self,
        voter: VoterIndex,
        get_step_count: impl Fn(Slot) -> u64,
    ) -> Result<Vec<Arc<CertifiedState>>, AdminError> {
        let mut link = self.connect_voter(voter).await?;
        let (mut states, mut next_slot, mut highest_slot) = (Vec::new(), Some::<Slot>(0), None);
        // Only verified states extend it, so a voter cannot delay a recovery with endless pages.
        let mut deadline = Instant::now() + REQUEST_TIMEOUT + compute_transfer_timeout(PAGE_BYTES);
        while let Some(first_slot) = next_slot {
            let slots = first_slot..first_slot.saturating_add(REPORT_SLOT_COUNT);
            // A certificate proves itself, so the report need not be fresh.
            let request = ReportRequest {
                challenge: [0; 32],
                settings_version: u32::MAX,
                first_slot,
                step_counts: slots.map(&get_step_count).collect(),
                has_lost_state: false,
            };
            let response =
                timeout_at(deadline, link.send_request(Request::GetReport(request))).await;
            let response = response.map_err(|error| AdminError::NoResponse(error.to_string()))?;
            let Response::Report(report) = response? else {
                return Err(build_response_error("Report"));
            };
            let mut new_bytes = 0;
            for certified in report
                .statement
                .slots
                .iter()
                .filter_map(|slot| slot.certified.clone())
            {
                certified
                    .verify(&self.cluster)
                    .map_err(|refusal| AdminError::Refused(refusal.to_string()))?;
                if certified.state.sequence >= get_step_count(certified.state.slot) {
                    if Some(certified.state.slot) > highest_slot {
                        highest_slot = Some(certified.state.slot);
                        new_bytes += count_encoded_bytes(&certified);
                    }
                    states.push(certified);
                }
            }
            deadline += compute_transfer_timeout(new_bytes);
            next_slot = report.statement.next_slot.filter(|slot| *slot > first_slot);
        }
        Ok(states)
    }

    async fn submit_to_voter(
        &self,
        voter: VoterIndex,
        file: &ProposalFile,
    ) -> Result<(), AdminError> {
        // A node or a watchtower relays an amendment, but not the admin operations of a recovery.
        if self.addresses.get(usize::from(voter)) == Some(&None)
            && !matches!(file.admin_operation(), AdminOperation::Amend(_))
        {
            return Err(AdminError::Unavailable(
                "it only dials out; add `listen` on loopback to its config.toml, restart it, and submit there".into(),
            ));
        }
        let mut link = self.connect_voter(voter).await?;
        let version = link.read_status().await?.settings_version;
        // Expired amendments and those of an earlier roster need K reports.
        // If too few voters answer, the voter decides.
        let needs_reports = matches!(file.admin_operation(), AdminOperation::Amend(_))
            && (file.approval.proposal.expires_at_s <= get_unix_time_s()
                || !file.approval.has_current_signatures(&self.cluster));
        if (version as usize) < file.amendments.len() + usize::from(needs_reports)
            && let Ok(reports) = self
                .read_amendment_reports(self.count_intersecting_voters())
                .await
        {
            link.send_request(Request::AdoptAmendments(reports)).await?;
        }
        let missing = file.amendments.iter().skip(version as usize).cloned();
        for approval in missing.chain([Arc::new(file.approval.clone())]) {
            if link.send_request(Request::SubmitApproval(approval)).await? != Response::Recorded {
                return Err(build_response_error("Recorded"));
            }
        }
        Ok(())
    }

    async fn read_amendment_report(
        &self,
        voter: VoterIndex,
    ) -> Result<Arc<Attested<Report>>, AdminError> {
        let request = Request::GetReport(ReportRequest::for_amendments(0));
        let mut link = self.connect_voter(voter).await?;
        let Response::Report(report) = link.send_request(request).await? else {
            return Err(build_response_error("Report"));
        };
        (self.cluster.verify_amendment_report(&report, 0))
            .map_err(|refusal| AdminError::Refused(refusal.to_string()))?;
        Ok(report)
    }

    fn iter_voters(&self) -> impl Iterator<Item = VoterIndex> + use<> {
        (0..).take(self.addresses.len())
    }

    fn get_name(&self, voter: VoterIndex) -> Name {
        Name::from_voter_index(self.cluster.threshold(), voter)
    }
}
