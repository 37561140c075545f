//! The real watchtower, and the operator's force close with a watchtower's key.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Transaction;
use lnquorum_client::SignedClose;
use lnquorum_onchain::watchtower::run_watchtower;
use lnquorum_protocol::{CloseAuthority, Slot};

use super::process::Process;
use super::rpc::LedgerHost;
use super::simulation::Simulation;
use super::{Property, Violation};
use lnquorum_testkit::ledger::verify_scripts;

/// The virtual time within which a watchtower must close once it reaches a close quorum.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Simulation {
    /// Starts watchtower `index` with no prior knowledge.
    pub async fn start_watchtower(self: &Rc<Self>, index: usize) -> Result<Process<()>, Violation> {
        let (token, ledger) = (self.stopped.child_token(), Arc::new(self.ledger.clone()));
        let client =
            (self.start_client(&self.watchtower_keys[index], None, ledger, &token)).await?;
        let watch = run_watchtower(
            client.clone(),
            self.start_chain_tracker(Some(LedgerHost::Watchtower(index)), &token),
            POLL_INTERVAL,
            None,
        );
        self.spawn(&token, async { match watch.await {} });
        Ok(Process {
            handle: (),
            client,
            token,
        })
    }

    /// Force closes `slots`, and checks that each transaction is valid and unrevoked.
    pub async fn close_channels(
        self: &Rc<Self>,
        slots: &[Slot],
    ) -> Result<Vec<Transaction>, Violation> {
        self.is_close_allowed.set(true);
        let process = self.stopped.child_token();
        let client = self
            .start_client(
                &self.keys.watchtower,
                None,
                Arc::new(self.ledger.clone()),
                &process,
            )
            .await?;
        let _process_guard = process.drop_guard();
        let mut transactions = Vec::new();
        for &slot in slots {
            let (mut last_error, started_at) = (None, tokio::time::Instant::now());
            let retry = async {
                loop {
                    match client.force_close(slot).await {
                        Ok(close) => return close,
                        Err(error) => last_error = Some(error),
                    }
                    self.sleep_between(20..=100).await;
                }
            };
            let close = tokio::time::timeout(CLOSE_TIMEOUT, retry)
                .await
                .map_err(|_| {
                    Property::P2.build_violation(format_args!(
                        "the watchtower cannot close slot {slot}: {last_error:?}"
                    ))
                })?;
            if matches!(close.certificate.authority, CloseAuthority::Ballot { .. }) {
                let bound_s = started_at.elapsed().as_secs().div_euclid(5) * 5 + 5;
                self.count_event(&format!("closes/through ballots, within {bound_s:02} s"));
            }
            self.check_close(slot, &close)?;
            transactions.push(close.transaction);
        }
        Ok(transactions)
    }

    fn check_close(&self, slot: Slot, close: &SignedClose) -> Result<(), Violation> {
        self.count_event("closes/by the watchtower");
        let state = self.checker.borrow().get_state(slot)?;
        let number = close.certificate.commitment.content.number;
        Property::P1.require(
            number >= state.revoked_count,
            format_args!("the watchtower signed revoked commitment {number} of slot {slot}"),
        )?;
        let funding_output = state.get_channel()?.setup.context.build_funding_output();
        verify_scripts(&close.transaction, &[funding_output]).map_err(|rejection| {
            Property::P2.build_violation(format_args!(
                "the close of slot {slot} is invalid: {rejection}"
            ))
        })
    }
}
