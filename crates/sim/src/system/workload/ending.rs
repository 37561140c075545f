//! Resolves every channel on the ledger, and checks each outcome and our funds.

use std::rc::Rc;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice};

use super::Workload;
use super::blocks::{BLOCK_INTERVAL, Outage};
use super::channels::build_close;
use crate::plan::DAILY_LIMIT_SAT;
use crate::system::recovery::RecoveryRun;
use crate::{Property, Violation};

/// Blocks at a time while only contest delays run.
const BLOCK_BATCH_SIZE: u32 = 48;
const MAX_BATCH_COUNT: u32 = 16;

/// Who resolves the channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    Node,
    Watchtowers,
    /// K frozen devices and the recovery tool.
    Recovery,
    /// The watchtowers, with nothing but the budgets.
    FeeMarket,
}

impl Workload {
    pub async fn end_run(self: &Rc<Self>) -> Result<(), Violation> {
        use Ending::*;
        let (simulation, system) = (&self.simulation, &self.system);
        let ending = match simulation.plan.has_fee_market {
            true => FeeMarket,
            false => simulation.choose(&[Node, Node, Watchtowers, Recovery]),
        };
        simulation.count_event(&format!("workload/endings by {ending:?}").to_lowercase());
        if ending == FeeMarket {
            simulation.set_lying(simulation.plan.has_spare_voters());
            self.run_fee_market().await?;
            // It pays for the closes that have no budget.
            (simulation.funds).deposit_outputs(Account::Wallet, 200_000, 8);
        }
        let outage = Outage {
            lacks_node: ending != Node,
        };
        if outage.lacks_node {
            system.nodes.crash_all_nodes();
        }
        let mut recovery = None;
        if ending == Recovery {
            system.nodes.stop_watchtower();
            let run = recovery.insert(system.freeze_devices().await?);
            run.drains_early = simulation.draw_bool(0.3);
        }
        self.start_closes(ending);
        if let Some(run) = &mut recovery {
            system.plan_recovery(run).await?;
            system.restart_sweep(run).await?;
        }
        self.mine_past_expiries(&outage, &mut recovery).await?;
        self.mine_until_resolved(&outage, recovery.as_ref()).await?;
        if ending != Recovery {
            system.nodes.start_node(system.nodes.get_host(0)).await?;
            self.reconnect_peers();
            self.finish_withdrawals().await?;
            self.repeat_payments().await?;
            // A node that returns can still broadcast a funding.
            self.mine_until_resolved(&Outage::default(), None).await?;
            self.check_reports().await?;
        }
        self.get_model().check_outcomes(
            &self.read_chain(),
            DAILY_LIMIT_SAT * self.amendments.table_count.get(),
        )?;
        simulation.funds.log_confirmed_transactions();
        match self.find_unresolved_funds(recovery.as_ref()) {
            Some(detail) => Err(Property::Balance.build_violation(detail)),
            None => Ok(()),
        }
    }

    fn start_closes(self: &Rc<Self>, ending: Ending) {
        let simulation = &self.simulation;
        for channel_id in self.list_funded_channels().into_keys() {
            self.get_model().allow_close(channel_id.0);
            match simulation.draw_range(0..3) {
                0 | 1 if ending == Ending::Node => {
                    let (workload, command) = (
                        self.clone(),
                        build_close(channel_id, simulation.draw_bool(0.5)),
                    );
                    self.spawn_checked(&simulation.stopped, async move {
                        workload.issue_command(command).await
                    });
                }
                0 => {}
                _ => self.start_peer_close(channel_id),
            }
        }
    }

    async fn mine_past_expiries(
        &self,
        outage: &Outage,
        recovery: &mut Option<RecoveryRun>,
    ) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        loop {
            self.allow_all_closes();
            self.mine_block(outage).await?;
            let last_expiry = self.get_model().find_last_expiry(&self.read_chain());
            if last_expiry.is_none_or(|expiry| expiry + 5 < ledger.get_height()) {
                return Ok(());
            }
            self.disturb_ledger(outage).await?;
            if let Some(run) = recovery.as_mut().filter(|_| simulation.draw_bool(0.02)) {
                simulation.count_event("faults/crashes of the recovery's sweep");
                self.system.restart_sweep(run).await?;
            }
        }
    }

    async fn mine_until_resolved(
        &self,
        outage: &Outage,
        recovery: Option<&RecoveryRun>,
    ) -> Result<(), Violation> {
        let ledger = &self.simulation.ledger;
        ledger.set_behavior(Behavior::default());
        for _ in 0..MAX_BATCH_COUNT {
            self.allow_all_closes();
            for (channel_id, channel) in self.list_confirmed_channels() {
                if ledger.get_spend(&channel.funding_outpoint).is_none() {
                    let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
                    self.system.peers.send_action(channel_id, action);
                }
            }
            for _ in 0..3 {
                self.mine_block(outage).await?;
            }
            if self.find_unresolved_funds(recovery).is_none() && ledger.get_mempool_size() == 0 {
                break;
            }
            ledger.mine(BLOCK_BATCH_SIZE);
            tokio::time::sleep(BLOCK_INTERVAL).await;
        }
        Ok(())
    }

    pub fn allow_all_closes(&self) {
        let mut model = self.get_model();
        (self.list_funded_channels().keys()).for_each(|id| model.allow_close(id.0));
    }

    /// Asks for each payment once more. No channel is left, so the answer only reports its outcome.
    async fn repeat_payments(self: &Rc<Self>) -> Result<(), Violation> {
        let commands = self.requests.borrow().clone();
        for command in &commands {
            if matches!(command.subject, crate::reference::Subject::Payment(_)) {
                self.run_command(command).await?;
            }
        }
        Ok(())
    }

    /// Returns an open channel, a shortfall of our funds, or what an unfinished recovery has left.
    fn find_unresolved_funds(&self, recovery: Option<&RecoveryRun>) -> Option<String> {
        let (simulation, chain, channels) = (
            &self.simulation,
            self.read_chain(),
            self.list_confirmed_channels(),
        );
        if let Some((id, _)) = (channels.iter())
            .find(|(_, channel)| chain.find_spend(channel.funding_outpoint).is_none())
        {
            return Some(format!("channel {id} does not close"));
        }
        let own_channels: Vec<OutPoint> = (channels.values())
            .filter(|channel| channel.request_id.is_none())
            .map(|channel| channel.funding_outpoint)
            .collect();
        let income_sat = self.get_model().compute_income_sat(&chain);
        (simulation.funds.find_shortfall(income_sat, &own_channels)).or_else(|| {
            let scripts =
                Account::ALL.map(|account| simulation.keys.cluster.get_script(account).clone());
            let balance_sat = chain.compute_balance_sat(&scripts, u32::MAX);
            (!recovery?.is_finished() || balance_sat > 0).then(|| {
                format!("the recovery has not ended, and our accounts hold {balance_sat} sat")
            })
        })
    }
}
