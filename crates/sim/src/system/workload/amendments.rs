//! Amendments and rotations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{IdentityKey, VoterSet};
use lnquorum_node::control::Request;
use lnquorum_protocol::{AdminOperation, Settings};
use tokio::time::timeout;

use super::Workload;
use crate::Violation;
use crate::plan::DAILY_LIMIT_SAT;
use crate::process::Process;
use crate::simulation::Simulation;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Amendments {
    /// The settings of the last amendment that is done.
    pub settings: RefCell<Settings>,
    /// The settings of a later amendment that expired during its submission, and that a voter may have.
    abandoned: RefCell<Option<Settings>>,
    /// The number of slots that have had the allowance table. Each has its own daily limit.
    pub table_count: Cell<u64>,
    /// Held from the proposal of an amendment until it is done. Consoles approve no second one meanwhile.
    pub lock: tokio::sync::Mutex<()>,
}

impl Amendments {
    pub fn new(simulation: &Simulation) -> Self {
        Self {
            settings: RefCell::new(simulation.keys.cluster.manifest().settings.clone()),
            abandoned: RefCell::default(),
            table_count: Cell::new(1),
            lock: tokio::sync::Mutex::default(),
        }
    }
}

impl Workload {
    pub async fn amend_settings(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let Ok(_guard) = self.amendments.lock.try_lock() else {
            return Ok(());
        };
        self.finish_amendment().await?;
        let mut settings = self.amendments.settings.borrow().clone();
        let (limits, mut node_key) = (&mut settings.limits, None);
        match simulation.draw_range(0..11) {
            _ if settings.suspended => settings.suspended = false,
            0 | 1 => settings.suspended = true,
            2 => limits.daily_spending_limit_sat = simulation.draw_range(0..=DAILY_LIMIT_SAT),
            3 => limits.fee_reserve_sat = simulation.draw_range(8_000_000..=10_000_000),
            4 => limits.min_expiry_gap_blocks = simulation.draw_range(34..=48),
            5 => limits.max_dust_exposure_sat = simulation.draw_range(5_000..=25_000),
            6 => limits.max_unbudgeted_sat = simulation.draw_range(0..=30_000),
            7 => limits.max_expiry_distance_blocks = simulation.draw_range(70..=100),
            8 => limits.min_expiry_margin_blocks = simulation.draw_range(10..=20),
            9 => {
                if let Some(slot) = self.query_node(Request::ReserveSlot).await {
                    limits.allowance_slot = slot;
                    self.amendments.table_count.update(|count| count + 1);
                }
            }
            _ => {
                let key = node_key.insert(IdentityKey::generate(&mut *simulation.get_rng()));
                settings.node_key = key.public_identity();
            }
        }
        let is_table_moved = settings.limits.allowance_slot
            != self.amendments.settings.borrow().limits.allowance_slot;
        self.submit_amendment(settings).await?;
        if is_table_moved {
            let _guard = self.process_lock.lock().await;
            self.restart_node().await?;
        }
        if let Some(node_key) = node_key {
            simulation.count_event("workload/replacements of the node's key");
            let _guard = self.process_lock.lock().await;
            self.system.nodes.replace_identity(node_key).await?;
            self.get_model().void_close_requests();
        }
        Ok(())
    }

    /// Submits an amendment that is about to expire to one faulty voter, which the others can outvote.
    /// It takes effect only if a coordinator passes it on in time.
    pub async fn abandon_amendment(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, plan) = (&self.simulation, &self.simulation.plan);
        let voter = plan.list_voters().find(|voter| plan.is_faulty(*voter));
        let (Ok(_guard), Some(voter)) = (self.amendments.lock.try_lock(), voter) else {
            return Ok(());
        };
        if !plan.has_spare_voters() || self.amendments.abandoned.borrow().is_some() {
            return Ok(());
        }
        let mut settings = self.amendments.settings.borrow().clone();
        settings.limits.fee_reserve_sat = simulation.draw_range(8_000_000..=10_000_000);
        self.amendments.abandoned.replace(Some(settings.clone()));
        let settings = self.propose_amendment(settings);
        let expires_at_s = simulation.get_time_s() + simulation.draw_range(1..=2);
        self.submit_once(settings, expires_at_s, VoterSet::from_iter([voter]))
            .await;
        simulation.sleep_between(2_000..=2_000).await;
        Ok(())
    }

    /// Approves and submits an abandoned amendment again, as the operator must before the next one.
    pub async fn finish_amendment(&self) -> Result<(), Violation> {
        match self.amendments.abandoned.take() {
            Some(settings) => self.submit_amendment(settings).await,
            None => Ok(()),
        }
    }

    /// Lifts a suspension, and each limit that refuses ordinary HTLCs.
    pub async fn restore_settings(&self) -> Result<(), Violation> {
        let restore = |mut settings: Settings| {
            let initial = &self.simulation.keys.cluster.manifest().settings.limits;
            settings.suspended = false;
            settings.limits.min_expiry_gap_blocks = initial.min_expiry_gap_blocks;
            settings.limits.min_expiry_margin_blocks = initial.min_expiry_margin_blocks;
            settings.limits.max_expiry_distance_blocks = initial.max_expiry_distance_blocks;
            settings
        };
        let get_settings = || self.amendments.settings.borrow().clone();
        if restore(get_settings()) != get_settings() {
            self.finish_amendment().await?;
            self.submit_amendment(restore(get_settings())).await?;
        }
        Ok(())
    }

    /// Repeats `approval submit` until the next version, with the content of `settings`, is done.
    pub async fn submit_amendment(&self, settings: Settings) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let expires_at_s = simulation.get_time_s() + super::APPROVAL_LIFETIME_S;
        let settings = self.propose_amendment(settings);
        if !settings.suspended {
            self.get_model().set_suspended(false);
        }
        (self.system.wait_until(async || {
            let voters = simulation.plan.list_voters().collect();
            let result = self
                .submit_once(settings.clone(), expires_at_s, voters)
                .await;
            result
                .is_none()
                .then(|| "an amendment is not recorded".into())
        }))
        .await?;
        simulation.count_event("answers/amendment/done");
        self.get_model().set_suspended(settings.suspended);
        self.amendments.settings.replace(settings);
        Ok(())
    }

    /// Returns the next version of `settings`, and shows it to the checker.
    fn propose_amendment(&self, mut settings: Settings) -> Settings {
        settings.version += 1;
        tracing::debug!("amendment: {settings:?}");
        let versions = &mut self.simulation.checker.borrow_mut().settings_versions;
        versions.truncate(settings.version as usize);
        versions.push(settings.clone());
        settings
    }

    /// Runs `approval submit` on a host that reaches `voters`. Returns `None` unless it succeeds.
    async fn submit_once(
        &self,
        settings: Settings,
        expires_at_s: u64,
        voters: VoterSet,
    ) -> Option<()> {
        let simulation = &self.simulation;
        let (token, ledger) = (
            simulation.stopped.child_token(),
            Arc::new(simulation.ledger.clone()),
        );
        let client =
            simulation.start_client_for(voters, &simulation.keys.watchtower, None, ledger, &token);
        let tool = Process {
            handle: (),
            client: client.await.ok()?,
            token,
        };
        let approval =
            Arc::new(self.approve_admin_operation(AdminOperation::Amend(settings), expires_at_s));
        // The operator's host can crash while only some voters have the amendment.
        let duration = match simulation.draw_bool(0.3) {
            true => Duration::from_millis(simulation.draw_range(0..=5)),
            false => SUBMISSION_TIMEOUT,
        };
        simulation.sleep_between(20..=60).await;
        let result = timeout(duration, tool.client.submit_approval(approval)).await;
        result.ok()?.ok().map(drop)
    }

    pub async fn rotate_roster(&self) -> Result<(), Violation> {
        self.system.attempt_rotation().await.map(drop)
    }
}
