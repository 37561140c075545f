//! The resumable stream of the resolver's events.
//!
//! The log is in memory. After a restart the resolver derives the events again from the ledger and
//! the voters, so a cursor of another process resumes at the log's start.

use bitcoin::hashes::Hash;
use futures::stream::{self, StreamExt};
use lnquorum_client::Client;
use lnquorum_onchain::{CloseReason, ClosingType, OnChainEvent, SpendType};
use lnquorum_protocol::Evidence;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::Service;
use crate::EventStream;
use crate::error::{CallError, CallResult};
use crate::format::{format_backing, format_outpoint};
use crate::proto::{self, channel_closing::Reason, event::Kind, output_spent::Type};

/// The events of this process: a few for each closed channel, and for each of its outputs.
#[derive(Clone)]
pub(super) struct EventLog {
    /// The start time in nanoseconds, which prefixes each cursor.
    id: [u8; 16],
    events: watch::Sender<Vec<OnChainEvent>>,
    shutdown: CancellationToken,
}

impl EventLog {
    pub fn new(client: &Client) -> Self {
        Self {
            id: client.get_time().as_nanos().to_be_bytes(),
            events: watch::Sender::default(),
            shutdown: CancellationToken::new(),
        }
    }

    pub fn append_event(&self, event: OnChainEvent) {
        self.events.send_modify(|events| events.push(event));
    }

    pub fn end_streams(&self) {
        self.shutdown.cancel();
    }

    /// Returns the index of the first event after `cursor`.
    fn parse_cursor(&self, cursor: &[u8]) -> CallResult<usize> {
        if cursor.is_empty() {
            return Ok(0);
        }
        match borsh::from_slice::<([u8; 16], u64)>(cursor) {
            Ok((id, _)) if id != self.id => Ok(0),
            Ok((_, index)) if index < self.events.borrow().len() as u64 => Ok(index as usize + 1),
            _ => Err(CallError::from_argument(
                "cursor: expected the cursor of an event, or no bytes",
            )),
        }
    }

    async fn wait_for_event(&self, index: usize) -> Result<proto::Event, Status> {
        let mut receiver = self.events.subscribe();
        let wait = receiver.wait_for(|events| index < events.len());
        let Some(Ok(events)) = self.shutdown.run_until_cancelled(wait).await else {
            return Err(Status::unavailable(
                "the gateway has stopped or been replaced",
            ));
        };
        let cursor = [&self.id[..], &(index as u64).to_le_bytes()].concat();
        Ok(format_event(&events[index], cursor))
    }
}

impl Service {
    /// Needs no quorum. A slow reader delays neither the resolver nor another reader.
    pub(super) fn follow_events(
        &self,
        request: proto::FollowEventsRequest,
    ) -> CallResult<EventStream> {
        let start = (
            self.event_log.clone(),
            self.event_log.parse_cursor(&request.cursor)?,
        );
        let events = stream::try_unfold(start, |(log, index)| async move {
            let event = log.wait_for_event(index).await?;
            Ok(Some((event, (log, index + 1))))
        });
        Ok(events.boxed())
    }
}

fn format_event(event: &OnChainEvent, cursor: Vec<u8>) -> proto::Event {
    let (slot, kind) = match *event {
        OnChainEvent::Closing { slot, reason } => {
            let reason = match reason {
                CloseReason::Requested => Reason::Requested,
                CloseReason::HtlcDeadline => Reason::HtlcDeadline,
                CloseReason::FundingSpent => Reason::FundingSpent,
            };
            (
                slot,
                Kind::Closing(proto::ChannelClosing {
                    reason: reason.into(),
                }),
            )
        }
        OnChainEvent::OutputSpent { slot, spend } => {
            let spend_type = match spend.spend_type {
                SpendType::Close(ClosingType::Mutual) => Type::MutualClose,
                SpendType::Close(ClosingType::Local) => Type::HolderCommitment,
                SpendType::Close(ClosingType::Remote) => Type::CounterpartyCommitment,
                SpendType::Close(ClosingType::Breach) => Type::RevokedCommitment,
                SpendType::Sweep => Type::Sweep,
                SpendType::Penalty => Type::Penalty,
                SpendType::Other => Type::Other,
            };
            let spent = proto::OutputSpent {
                outpoint: Some(format_outpoint(spend.outpoint)),
                value_sat: spend.value_sat,
                spending_txid: spend.txid.to_byte_array().into(),
                spend_type: spend_type.into(),
            };
            (slot, Kind::OutputSpent(spent))
        }
        OnChainEvent::Confirmed { slot, evidence } => {
            (slot, Kind::CloseConfirmed(format_evidence(evidence)))
        }
        OnChainEvent::HtlcFulfilled {
            slot,
            offer_id,
            backing,
            preimage,
            is_uncertain,
        } => {
            let fulfilled = proto::HtlcFulfilled {
                backing: Some(format_backing((offer_id, backing))),
                preimage: preimage.into(),
                is_uncertain,
            };
            (slot, Kind::HtlcFulfilled(fulfilled))
        }
        OnChainEvent::HtlcFailed {
            slot,
            offer_id,
            backing,
            evidence,
        } => {
            let failed = proto::HtlcFailed {
                backing: Some(format_backing((offer_id, backing))),
                evidence: Some(format_evidence(evidence)),
            };
            (slot, Kind::HtlcFailed(failed))
        }
        OnChainEvent::Resolved { slot, evidence } => {
            (slot, Kind::Resolved(format_evidence(evidence)))
        }
    };
    proto::Event {
        cursor,
        slot,
        kind: Some(kind),
    }
}

fn format_evidence(evidence: Evidence) -> proto::CloseEvidence {
    let confirmed_commitment_point = match evidence {
        Evidence::Ledger {
            per_commitment_point,
        } => per_commitment_point.to_compressed().into(),
        _ => Vec::new(),
    };
    proto::CloseEvidence {
        confirmed_commitment_point,
    }
}
