//! Resolves every channel on the ledger, and checks each outcome and our funds.

use std::rc::Rc;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice};

use super::Workload;
use super::blocks::BLOCK_INTERVAL;
use super::channels::build_close;
use super::outages::Outage;
use crate::plan::DAILY_LIMIT_SAT;
use crate::reference::{Answer, Subject};
use crate::{Property, Violation};

/// Blocks at a time while only contest delays run.
const BLOCK_BATCH_SIZE: u32 = 48;
const MAX_BATCH_COUNT: u32 = 20;
/// A smaller output may not be worth the fee of its penalty.
const MIN_PUNISHED_SAT: u64 = 10_000;
const FAULTY_BATCH_COUNT: u32 = 5;
/// Blocks are mined singly for this long after an HTLC's expiry, unless it is resolved.
const CLAIM_BLOCKS: u32 = 12;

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
        let outage = match ending {
            Node | Watchtowers => self.start_outage(ending != Node),
            Recovery | FeeMarket => Outage {
                lacks_node: true,
                ..Outage::default()
            },
        };
        if outage.lacks_node {
            system.nodes.crash_all_nodes();
        }
        if ending == Recovery {
            self.start_recovery().await?;
        }
        self.start_closes(ending);
        self.mine_past_expiries(&outage).await?;
        self.watchtower_margin_blocks.take();
        simulation.bitcoind_faults.lock().clear();
        if ending == Recovery {
            self.plan_recovery().await?;
        } else if !system.nodes.has_watchtower() {
            system.nodes.restart_watchtower().await?;
        }
        let has_faults = ending != FeeMarket
            && simulation.draw_bool(if ending == Recovery { 0.7 } else { 0.25 });
        self.mine_until_resolved(&outage, has_faults).await?;
        if ending != Recovery {
            self.end_outage().await?;
            if simulation.draw_bool(0.4) {
                self.fail_over().await?;
            }
            self.finish_withdrawals().await?;
            // A node that returns can still broadcast a funding.
            self.mine_until_resolved(&Outage::default(), false).await?;
            self.check_payment_answers().await?;
            self.check_reports().await?;
        }
        simulation.funds.log_confirmed_transactions();
        self.get_model().check_outcomes(
            &self.read_chain(),
            DAILY_LIMIT_SAT * self.amendments.table_count.get(),
        )?;
        if let Some(detail) = self
            .find_unresolved_funds()
            .or(self.find_unfinished_recovery().await)
        {
            return Err(Property::Balance.build_violation(detail));
        }
        if ending != FeeMarket {
            self.check_fees()?;
        }
        // A batch of blocks can pass the end of a contest delay while a penalty underpays.
        match has_faults {
            true => Ok(()),
            false => system.check_penalties(MIN_PUNISHED_SAT),
        }
    }

    fn start_closes(self: &Rc<Self>, ending: Ending) {
        let simulation = &self.simulation;
        for channel_id in self.list_funded_channels().into_keys() {
            self.get_model().allow_mutual_close(channel_id.0);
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

    async fn mine_past_expiries(&self, outage: &Outage) -> Result<(), Violation> {
        loop {
            if outage.lacks_node {
                self.allow_all_closes();
            }
            self.mine_block(outage).await?;
            let last_expiry = self.get_model().find_last_expiry(&self.read_chain());
            if last_expiry
                .is_none_or(|expiry| expiry + CLAIM_BLOCKS < self.simulation.ledger.get_height())
            {
                return Ok(());
            }
            self.disturb_ledger(outage).await?;
        }
    }

    /// With `has_faults`, the ledger stays unreliable and expensive during the first contest delays.
    async fn mine_until_resolved(
        &self,
        outage: &Outage,
        has_faults: bool,
    ) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        for batch_index in 0..MAX_BATCH_COUNT {
            let is_faulty = has_faults && batch_index < FAULTY_BATCH_COUNT;
            ledger.set_behavior(Behavior::default());
            self.clear_mempool_pressure();
            self.allow_all_closes();
            for (channel_id, channel) in self.list_confirmed_channels() {
                if ledger.get_spend(&channel.funding_outpoint).is_none() {
                    let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
                    self.system.peers.send_action(channel_id, action);
                }
            }
            for _ in 0..if is_faulty { 6 } else { 3 } {
                if is_faulty {
                    self.disturb_ledger(outage).await?;
                    if simulation.draw_bool(0.4) {
                        self.system
                            .spike_feerate(1..=simulation.choose(&[5, 30, 120]));
                    }
                }
                self.mine_block(outage).await?;
            }
            if ledger.get_mempool_size() == 0
                && self.find_unresolved_funds().is_none()
                && self.find_unfinished_recovery().await.is_none()
            {
                break;
            }
            self.miners.relay_all_transactions();
            ledger.mine(BLOCK_BATCH_SIZE);
            tokio::time::sleep(BLOCK_INTERVAL).await;
        }
        ledger.set_behavior(Behavior::default());
        self.clear_mempool_pressure();
        Ok(())
    }

    pub fn allow_all_closes(&self) {
        let mut model = self.get_model();
        (self.list_funded_channels().keys()).for_each(|id| model.allow_close(id.0));
    }

    /// Asks for each payment until the answer is final. No channel is left, so that only reports its outcome.
    async fn check_payment_answers(self: &Rc<Self>) -> Result<(), Violation> {
        let mut commands = self.requests.borrow().clone();
        commands.retain(|command| matches!(command.subject, Subject::Payment(_)));
        for command in &commands {
            let may_lack_outcome =
                (self.get_model()).may_lack_outcome(&self.read_chain(), &command.subject);
            (self.system.wait_until(async || {
                let result = self.run_command_with_error(command).await;
                self.simulation.record_result(result.clone().map(drop));
                let (answer, error) = result.ok()?;
                let message = error.map(|error| error.to_string()).unwrap_or_default();
                // The second message is for a payment of which another part is known to be paid.
                let is_undecidable = may_lack_outcome
                    && (message.contains("the payment may be paid")
                        || message.contains("is known to have got"));
                (self.simulation)
                    .add_to_count("answers/payment/undecidable", is_undecidable.into());
                (answer == Answer::Unknown && !is_undecidable).then(|| {
                    format!(
                        "{} is pending, although all channels are resolved: {message}",
                        command.subject
                    )
                })
            }))
            .await?;
        }
        Ok(())
    }

    /// Returns an open channel, or a shortfall of our funds.
    fn find_unresolved_funds(&self) -> Option<String> {
        let chain = self.read_chain();
        (self.list_confirmed_channels().iter())
            .find(|(_, channel)| chain.find_spend(channel.funding_outpoint).is_none())
            .map(|(id, _)| format!("channel {id} does not close"))
            .or_else(|| self.find_shortfall(0))
    }

    /// Returns a shortfall of our funds that exceeds `abandoned_sat`.
    pub fn find_shortfall(&self, abandoned_sat: u64) -> Option<String> {
        let own_channels: Vec<OutPoint> = (self.list_confirmed_channels().values())
            .filter(|channel| channel.request_id.is_none())
            .map(|channel| channel.funding_outpoint)
            .collect();
        let income_sat = self.get_model().compute_income_sat(&self.read_chain());
        (self.simulation.funds).find_shortfall(income_sat - abandoned_sat as i64, &own_channels)
    }
}
