//! Approved acts: the versions of the settings, and the recovery plan.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::{
    Act, Approval, Cluster, RecoveryPlan, Refusal, Request, Response, Settings, VoterIndex,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::Result;
use crate::exchange::{Exchange, Refusals};

/// How long an approval waits for the other voters once the required ones have recorded it.
const APPROVAL_GRACE_PERIOD: Duration = Duration::from_millis(500);

pub(crate) struct Approvals {
    /// The settings, by version.
    versions: Vec<Arc<Settings>>,
    /// The amendments, from the one that made version 1.
    amendments: Vec<Arc<Approval>>,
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
            recovery_plan: None,
            recovery_key: None,
        }
    }

    pub fn get_version(&self, version: u32) -> Option<Arc<Settings>> {
        self.versions.get(version as usize).cloned()
    }

    /// Tells whether `key` is the node's in `version` or a later one.
    pub fn is_node_key_since(&self, version: u32, key: &PublicIdentity) -> bool {
        self.versions
            .iter()
            .skip(version as usize)
            .any(|settings| settings.node_key == *key)
    }

    /// Tells whether `key` may request a force close now.
    pub fn is_coordinator_key(&self, key: &PublicIdentity) -> bool {
        let settings = self.get_latest();
        settings.node_key == *key
            || settings.watchtower_keys.contains(key)
            || self.recovery_key == Some(*key)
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

    /// Submits an amendment, a freeze or a recovery plan, and returns how many voters recorded it.
    /// An amendment needs a close quorum, and the other acts the K devices that they name.
    pub async fn submit_approval(&self, approval: Arc<Approval>) -> Result<usize> {
        let signer_count = self.get_signer_count();
        let (voters, required_count) = match approval.verify(self.cluster())? {
            Act::Freeze(freeze) => (freeze.devices, signer_count),
            Act::Recover(plan) => (plan.devices, signer_count),
            _ => (self.list_voters(), self.cluster().quorums().close),
        };
        let voters = voters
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
        self.apply_approval(&approval)?;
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

    /// Applies the amendments that `voter` sent. Returns whether all are valid.
    pub(crate) fn apply_amendments(&self, voter: VoterIndex, amendments: &[Arc<Approval>]) -> bool {
        let result = amendments
            .iter()
            .filter(|approval| matches!(approval.proposal.act, Act::Amend(_)))
            .try_for_each(|approval| self.apply_approval(approval));
        if let Err(refusal) = &result {
            self.report_fault(voter, format_args!("invalid amendment: {refusal}"));
        }
        result.is_ok()
    }

    /// Brings the client and a `voter` that is at `version` to the later of their versions.
    pub(crate) async fn exchange_amendments(&self, voter: VoterIndex, version: u32) {
        let after_version = self.get_settings().version;
        if version > after_version
            && let Some(Response::Amendments(amendments)) = self
                .call(voter, Request::GetAmendments { after_version })
                .await
        {
            self.apply_amendments(voter, &amendments);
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
            self.call(voter, Request::SubmitApproval(amendment)).await;
        }
    }

    fn apply_approval(&self, approval: &Arc<Approval>) -> Result<(), Refusal> {
        let act = approval.verify(self.cluster())?;
        let mut approvals = self.shared.approvals.write();
        match act {
            Act::Amend(settings) if settings.version as usize == approvals.versions.len() => {
                approvals.versions.push(Arc::new(settings.clone()));
                approvals.amendments.push(approval.clone());
            }
            Act::Freeze(freeze) => approvals.recovery_key = Some(freeze.coordinator_key),
            Act::Recover(plan) => approvals.recovery_plan = Some(Arc::new(plan.clone())),
            _ => {}
        }
        Ok(())
    }
}
