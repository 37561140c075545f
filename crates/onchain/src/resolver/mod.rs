//! One pass over one closing channel: look at the ledger, then broadcast what is missing.

mod claims;
mod close_guard;
mod events;
mod force_close;
mod identification;

use std::collections::HashSet;

use bitcoin::Txid;
use lnquorum_client::SignedClose;
use lnquorum_ledger::{LedgerView, SearchStage};
use lnquorum_protocol::{IncomingHtlcId, Limits, OfferId, Slot};

use crate::broadcast::Broadcaster;
use crate::budgets::{ChannelBudgets, RecordedClose};
use crate::closing::Closing;
use crate::mempool::PreimageScan;
use crate::scheduler::Scheduler;
use crate::spend_events::ReportedSpends;
use crate::{ChannelRecord, CloseReason, OnChainError, OnChainEvent, ResolutionStatus};

/// BOLT 5's depth at which an output is irrevocably resolved.
const FINAL_DEPTH: u32 = 100;

/// Results of earlier passes. Losing them costs time and repeats events, nothing else.
#[derive(Default)]
pub(super) struct PassCache {
    pub status: Option<ResolutionStatus>,
    pub recorded_close: Option<RecordedClose>,
    signed_commitment: Option<SignedClose>,
    closing: Option<Closing>,
    preimage_scan: PreimageScan,
    sent_events: HashSet<EventKey>,
    reported_spends: ReportedSpends,
}

#[derive(PartialEq, Eq, Hash)]
enum EventKey {
    Closing,
    Confirmed,
    HtlcFulfilled(OfferId),
    CircuitFulfilled(IncomingHtlcId),
    HtlcFailed(OfferId),
    Resolved,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// The mempool or confirmed transaction that spends the funding output.
    pub spending_txid: Txid,
    /// Whether the mempool has a transaction of ours, or can get one that reveals a preimage.
    pub has_unconfirmed_transactions: bool,
    pub is_final: bool,
}

pub(super) struct Pass<'a> {
    pub scheduler: &'a Scheduler,
    pub slot: Slot,
    pub reason: CloseReason,
    /// The height by which the channel's most urgent HTLC claim should confirm.
    pub deadline: Option<u32>,
    pub cache: &'a mut PassCache,
}

impl<'a> Pass<'a> {
    pub async fn run(mut self) -> Result<Progress, OnChainError> {
        self.send_event(
            EventKey::Closing,
            OnChainEvent::Closing {
                slot: self.slot,
                reason: self.reason,
            },
        )
        .await;
        let chain_tracker = &self.scheduler.chain_tracker;
        let (record, limits) = (self.get_record()?, self.scheduler.backend.get_limits());
        let funding_outpoint = record.state.get_channel()?.parameters().funding_outpoint;
        if let Some(SearchStage::Absent | SearchStage::Spent { .. }) =
            chain_tracker.get_search_stage(&funding_outpoint)
        {
            return Err(OnChainError::Unavailable(format!(
                "the search for the spend of {funding_outpoint} is in progress"
            )));
        }
        let Some(height) = chain_tracker.get_height() else {
            // A watchtower finishes the close through its own ledger. Without `tip_error` the view is
            // only starting, and may be about to show that the channel is closed.
            if self.reason != CloseReason::FundingSpent
                && !chain_tracker.is_known_spent(&funding_outpoint)
                && chain_tracker.get_progress().tip_error.is_some()
            {
                self.sign_commitment().await?;
            }
            return Err(OnChainError::Unavailable("the ledger view is stale".into()));
        };
        match chain_tracker.get_spend(&funding_outpoint).into_found() {
            Some(spend) => self.resolve_closing(record, &spend, &limits, height).await,
            None => {
                self.cache.status = None;
                let spending_txid = self
                    .close_channel(
                        &self.build_broadcaster(&record, &limits, height),
                        funding_outpoint,
                    )
                    .await?;
                Ok(Progress {
                    spending_txid,
                    has_unconfirmed_transactions: true,
                    is_final: false,
                })
            }
        }
    }

    fn get_record(&self) -> Result<ChannelRecord, OnChainError> {
        self.scheduler
            .get_record(self.slot)
            .ok_or_else(|| OnChainError::Refused(format!("slot {} is unknown", self.slot)))
    }

    fn build_broadcaster<'b>(
        &self,
        record: &'b ChannelRecord,
        limits: &'b Limits,
        height: u32,
    ) -> Broadcaster<'b>
    where
        'a: 'b,
    {
        let Scheduler {
            backend,
            chain_tracker,
            wallet,
            fee_estimator,
            ..
        } = self.scheduler;
        Broadcaster {
            backend: backend.as_ref(),
            rpc: chain_tracker.get_rpc(),
            wallet,
            fee_estimator,
            record,
            limits,
            height,
            role: self.scheduler.config.role,
            budgets: const { &ChannelBudgets::EMPTY },
            scheduler: self.scheduler,
        }
    }
}
