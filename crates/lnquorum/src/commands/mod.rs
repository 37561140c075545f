//! The subcommands, one file each. Each file exports `Args` and `run`. Those of a voter's host are
//! in `lnquorum_device`.

#[cfg(feature = "sim")]
mod bench;
mod bench_storage;
mod channel;
mod channel_selector;
#[cfg(feature = "sim")]
mod cluster;
#[cfg(feature = "sim")]
mod demo;
mod fees;
mod gateway;
mod handover;
mod history;
mod invoice;
mod node;
mod node_control;
mod pay;
mod peer;
mod rebalance;
mod recover;
mod rotation;
#[cfg(feature = "sim")]
mod sim_console;
#[cfg(feature = "sim")]
mod sim_fee_outputs;
#[cfg(feature = "sim")]
mod sim_ledger;
#[cfg(feature = "sim")]
mod sim_node;
#[cfg(feature = "sim")]
mod sim_peers;
#[cfg(feature = "sim")]
mod sim_voter;
#[cfg(feature = "sim")]
mod simulate;
mod status;
mod wallet;
mod watchtower;

pub use node_control::UnknownOutcome;

use clap::CommandFactory;
use lnquorum_device::commands::{approval, audit, completions, setup, voter};
#[cfg(feature = "sim")]
use lnquorum_device::process::listen_for_shutdown;
use lnquorum_device::process::{LevelFilter, block_on, start_low_priority_pool};

/// Every subcommand of `lnquorum`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run 2,000 channels through a local 3-of-5 cluster while devices fail.
    #[cfg(feature = "sim")]
    Demo(demo::Args),
    /// Run a workload file, measure it and check its history.
    #[cfg(feature = "sim")]
    Bench(bench::Args),
    /// Run seeds of the deterministic simulation of faults and attacks.
    #[cfg(feature = "sim")]
    Simulate(simulate::Args),
    Setup(setup::Args),
    /// Replace voters and refresh every key share, without closing a channel.
    #[command(subcommand)]
    Rotation(rotation::Step),
    Voter(voter::Args),
    /// Run the reference routing node.
    Node(node::Args),
    /// Connect, list and disconnect the peers of a running node.
    Peer(peer::Args),
    /// Open, list and close the channels of a running node.
    Channel(channel::Args),
    /// Pay an invoice from the node's own funds.
    Pay(pay::Args),
    /// Create, list, cancel and decode invoices.
    Invoice(invoice::Args),
    /// Move the node's balance from one channel to another, with circular payments.
    Rebalance(rebalance::Args),
    /// Show or set the routing fees of a running node.
    Fees(fees::Args),
    /// Print forwards, payments, paid invoices and on-chain transactions, with their fees.
    History(history::Args),
    /// Show how many more failures the cluster can take, and each voter's state.
    Status(status::Args),
    /// Make this host the standby, without failing a forward. The other host must be ready.
    Handover(handover::Args),
    /// Make this host's standby active at once, whatever the state of the other host.
    Takeover(handover::Args),
    /// Start or stop a whole test cluster on this machine.
    #[cfg(feature = "sim")]
    Cluster(cluster::Args),
    Approval(approval::Args),
    Audit(audit::Args),
    /// Show the on-chain wallet's address or balance, or withdraw from it.
    Wallet(wallet::Args),
    /// Get all funds out with K devices, when everything else is lost.
    Recover(recover::Args),
    /// Measure the peer secret store on this disk.
    BenchStorage(bench_storage::Args),
    /// Close, sweep and punish from the voters' records, beside the node or without it.
    Watchtower(watchtower::Args),
    /// Serve the signing API over gRPC, for a node in another language.
    Gateway(gateway::Args),
    Completions(completions::Args),
    /// Fund addresses, mine blocks and drive simulated peers, with commands from standard input.
    #[cfg(feature = "sim")]
    SimConsole(sim_console::Args),
    /// Pay a cluster's fee outputs on the simulated ledger, so that no watchtower needs to create them.
    #[cfg(feature = "sim")]
    SimFeeOutputs(sim_fee_outputs::Args),
    /// Run the simulated regtest ledger.
    #[cfg(feature = "sim")]
    SimLedger(sim_ledger::Args),
    /// Run a node whose disk can be made slow.
    #[cfg(feature = "sim")]
    SimNode(sim_node::Args),
    /// Run simulated single-key peers that dial a node.
    #[cfg(feature = "sim")]
    SimPeers(sim_peers::Args),
    /// Run a voter with a slow disk, or one that lies.
    #[cfg(feature = "sim")]
    SimVoter(sim_voter::Args),
}

impl Command {
    /// Returns the level of the log if `LNQUORUM_LOG` is unset.
    pub fn get_log_level(&self) -> LevelFilter {
        match self {
            // The simulated processes log each injected fault as a warning or an error.
            #[cfg(feature = "sim")]
            Self::Simulate(_) => LevelFilter::OFF,
            _ => LevelFilter::INFO,
        }
    }

    /// Tells whether the process handles the updates of many channels at once.
    fn serves_channels(&self) -> bool {
        match self {
            Self::Node(_) | Self::Gateway(_) => true,
            #[cfg(feature = "sim")]
            Self::SimNode(_) | Self::SimVoter(_) | Self::SimPeers(_) => true,
            _ => false,
        }
    }

    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        if self.serves_channels() {
            start_low_priority_pool()?;
        }
        match self {
            #[cfg(feature = "sim")]
            Self::Demo(args) => demo::run(args),
            #[cfg(feature = "sim")]
            Self::Bench(args) => bench::run(args),
            #[cfg(feature = "sim")]
            Self::Simulate(args) => simulate::run(args),
            Self::Setup(args) => setup::run(args),
            Self::Rotation(step) => rotation::run(step),
            Self::Voter(args) => voter::run(args),
            Self::Node(args) => node::run(args),
            Self::Peer(args) => peer::run(args),
            Self::Channel(args) => channel::run(args),
            Self::Pay(args) => pay::run(args),
            Self::Invoice(args) => invoice::run(args),
            Self::Rebalance(args) => rebalance::run(args),
            Self::Fees(args) => fees::run(args),
            Self::History(args) => history::run(args),
            Self::Status(args) => status::run(args),
            Self::Handover(args) => handover::run(args, lnquorum_failover::Command::HandOver),
            Self::Takeover(args) => handover::run(args, lnquorum_failover::Command::TakeOver),
            #[cfg(feature = "sim")]
            Self::Cluster(args) => cluster::run(args),
            Self::Approval(args) => approval::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Wallet(args) => wallet::run(args),
            Self::Recover(args) => recover::run(args),
            Self::BenchStorage(args) => bench_storage::run(args),
            Self::Watchtower(args) => watchtower::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Completions(args) => completions::run(args, crate::Cli::command()),
            #[cfg(feature = "sim")]
            Self::SimConsole(args) => sim_console::run(args),
            #[cfg(feature = "sim")]
            Self::SimFeeOutputs(args) => sim_fee_outputs::run(args),
            #[cfg(feature = "sim")]
            Self::SimLedger(args) => sim_ledger::run(args),
            #[cfg(feature = "sim")]
            Self::SimNode(args) => sim_node::run(args),
            #[cfg(feature = "sim")]
            Self::SimPeers(args) => sim_peers::run(args),
            #[cfg(feature = "sim")]
            Self::SimVoter(args) => sim_voter::run(args),
        }
    }
}
