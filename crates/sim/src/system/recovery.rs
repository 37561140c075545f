//! Recovery with K devices, after every other process is lost.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::ScriptBuf;
use lnquorum_admin::AdminError;
use lnquorum_admin::recovery::{Progress, Recovery, SweepOptions};
use lnquorum_crypto::{DeviceSet, IdentityKey};
use lnquorum_protocol::{
    AdminOperation, Approval, Freeze, Missing, RecoveryPlan, Refusal, Request, Response,
};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::System;
use crate::checker::Funds;
use crate::process::Process;
use crate::rpc::LedgerHost;
use crate::scenario::Scenario;
use crate::{Property, Violation};
use lnquorum_testkit::script::Counterparty;

const APPROVAL_LIFETIME_S: u64 = 86_400;
/// An operator repeats a command that has failed this often before the run counts as stuck.
const MAX_ATTEMPT_COUNT: usize = 20;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The operator's side of a recovery.
pub(super) struct RecoveryRun {
    pub drains_early: bool,
    /// That of the next plan.
    pub destination: ScriptBuf,
    devices: DeviceSet,
    key: IdentityKey,
    plan: Option<Approval>,
    /// A plan with a foreign destination, which `plan` has replaced.
    replaced_plan: Option<Approval>,
    process: Option<Process<()>>,
    /// What the last sweep has returned.
    pub result: Rc<RefCell<Option<Progress>>>,
}

impl RecoveryRun {
    /// Tells whether the sweep has reported that all funds are at the destination.
    pub fn is_finished(&self) -> bool {
        self.has_plan() && self.result.borrow().is_some()
    }

    pub fn stop_sweep(&mut self) {
        self.process = None;
    }

    pub fn has_plan(&self) -> bool {
        self.plan.is_some()
    }
}

impl System {
    /// Freezes K honest devices, and takes every other voter off the network.
    pub async fn freeze_devices(&self) -> Result<RecoveryRun, Violation> {
        let simulation = &self.simulation;
        let (k, n, _) = simulation.plan.shape;
        let mut honest =
            Vec::from_iter((0..n).filter(|&device| !simulation.plan.is_faulty(device)));
        honest.shuffle(&mut simulation.get_rng());
        let devices = DeviceSet::from_iter(honest.into_iter().take(k.into()));
        for voter in simulation.plan.list_voters() {
            if !devices.contains(voter) {
                simulation.crash_voter(voter);
                continue;
            }
            if simulation.draw_bool(0.5) {
                simulation.crash_voter(voter);
            }
            simulation.restart_voter(voter);
        }
        let key = IdentityKey::generate(&mut *simulation.get_rng());
        let freeze = AdminOperation::Freeze(Freeze {
            devices,
            coordinator_key: key.public_identity(),
        });
        let approval = Arc::new(self.approve_admin_operation(devices, freeze, 0));
        let submitter = self
            .start_tool(&simulation.keys.watchtower, devices)
            .await?;
        self.repeat_command("submit the freeze", async || {
            submitter.client.submit_approval(approval.clone()).await
        })
        .await?;
        Ok(RecoveryRun {
            drains_early: false,
            destination: Funds::build_recovery_destination(),
            devices,
            key,
            plan: None,
            replaced_plan: None,
            process: None,
            result: Rc::default(),
        })
    }

    /// Builds and approves the plan. The operator may first submit one with a wrong destination.
    pub async fn plan_recovery(&self, run: &mut RecoveryRun) -> Result<(), Violation> {
        let process = self.start_tool(&run.key, run.devices).await?;
        let plan = self.repeat_command("plan", async || {
            let recovery = self.connect_recovery(&process, run).await?;
            recovery.build_plan(run.destination.clone()).await
        });
        let plan = plan.await?;
        for device in run.devices.iter() {
            self.bind_versions(device, &plan).await?;
        }
        if self
            .simulation
            .draw_bool_for(Scenario::ReplacedRecoveryPlan, 0.3)
        {
            self.simulation
                .count_event("inputs/replaced recovery plans");
            let admin_operation = AdminOperation::Recover(RecoveryPlan {
                destination: Counterparty::new(2).build_payout_script(),
                ..plan.clone()
            });
            let approval = Arc::new(self.approve_admin_operation(run.devices, admin_operation, 1));
            self.repeat_command("submit a plan", async || {
                process.client.submit_approval(approval.clone()).await
            })
            .await?;
            run.replaced_plan = Some(Arc::unwrap_or_clone(approval));
        }
        run.plan =
            Some(self.approve_admin_operation(run.devices, AdminOperation::Recover(plan), 2));
        Ok(())
    }

    /// Does what the console of `device` does before it signs `plan`.
    async fn bind_versions(&self, device: u8, plan: &RecoveryPlan) -> Result<(), Violation> {
        let key = &self.simulation.get_roster_keys().identities[usize::from(device)];
        let console = self.start_tool(key, DeviceSet::from_iter([device])).await?;
        self.repeat_command("bind a device", async || {
            for &id in &plan.commitments {
                match console
                    .client
                    .request(device, Request::BindRecoveryVersion(id))
                    .await
                {
                    // The tool proposes no certified version, which needs no binding.
                    Ok(
                        Response::Recorded | Response::Refused(Refusal::NotYet(Missing::State(_))),
                    ) => {}
                    other => return Err(format!("{other:?}")),
                }
            }
            Ok(())
        })
        .await
    }

    /// Starts the sweep, or crashes it and starts it again.
    pub async fn restart_sweep(&self, run: &mut RecoveryRun) -> Result<(), Violation> {
        run.stop_sweep();
        let process = self.start_tool(&run.key, run.devices).await?;
        let recovery = self.repeat_command("connect", async || {
            self.connect_recovery(&process, run).await
        });
        let recovery = recovery.await?;
        run.result.take();
        let (simulation, final_progress) = (self.simulation.clone(), run.result.clone());
        let options = SweepOptions {
            slot_count: Some(0),
            plan: run.plan.clone(),
            drains_early: run.drains_early,
            drains_reserve: false,
        };
        self.simulation.spawn(&process.token, async move {
            let report = |progress: &_| tracing::debug!("{progress}");
            let result = recovery.sweep_funds(options, report).await;
            final_progress.replace(result.as_ref().ok().cloned());
            simulation.record_result(result.map(drop).map_err(|error| {
                Property::Convergence.build_violation(format_args!("the sweep failed: {error}"))
            }));
        });
        if let Some(replaced) = run.replaced_plan.clone() {
            let (simulation, client) = (self.simulation.clone(), process.client.clone());
            self.simulation.spawn(&process.token, async move {
                simulation.sleep_between(5_000..=60_000).await;
                let result = client.submit_approval(Arc::new(replaced)).await;
                tracing::debug!("replay of the replaced plan: {result:?}");
            });
        }
        run.process = Some(process);
        Ok(())
    }

    /// `index` orders the approvals of one second.
    fn approve_admin_operation(
        &self,
        devices: DeviceSet,
        admin_operation: AdminOperation,
        index: u64,
    ) -> Approval {
        let expires_at_s = self.simulation.get_time_s() + APPROVAL_LIFETIME_S + index;
        self.simulation
            .get_roster_keys()
            .approve_admin_operation_on(devices, admin_operation, expires_at_s)
    }

    async fn start_tool(
        &self,
        key: &IdentityKey,
        devices: DeviceSet,
    ) -> Result<Process<()>, Violation> {
        let (simulation, token) = (&self.simulation, self.simulation.stopped.child_token());
        let ledger = Arc::new(simulation.ledger.clone());
        let client = simulation.start_client_for(devices.into(), key, None, ledger, &token);
        Ok(Process {
            handle: (),
            client: client.await?,
            token,
        })
    }

    async fn connect_recovery(
        &self,
        process: &Process<()>,
        run: &RecoveryRun,
    ) -> Result<Recovery, AdminError> {
        let chain_tracker =
            (self.simulation).start_chain_tracker(Some(LedgerHost::Recovery), &process.token);
        Recovery::connect(
            process.client.clone(),
            chain_tracker,
            run.key.public_identity(),
        )
        .await
    }

    async fn repeat_command<T, E: std::fmt::Display>(
        &self,
        name: &str,
        command: impl AsyncFn() -> Result<T, E>,
    ) -> Result<T, Violation> {
        let mut last_error = "no answer".to_owned();
        for _ in 0..MAX_ATTEMPT_COUNT {
            match tokio::time::timeout(super::CONVERGENCE_TIMEOUT, command()).await {
                Ok(Ok(output)) => return Ok(output),
                Ok(Err(error)) => last_error = error.to_string(),
                Err(_) => break,
            }
            sleep(RETRY_DELAY).await;
        }
        let detail = format_args!("the recovery cannot {name}: {last_error}");
        Err(Property::Convergence.build_violation(detail))
    }
}
