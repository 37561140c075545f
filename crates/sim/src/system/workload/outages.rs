//! Which resolvers work while blocks pass. Each must suffice alone, so that none hides another's defect.

use super::Workload;
use crate::Violation;
use crate::rpc::{BitcoindFault, LedgerHost};
use crate::system::faults::FALLBACK_SAT_PER_VB;
use crate::system::nodes::WATCHTOWER_COUNT;

/// The methods that no claim needs.
const OPTIONAL_METHODS: [&str; 8] = [
    "estimatesmartfee",
    "getmempoolentry",
    "getmempoolinfo",
    "getrawmempool",
    "getrawtransaction",
    "gettxspendingprevout",
    "scantxoutset",
    "sendrawtransaction",
];
/// The blocks without a fault that a late watchtower gets for a close and a claim.
const CLAIM_BLOCKS: u32 = 6;
/// The node is left alone until an incoming HTLC has this many blocks to its expiry.
const NODE_MARGIN_BLOCKS: u32 = 13;

/// What does not work while blocks pass.
#[derive(Default)]
pub(super) struct Outage {
    /// Whether the node is stopped, or its bitcoind is faulty.
    pub lacks_node: bool,
    /// Whether the ledger views of the voters or the node lag.
    pub has_lagging_views: bool,
}

impl Workload {
    /// Leaves both watchtowers, one, or none until it is needed. The bitcoinds that remain may lack methods.
    pub fn start_outage(&self, lacks_node: bool) -> Outage {
        let (simulation, nodes) = (&self.simulation, &self.system.nodes);
        let node_host = LedgerHost::Node(nodes.get_host(0));
        if lacks_node && simulation.draw_bool(0.7) {
            simulation.count_event("workload/outages of the node");
            nodes.crash_all_nodes();
        } else if lacks_node {
            self.inject_bitcoind_fault(node_host);
        }
        let spare_watchtower = simulation.draw_range(0..WATCHTOWER_COUNT);
        match simulation.draw_range(0..10) {
            0..3 => {
                simulation.count_event("workload/outages of both watchtowers");
                nodes.stop_watchtower();
                self.watchtower_margin_blocks
                    .set(Some(simulation.choose(&[4, 8, 14])));
            }
            3..7 => nodes.stop_one_watchtower(spare_watchtower),
            7 => self.inject_bitcoind_fault(LedgerHost::Watchtower(spare_watchtower)),
            _ => {}
        }
        if simulation.draw_bool(0.35) {
            self.disable_methods(LedgerHost::Watchtower(1 - spare_watchtower));
        }
        if nodes.has_watchtower() && simulation.draw_bool(0.25) {
            self.understate_estimate();
        }
        Outage {
            lacks_node,
            ..Outage::default()
        }
    }

    /// Has some of the methods that no claim needs fail on the bitcoind of `host`.
    pub fn disable_methods(&self, host: LedgerHost) {
        let simulation = &self.simulation;
        let probability = simulation.choose(&[0.2, 0.5]);
        let methods = Vec::from_iter(
            OPTIONAL_METHODS
                .into_iter()
                .filter(|_| simulation.draw_bool(probability)),
        );
        tracing::debug!(?host, ?methods, "disabling methods");
        simulation.count_event("faults/a bitcoind lacks optional methods");
        simulation.funds.record_feerate(FALLBACK_SAT_PER_VB);
        (simulation.bitcoind_faults.lock()).insert(host, BitcoindFault::Disabled(methods));
    }

    /// Starts one watchtower at the last height at which that is safe.
    pub async fn start_needed_watchtower(&self, outage: &Outage) -> Result<(), Violation> {
        let Some(margin_blocks) = self.watchtower_margin_blocks.get() else {
            return Ok(());
        };
        let height = self.simulation.ledger.get_height();
        let is_needed = match outage.lacks_node {
            true => (self.get_model()).has_due_htlc(&self.read_chain(), height, margin_blocks),
            false => self.has_close_for_watchtower(),
        };
        if is_needed {
            self.simulation
                .count_event("workload/watchtowers that start when needed");
            self.watchtower_margin_blocks.take();
            self.miners.suspend_faults(height + CLAIM_BLOCKS);
            let index = self.simulation.draw_range(0..WATCHTOWER_COUNT);
            self.system.nodes.restart_one_watchtower(index).await?;
        }
        Ok(())
    }

    /// The node alone resolves only a commitment of the peer that has confirmed.
    fn has_close_for_watchtower(&self) -> bool {
        let (ledger, model, chain) = (&self.simulation.ledger, self.get_model(), self.read_chain());
        let (height, observed) = (ledger.get_height(), self.system.peers.observed.borrow());
        let is_peers = |txid| {
            observed
                .transactions
                .iter()
                .any(|(other, _)| *other == txid)
        };
        model.has_expired_offer(&chain, height)
            || model.has_due_htlc(&chain, height, NODE_MARGIN_BLOCKS)
            || (observed.funded_channels.values())
                .filter_map(|channel| ledger.get_spend(&channel.funding_outpoint))
                .any(|close| close.height.is_none() || !is_peers(close.txid))
    }

    /// Starts every process that is down, and repairs every bitcoind.
    pub async fn end_outage(&self) -> Result<(), Violation> {
        let nodes = &self.system.nodes;
        self.simulation.bitcoind_faults.lock().clear();
        self.watchtower_margin_blocks.take();
        let running = nodes.list_running_watchtowers();
        for index in (0..WATCHTOWER_COUNT).filter(|index| !running.contains(index)) {
            nodes.restart_one_watchtower(index).await?;
        }
        nodes.start_node(nodes.get_host(0)).await?;
        self.reconnect_peers();
        Ok(())
    }
}
