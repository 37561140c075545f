//! Keeps a signed mutual close in the mempool until it confirms, with or without the peer.

use std::cmp::Reverse;
use std::time::Duration;

use bitcoin::{Transaction, Txid};
use lnquorum_channel::Side;
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_ledger::RpcError;
use lnquorum_protocol::ledger::LedgerView;
use tokio::time::Instant;

use super::{Annotation, ChannelTask, Interruption};
use crate::control::ControlError;

/// The interval between broadcasts while the ledger accepts no closing transaction.
const BROADCAST_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The last broadcast of the stored closing transactions.
pub(super) struct ClosingBroadcast {
    height: Option<u32>,
    attempted_at: Instant,
    result: Result<AcceptedClosing, RpcError>,
}

/// A closing transaction that is in the mempool or in a block.
#[derive(Clone, Copy)]
pub(super) struct AcceptedClosing {
    txid: Txid,
    pub fee_sat: u64,
}

impl ChannelTask {
    pub(super) fn get_accepted_closing(&self) -> Option<AcceptedClosing> {
        self.closing_broadcast
            .as_ref()?
            .result
            .as_ref()
            .ok()
            .copied()
    }

    /// Broadcasts a newly signed `transaction`. Stores it as that of `closer` if the ledger accepts
    /// it, or if the ledger has accepted none and it pays more than the stored one.
    pub(super) async fn add_closing(
        &mut self,
        closer: Side,
        transaction: Transaction,
    ) -> Result<(), Interruption> {
        let result = self.send_closing(&transaction).await;
        if result.is_err() && self.get_accepted_closing().is_some() {
            return Ok(());
        }
        Annotation::update(&self.node.client, self.handle.slot, |annotation| {
            let stored = closer.select(
                &mut annotation.local_closing,
                &mut annotation.remote_closing,
            );
            let stored_fee_sat =
                (stored.as_ref()).map(|stored| self.compute_closing_fee_sat(&stored.0));
            if result.is_ok() || stored_fee_sat < Some(self.compute_closing_fee_sat(&transaction)) {
                *stored = Some(Consensus(transaction));
            }
        })
        .await?;
        self.record_broadcast(result);
        Ok(())
    }

    /// Broadcasts the stored transaction with the highest fee that the ledger accepts, once a block.
    pub(super) async fn rebroadcast_closing(&mut self) {
        let is_due = self.closing_broadcast.as_ref().is_none_or(|last| {
            last.height != self.node.follower.get_height()
                || (last.result.is_err() && last.attempted_at.elapsed() >= BROADCAST_RETRY_INTERVAL)
        });
        if is_due {
            let annotation = Annotation::load(&self.node.client, self.handle.slot);
            let stored = [annotation.remote_closing, annotation.local_closing];
            let mut transactions = Vec::from_iter(stored.into_iter().flatten());
            transactions.sort_by_key(|stored| Reverse(self.compute_closing_fee_sat(&stored.0)));
            for Consensus(transaction) in transactions {
                let result = self.send_closing(&transaction).await;
                self.record_broadcast(result);
                if self.get_accepted_closing().is_some() {
                    break;
                }
            }
        }
        if let Some(last) = &self.closing_broadcast
            && last.result.is_err()
        {
            self.schedule_wakeup(last.attempted_at + BROADCAST_RETRY_INTERVAL);
        }
    }

    /// Answers the operator's requests with the result of the last broadcast, if there was one.
    pub(super) fn report_closing(&mut self) {
        let answer = match self.closing_broadcast.as_ref().map(|last| &last.result) {
            None => return,
            Some(Ok(accepted)) => Ok(accepted.txid),
            Some(Err(error)) => Err(ControlError::Refused(format!(
                "the ledger did not accept the closing transaction: {error}"
            ))),
        };
        self.answer_close_requests(answer);
    }

    async fn send_closing(&self, transaction: &Transaction) -> Result<AcceptedClosing, RpcError> {
        let txid = transaction.compute_txid();
        if let Err(error) = (self.node.follower.get_rpc())
            .send_transaction(transaction)
            .await
        {
            tracing::warn!(channel_id = %self.handle.id, %txid, %error, "the ledger did not accept a closing transaction");
            return Err(error);
        }
        let fee_sat = self.compute_closing_fee_sat(transaction);
        Ok(AcceptedClosing { txid, fee_sat })
    }

    fn record_broadcast(&mut self, result: Result<AcceptedClosing, RpcError>) {
        self.closing_broadcast = Some(Box::new(ClosingBroadcast {
            height: self.node.follower.get_height(),
            attempted_at: Instant::now(),
            result,
        }));
    }

    fn compute_closing_fee_sat(&self, transaction: &Transaction) -> u64 {
        let outputs = transaction.output.iter();
        let output_sat: u64 = outputs.map(|output| output.value.to_sat()).sum();
        (self.get_channel().parameters().funding_sat).saturating_sub(output_sat)
    }
}
