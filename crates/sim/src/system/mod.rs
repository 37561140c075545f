//! Runs of the whole product: the real node, resolver, watchtower and recovery, with simulated
//! peers that follow the protocol until the channels close.
//!
//! A run opens channels, sends traffic under faults, heals, and closes every channel on the ledger
//! under further faults. It ends with an account of our funds.

mod account;
mod claims;
mod closing;
mod directed;
mod dormancy;
mod faults;
mod inputs;
mod invalid_signature;
mod nodes;
mod opening;
mod peers;
mod recovery;
mod rotation;
mod standby;
mod traffic;
mod workload;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lnquorum_channel::wire::ChannelId;

use self::account::Account;
pub use self::directed::DirectedRun;
pub use self::dormancy::DormancyEvent;
use self::nodes::Nodes;
use self::peers::PeerDriver;
use super::plan::Mode;
use super::scenario::{PIN_SCENARIOS, Scenario};
use super::simulation::Simulation;
use super::{Property, Violation};

/// The virtual time within which all updates must complete, once no more than K-1 voters are faulty.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct System {
    simulation: Rc<Simulation>,
    nodes: Rc<Nodes>,
    peers: Rc<PeerDriver>,
    channels: RefCell<Vec<OpenChannel>>,
    payments: RefCell<Vec<traffic::SentPayment>>,
    account: RefCell<Account>,
}

#[derive(Clone, Copy, Debug)]
struct OpenChannel {
    id: ChannelId,
    peer_index: u32,
    is_funded_by_peer: bool,
}

pub(super) async fn run(simulation: &Rc<Simulation>) -> Result<(), Violation> {
    let account = Account::deposit_funds(simulation);
    let nodes = Nodes::start(simulation).await?;
    let system = Rc::new(System {
        simulation: simulation.clone(),
        peers: PeerDriver::start(simulation, &nodes),
        nodes,
        channels: RefCell::default(),
        payments: RefCell::default(),
        account: RefCell::new(account),
    });
    system.nodes.restart_watchtower().await?;
    if simulation.plan.is_workload {
        return workload::run(system).await;
    }
    system.open_channels().await?;
    if let Some(run) = simulation.plan.directed_run {
        return system.execute_directed_run(run).await;
    }
    simulation.back_up_disks();
    system.send_traffic_under_faults().await?;
    // A close that races the updates finds steps in flight.
    let needs_settlement = simulation.plan.has_any_scenario(&[
        Scenario::InvalidSignature,
        Scenario::InvoiceWithoutEstimate,
        Scenario::InvoiceWithFailingLookup,
        Scenario::SmallForwards,
        Scenario::PinnedCommitment,
        Scenario::PinnedPreimage,
    ]);
    if simulation.plan.mode == Mode::Minority || needs_settlement || simulation.draw_bool(0.75) {
        system.wait_until_settled().await?;
        if !simulation.plan.has_any_scenario(PIN_SCENARIOS)
            && simulation.draw_bool_for(Scenario::InvalidSignature, 0.25)
        {
            system.send_invalid_signature().await?;
        }
    } else {
        simulation.count_event("closes/that race an honest node's updates");
    }
    system.close_all_channels().await
}

impl System {
    fn list_channels(&self) -> Vec<OpenChannel> {
        self.channels.borrow().clone()
    }

    /// Polls `find_unmet_condition` until it returns `None`.
    async fn wait_until(
        &self,
        mut find_unmet_condition: impl AsyncFnMut() -> Option<String>,
    ) -> Result<(), Violation> {
        let deadline = tokio::time::Instant::now() + CONVERGENCE_TIMEOUT;
        while let Some(unmet_condition) = find_unmet_condition().await {
            self.nodes.check_done_steps()?;
            if tokio::time::Instant::now() >= deadline {
                let property = match self.simulation.plan.mode {
                    Mode::Minority => Property::P8,
                    _ => Property::Convergence,
                };
                return Err(property.build_violation(unmet_condition));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
