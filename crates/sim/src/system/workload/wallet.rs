//! Deposits and withdrawals.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_admin::{WithdrawalOrder, plan_withdrawal};
use lnquorum_node::control::Request;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{AdminOperation, Withdrawal};
use lnquorum_testkit::script::Counterparty;
use tokio::time::timeout;

use super::Workload;
use super::calls::Command;
use crate::reference::{Answer, Subject};
use crate::{Property, Violation};

const PLAN_TIMEOUT: Duration = Duration::from_secs(5);
/// Pays every feerate of a run.
const MAX_FEE_SAT: u64 = 100_000;
/// The blocks within which a repeated withdrawal must confirm or fail.
const MAX_WITHDRAWAL_BLOCKS: usize = 12;

impl Workload {
    pub async fn deposit_funds(&self) -> Result<(), Violation> {
        let value_sat = self.draw_unique_sat(3_500_000..=4_000_000);
        (self.simulation.funds).deposit_outputs(Account::Wallet, value_sat, 1);
        Ok(())
    }

    pub async fn withdraw_funds(self: &Rc<Self>) -> Result<(), Violation> {
        let amount_sat = Some(self.draw_unique_sat(20_000..=90_000));
        let (account, amount_sat) = self.simulation.choose(&[
            (Account::Wallet, amount_sat),
            (Account::Wallet, amount_sat),
            (Account::Wallet, amount_sat),
            (Account::FeeReserve, amount_sat),
            (Account::Wallet, None),
        ]);
        match self.propose_withdrawal(account, amount_sat).await {
            Some(command) => self.issue_command(command).await,
            None => Ok(()),
        }
    }

    /// Empties `accounts`, and waits until that has confirmed.
    pub async fn withdraw_all(self: &Rc<Self>, accounts: &[Account]) -> Result<(), Violation> {
        for &account in accounts {
            let command = self.propose_withdrawal(account, None).await;
            self.requests.borrow_mut().extend(command);
        }
        self.finish_withdrawals().await
    }

    /// Does what `approval propose withdrawal` does. Returns `None` if the account cannot pay.
    pub async fn propose_withdrawal(
        &self,
        account: Account,
        amount_sat: Option<u64>,
    ) -> Option<Command> {
        let simulation = &self.simulation;
        let script = Counterparty::new(simulation.draw_range(1000..u64::MAX)).build_payout_script();
        let order = WithdrawalOrder {
            script_pubkey: script.clone(),
            accounts: vec![account],
            amount_sat,
            max_fee_sat: Some(MAX_FEE_SAT),
        };
        let process = simulation.stopped.child_token();
        let chain_tracker = simulation.start_chain_tracker(None, &process);
        let _process_guard = process.drop_guard();
        let plan = async {
            chain_tracker.wait_until_synced().await;
            plan_withdrawal(&simulation.keys.cluster, &chain_tracker, &order).await
        };
        let withdrawal = Withdrawal {
            // The plan draws it from the host's generator.
            lock_time: simulation.draw_range(Withdrawal::LOCK_TIMES),
            ..timeout(PLAN_TIMEOUT, plan).await.ok()?.ok()?
        };
        self.get_model().add_withdrawal(script.clone(), amount_sat);
        Some(Command {
            subject: Subject::Withdrawal(script),
            request: Request::Withdraw {
                approval: Vec::new(),
            },
            admin_operation: Some((AdminOperation::Withdraw(withdrawal), self.draw_expiry_s())),
        })
    }

    /// Repeats each withdrawal after each block, as an operator must, until it confirms or fails.
    pub async fn finish_withdrawals(self: &Rc<Self>) -> Result<(), Violation> {
        let mut commands = self.requests.borrow().clone();
        for _ in 0..MAX_WITHDRAWAL_BLOCKS {
            let chain = self.read_chain();
            commands.retain(|command| {
                matches!(&command.subject, Subject::Withdrawal(script)
                    if !self.get_model().is_withdrawal_final(&chain, script))
            });
            if commands.is_empty() {
                return Ok(());
            }
            for command in &mut commands {
                if self.run_command(command).await? == Answer::Unknown {
                    self.renew_approval(command);
                }
            }
            self.mine_block(&Default::default()).await?;
        }
        let detail = format_args!("{} neither confirms nor fails", commands[0].subject);
        Err(Property::Convergence.build_violation(detail))
    }
}
