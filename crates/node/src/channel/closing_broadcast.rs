//! Has the tracker keep a signed mutual close in the mempool until it confirms, with or without the peer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use lnquorum_channel::Side;
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_ledger::RpcError;
use lnquorum_onchain::tracker::{ConflictPolicy, Restoration, SpendOwner, TrackedSpend};
use parking_lot::Mutex;

use super::{ChannelHandle, ChannelMetadata, ChannelTask, Interruption};
use crate::control::ControlError;

/// The owner of the stored closing transactions.
pub(super) struct ClosingBroadcast {
    handle: Arc<ChannelHandle>,
    fees_sat: BTreeMap<Txid, u64>,
    outcome: Mutex<Option<Result<Txid, RpcError>>>,
}

impl SpendOwner for ClosingBroadcast {
    /// Once the channel closes on the ledger, the resolver chooses its transaction.
    fn get_restoration(&self) -> Restoration {
        match self.handle.is_closing() {
            true => Restoration::Denied,
            false => Restoration::Allowed,
        }
    }

    fn record_outcome(&self, outcome: Result<Txid, RpcError>) {
        if let Err(error) = &outcome {
            tracing::warn!(channel_id = %self.handle.id, %error, "the ledger did not accept a closing transaction");
        }
        *self.outcome.lock() = Some(outcome);
        self.handle.wake_task();
    }
}

impl ChannelTask {
    /// Returns the fee of the stored closing transaction that is in the mempool or in a block.
    pub(super) fn get_accepted_closing_fee_sat(&self) -> Option<u64> {
        let broadcast = self.closing_broadcast.as_ref()?;
        let txid = broadcast.outcome.lock().clone()?.ok()?;
        broadcast.fees_sat.get(&txid).copied()
    }

    /// Broadcasts a newly signed `transaction`. Stores it as that of `closer` if the ledger accepts
    /// it, or if the ledger has accepted none and it pays more than the stored one.
    pub(super) async fn add_closing(
        &mut self,
        closer: Side,
        transaction: Transaction,
    ) -> Result<(), Interruption> {
        let spend = TrackedSpend::for_announcement(transaction.clone(), ConflictPolicy::Replace);
        let result = self
            .node
            .onchain
            .get_tracker()
            .submit_spend(spend, None)
            .await;
        if let Err(error) = &result
            && self.get_accepted_closing_fee_sat().is_some()
        {
            tracing::warn!(channel_id = %self.handle.id, %error, "the ledger did not accept a replacement of the closing transaction");
            return Ok(());
        }
        ChannelMetadata::update(&self.node.client, self.handle.slot, |channel_metadata| {
            let stored = closer.select(
                &mut channel_metadata.local_closing,
                &mut channel_metadata.remote_closing,
            );
            let stored_fee_sat =
                (stored.as_ref()).map(|stored| self.compute_closing_fee_sat(&stored.0));
            if result.is_ok() || stored_fee_sat < Some(self.compute_closing_fee_sat(&transaction)) {
                *stored = Some(Consensus(transaction));
            }
        })
        .await?;
        self.closing_broadcast = None;
        self.track_closings().await;
        Ok(())
    }

    /// Passes the stored transactions to the tracker, the highest fee first, unless it has them.
    pub(super) async fn track_closings(&mut self) {
        if self.closing_broadcast.is_some() {
            return;
        }
        let channel_metadata = ChannelMetadata::load(&self.node.client, self.handle.slot);
        let stored = [
            channel_metadata.remote_closing,
            channel_metadata.local_closing,
        ];
        let mut transactions = Vec::from_iter(stored.into_iter().flatten().map(|stored| stored.0));
        transactions.sort_by_key(|transaction| Reverse(self.compute_closing_fee_sat(transaction)));
        let fees_sat = (transactions.iter()).map(|transaction| {
            (
                transaction.compute_txid(),
                self.compute_closing_fee_sat(transaction),
            )
        });
        let owner = Arc::new(ClosingBroadcast {
            handle: self.handle.clone(),
            fees_sat: fees_sat.collect(),
            outcome: Mutex::default(),
        });
        let mut transactions = transactions.into_iter();
        if let Some(preferred) = transactions.next() {
            let spend = TrackedSpend::new(preferred, ConflictPolicy::Replace, owner.clone());
            let spend = transactions.fold(spend, TrackedSpend::with_fallback);
            self.node.onchain.get_tracker().track_spend(spend).await;
            self.closing_broadcast = Some(owner);
        }
    }

    /// Answers the operator's requests with the result of the last broadcast, if there was one.
    pub(super) fn report_closing(&mut self) {
        let broadcast = self.closing_broadcast.as_ref();
        let answer = match broadcast.and_then(|broadcast| broadcast.outcome.lock().clone()) {
            None => return,
            Some(Ok(txid)) => Ok(txid),
            Some(Err(error)) => Err(ControlError::Refused(format!(
                "the ledger did not accept the closing transaction: {error}"
            ))),
        };
        self.answer_close_requests(answer);
    }

    fn compute_closing_fee_sat(&self, transaction: &Transaction) -> u64 {
        let outputs = transaction.output.iter();
        let output_sat: u64 = outputs.map(|output| output.value.to_sat()).sum();
        (self.get_channel().parameters().funding_sat).saturating_sub(output_sat)
    }
}
