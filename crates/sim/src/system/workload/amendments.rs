//! Amendments and rotations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::IdentityKey;
use lnquorum_node::control::Request;
use lnquorum_protocol::{Act, Settings};
use tokio::time::timeout;

use super::Workload;
use crate::Violation;
use crate::plan::DAILY_LIMIT_SAT;
use crate::simulation::Simulation;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Amendments {
    /// The settings of the last amendment that is done.
    pub settings: RefCell<Settings>,
    /// The number of slots that have had the allowance table. Each has its own daily limit.
    pub table_count: Cell<u64>,
    /// Held from the proposal of an amendment until it is done. Consoles approve no second one meanwhile.
    pub lock: tokio::sync::Mutex<()>,
}

impl Amendments {
    pub fn new(simulation: &Simulation) -> Self {
        Self {
            settings: RefCell::new(simulation.keys.cluster.manifest().settings.clone()),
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
        let mut settings = self.amendments.settings.borrow().clone();
        let (limits, mut node_key) = (&mut settings.limits, None);
        match simulation.draw_range(0..8) {
            _ if settings.suspended => settings.suspended = false,
            0 | 1 => settings.suspended = true,
            2 => limits.daily_spending_limit_sat = simulation.draw_range(0..=DAILY_LIMIT_SAT),
            3 => limits.fee_reserve_sat = simulation.draw_range(8_000_000..=10_000_000),
            4 => limits.min_expiry_gap_blocks = simulation.draw_range(34..=48),
            5 => limits.max_dust_exposure_sat = simulation.draw_range(5_000..=25_000),
            6 => {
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

    /// Repeats `approval submit` until the next version, with the content of `settings`, is done.
    pub async fn submit_amendment(&self, mut settings: Settings) -> Result<(), Violation> {
        let (simulation, expires_at_s) = (
            &self.simulation,
            self.simulation.get_time_s() + super::APPROVAL_LIFETIME_S,
        );
        settings.version += 1;
        tracing::debug!("amendment: {settings:?}");
        (simulation.checker.borrow_mut().settings_versions).push(settings.clone());
        if !settings.suspended {
            self.get_model().set_suspended(false);
        }
        let submit = async || {
            let (process, ledger) = (
                simulation.stopped.child_token(),
                Arc::new(simulation.ledger.clone()),
            );
            let client = simulation
                .start_client(&simulation.keys.watchtower, None, ledger, &process)
                .await;
            let tool = crate::process::Process {
                handle: (),
                client: client.ok()?,
                token: process,
            };
            let approval = Arc::new(self.approve_act(Act::Amend(settings.clone()), expires_at_s));
            // The operator's host can crash while only some voters have the amendment.
            let duration = match simulation.draw_bool(0.3) {
                true => Duration::from_millis(simulation.draw_range(0..=5)),
                false => SUBMISSION_TIMEOUT,
            };
            simulation.sleep_between(20..=60).await;
            timeout(duration, tool.client.submit_approval(approval))
                .await
                .ok()?
                .ok()
        };
        let find_failure = async || {
            submit()
                .await
                .is_none()
                .then(|| "an amendment is not recorded".into())
        };
        self.system.wait_until(find_failure).await?;
        simulation.count_event("answers/amendment/done");
        self.get_model().set_suspended(settings.suspended);
        self.amendments.settings.replace(settings);
        Ok(())
    }

    pub async fn rotate_roster(&self) -> Result<(), Violation> {
        self.system.attempt_rotation().await
    }
}
