//! Two linked hosts. The run decides on each takeover, in place of the election.

use std::sync::Arc;

use lnquorum_client::{HostLink, StepFollower, WarmStart};
use lnquorum_node::{NodeHandle, NodeParts, NodeRecords, NodeStandby};
use lnquorum_setup::NodeLimits;

use super::Nodes;
use crate::process::Process;
use crate::rpc::LedgerHost;
use crate::{Property, Violation};

/// The process of a host that follows the other.
pub struct Standby {
    host: usize,
    steps: StepFollower,
    records: NodeStandby,
    _process: Process<()>,
}

impl Standby {
    pub fn is_attached(&self) -> bool {
        *self.steps.subscribe_attachment().borrow()
            && self.records.subscribe_state().borrow().is_attached
    }

    pub fn is_complete(&self) -> bool {
        self.records.subscribe_state().borrow().is_complete
    }
}

impl Nodes {
    /// Starts a standby on `host`, whose node must be down.
    pub async fn start_standby(&self, host: usize, link: HostLink) -> Result<Standby, Violation> {
        let (simulation, token) = (&self.simulation, self.simulation.stopped.child_token());
        let ledger = Arc::new(simulation.ledger.clone());
        let client = (simulation.start_client(&self.get_identity(), None, ledger, &token)).await?;
        let steps = StepFollower::load(self.build_slow_log(host), false).await;
        let steps = steps.map_err(|error| Property::Execution.build_violation(error))?;
        let store = self.hosts[host].borrow().payment_store.clone();
        Ok(Standby {
            host,
            records: NodeStandby::start(store, steps.clone(), link, client.clone()),
            steps,
            _process: Process {
                handle: (),
                client,
                token,
            },
        })
    }

    /// Makes `standby` the active node, which serves the next standby on `link`.
    pub async fn promote_standby(
        &self,
        standby: Standby,
        link: &HostLink,
    ) -> Result<NodeHandle, Violation> {
        let store = standby.records.finish().await;
        self.hosts[standby.host].borrow_mut().payment_store =
            store.map_err(|error| Property::Execution.build_violation(error))?;
        let warm_start = standby
            .steps
            .finish()
            .await
            .map_err(|error| Property::Execution.build_violation(error))?;
        self.start_linked_node(standby.host, warm_start, link).await
    }

    async fn start_linked_node(
        &self,
        host: usize,
        warm_start: WarmStart,
        link: &HostLink,
    ) -> Result<NodeHandle, Violation> {
        let (simulation, token) = (&self.simulation, self.simulation.stopped.child_token());
        let chain_tracker = simulation.start_chain_tracker(Some(LedgerHost::Node(host)), &token);
        let voters = simulation.plan.list_voters().collect();
        let mut options = simulation.draw_client_options(
            &self.get_identity(),
            Some(self.build_slow_log(host)),
            Arc::new(chain_tracker.clone()),
        );
        options.start_warm(warm_start);
        let client = simulation
            .start_client_with(voters, options, &token)
            .await?;
        client.serve_standby(link);
        let store = self.hosts[host].borrow().payment_store.clone();
        let handle = NodeHandle::start(NodeParts {
            client: client.clone(),
            chain_tracker,
            limits: NodeLimits::default(),
            records: NodeRecords::load_linked(store).expect("the node wrote this store"),
            node_key: self.get_node_key(),
        });
        handle.serve_standby(link);
        let scanner = handle.clone();
        simulation.spawn(&token, async move {
            (scanner.record_block_history().await).expect("the node wrote this store");
        });
        let process = Process {
            handle: Some(handle.clone()),
            client,
            token,
        };
        self.hosts[host].borrow_mut().process = Some(process);
        Ok(handle)
    }
}
