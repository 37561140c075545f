//! One connection. Each frame is the Borsh encoding of `Vec<(u64, Request)>` or of
//! `Vec<(u64, Response)>`, where the number is an id that the requester chooses.

use std::sync::Arc;
use std::time::Instant;
use std::{io, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::{InvalidRequest, Refusal, Request, Response, count_encoded_bytes};
use lnquorum_transport::{FrameReceiver, FrameSender, MAX_FRAME_BYTES, ReceiveError, SendError};
use tokio::sync::Semaphore;

use crate::frame_order::move_certificates_last;
use crate::service::{Job, JobScheduler, Origin, SenderSlot, Service};
use crate::timing::JobTiming;
use crate::worker::is_bulk_request;

/// The encoded size of the unanswered requests of one key. At the limit, its connections are not
/// read, so it delays only itself.
pub(crate) const BUDGET_BYTES: usize = MAX_FRAME_BYTES + (1 << 20);
/// What each request costs in addition, which limits a key to about 4,000 requests.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
const COUNT_BYTES: usize = size_of::<u32>();
/// A frame is sent early at this size, to bound the buffer, and is not copied.
const FLUSH_BYTES: usize = 256 << 10;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SessionEnd {
    #[error(transparent)]
    Receive(#[from] ReceiveError),
    #[error("malformed request: {0}")]
    Malformed(#[from] io::Error),
}

/// Queues the requests of one connection until it ends.
pub(crate) async fn read_requests(
    service: &Service,
    origin: Arc<Origin>,
    mut receiver: FrameReceiver,
    budget: Arc<Semaphore>,
) -> Result<std::convert::Infallible, SessionEnd> {
    let mut jobs = Vec::new();
    loop {
        let frame = receiver.receive().await?;
        let (mut bytes, received_at) = (&frame[..], Instant::now());
        // Decoded one at a time, because a frame can hold millions of short requests.
        for _ in 0..u32::deserialize(&mut bytes)? {
            let remaining_bytes = bytes.len();
            let (id, request) = <(u64, Request)>::deserialize(&mut bytes)?;
            if let Request::SetActivation(is_active) = request {
                origin.sender.set_slow_heartbeats(!is_active);
            }
            let cost = remaining_bytes - bytes.len() + REQUEST_OVERHEAD_BYTES;
            let permit = match budget.clone().try_acquire_many_owned(cost as u32) {
                Ok(permit) => permit,
                Err(_) => {
                    // Only queued jobs ever return their permits.
                    queue_jobs(service, &mut jobs);
                    let permit = budget.clone().acquire_many_owned(cost as u32).await;
                    permit.map_err(|_| ReceiveError::Closed)?
                }
            };
            let slot = request.slot().map(|slot| (origin.identity, slot));
            let origin = origin.clone();
            jobs.push((
                slot,
                Job {
                    id,
                    request,
                    origin,
                    awaited_slots: Vec::new(),
                    timing: JobTiming::new(received_at),
                    _permit: permit,
                },
            ));
        }
        if !bytes.is_empty() {
            return Err(
                io::Error::other(format!("{} bytes after the last request", bytes.len())).into(),
            );
        }
        queue_jobs(service, &mut jobs);
    }
}

fn queue_jobs(service: &Service, jobs: &mut Vec<(Option<SenderSlot>, Job)>) {
    let mut divert_jobs = |scheduler: &JobScheduler, is_diverted: fn(&Request) -> bool| {
        if jobs.iter().any(|(_, job)| is_diverted(&job.request)) {
            scheduler.push_jobs(jobs.extract_if(.., |(_, job)| is_diverted(&job.request)));
        }
    };
    divert_jobs(&service.bulk_jobs, is_bulk_request);
    divert_jobs(&service.history_jobs, |request| {
        matches!(request, Request::History(_) | Request::Ledger(_))
    });
    if !jobs.is_empty() {
        let votes = jobs
            .iter()
            .filter(|(_, job)| matches!(job.request, Request::Propose { .. }));
        (service.replies).update_schedule(|schedule, _| schedule.expect_votes(votes.count()));
        move_certificates_last(jobs, |(_, job)| &job.request);
        service.update_jobs.push_jobs(jobs.drain(..));
    }
}

/// The responses to one connection, encoded as they are added.
pub(crate) struct ResponseFrame {
    bytes: Vec<u8>,
    response_count: u32,
}

impl ResponseFrame {
    pub(crate) fn new() -> Self {
        let mut bytes = Vec::with_capacity(4096);
        bytes.resize(COUNT_BYTES, 0);
        Self {
            bytes,
            response_count: 0,
        }
    }

    /// Adds a response. One that fits no frame is replaced by a refusal.
    pub(crate) fn push_response(&mut self, id: u64, response: &Response, sender: &FrameSender) {
        let start = self.bytes.len();
        if matches!(response, Response::Report(_) | Response::OwnRecords(_)) {
            // Doubling the buffer up to a page's size would touch twice the memory.
            (self.bytes).reserve_exact(count_encoded_bytes(&(id, response)).min(MAX_FRAME_BYTES));
        }
        let result = (id, response).serialize(&mut self.bytes);
        if result.is_ok() && self.bytes.len() <= MAX_FRAME_BYTES {
            self.response_count += 1;
            if self.bytes.len() >= FLUSH_BYTES {
                self.flush(sender);
            }
            return;
        }
        self.bytes.truncate(start);
        if self.response_count > 0 {
            self.flush(sender);
            return self.push_response(id, response, sender);
        }
        let reason = InvalidRequest::ResponseSize {
            limit_bytes: MAX_FRAME_BYTES,
        };
        tracing::error!(id, "{reason}");
        self.push_response(id, &Response::Refused(Refusal::Invalid(reason)), sender);
    }

    /// Sends the added responses. A requester that does not read loses its connection.
    pub(crate) fn flush(&mut self, sender: &FrameSender) {
        if self.response_count == 0 {
            return;
        }
        self.bytes[..COUNT_BYTES].copy_from_slice(&self.response_count.to_le_bytes());
        let result = if self.bytes.len() >= FLUSH_BYTES {
            sender.try_send_owned(mem::replace(&mut self.bytes, vec![0; COUNT_BYTES]))
        } else {
            sender.try_send(&self.bytes)
        };
        if result == Err(SendError::Full) {
            tracing::warn!("closing a connection whose send queue is full");
            sender.close();
        }
        self.bytes.truncate(COUNT_BYTES);
        self.response_count = 0;
    }
}
