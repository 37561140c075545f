//! The group-commit thread: the only place where a response leaves the voter.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use lnquorum_protocol::{Reply, Request, Response};

use crate::VoterError;
use crate::records::build_batch;
use crate::service::{Job, Origin, Service};
use crate::session::ResponseFrame;

/// Bounds the depth of the Merkle proof in each vote, and the wait of a batch's first response.
const MAX_BATCH_REPLY_COUNT: usize = 1024;

/// How long a certificate or a prefetched point waits to share a sync with a vote.
const DEFERRABLE_REPLY_DELAY: Duration = Duration::from_millis(4);

/// Releases `replies` in batches until every worker has stopped.
pub(crate) fn run_committer(
    service: &Service,
    replies: &Receiver<(Job, Reply)>,
) -> Result<(), VoterError> {
    while let Ok(first) = replies.recv() {
        let (jobs, replies): (Vec<Job>, Vec<Reply>) =
            collect_batch(first, replies).into_iter().unzip();
        // Taken after the replies, so the writes include everything that a reply depends on.
        sync_writes(service)?;
        if jobs.iter().any(|job| {
            matches!(
                job.request,
                Request::SubmitApproval(_)
                    | Request::AdoptAmendments(_)
                    | Request::DeliverReport(_)
            )
        }) {
            service.update_allowed_keys();
        }
        let responses = service.voter.release_replies(replies);
        send_responses(service, jobs, responses);
    }
    Ok(())
}

/// Adds the queued replies to `first`. While no update waits for any of them, it also waits for
/// more, because the sync of a certificate would delay the vote that follows it.
fn collect_batch(first: (Job, Reply), replies: &Receiver<(Job, Reply)>) -> Vec<(Job, Reply)> {
    let deadline = Instant::now() + DEFERRABLE_REPLY_DELAY;
    let is_deferrable = |(job, _): &(Job, Reply)| {
        matches!(
            job.request,
            Request::Commit(_)
                | Request::Apply { .. }
                | Request::GetTermPoints(_)
                | Request::GetSharePoints(_)
                | Request::EndorsePoints(_)
        )
    };
    let mut batch = vec![first];
    while batch.len() < MAX_BATCH_REPLY_COUNT
        && batch.last().is_some_and(is_deferrable)
        && let Ok(reply) = replies.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        batch.push(reply);
    }
    batch.extend(replies.try_iter().take(MAX_BATCH_REPLY_COUNT - batch.len()));
    batch
}

/// Makes the voter's changes durable, and watches new funding outputs.
pub(crate) fn sync_writes(service: &Service) -> Result<(), VoterError> {
    let writes = service.voter.take_writes();
    for outpoint in &writes.funding_outpoints {
        service.ledger.watch_outpoint(*outpoint);
    }
    let batch = build_batch(writes);
    if !batch.is_empty() {
        let start = Instant::now();
        service.interceptor.commit_batch(&service.store, batch)?;
        service
            .metrics
            .commit_duration
            .observe(start.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Sends one frame per connection, unless its responses need more.
fn send_responses(service: &Service, jobs: Vec<Job>, responses: Vec<Response>) {
    let mut frames: Vec<(Arc<Origin>, ResponseFrame)> = Vec::new();
    for (job, response) in jobs.into_iter().zip(responses) {
        service.metrics.count_response(&response);
        let Some(response) =
            service
                .interceptor
                .filter_response(&service.voter, &job.request, response)
        else {
            continue;
        };
        let index = frames
            .iter()
            .position(|(origin, _)| Arc::ptr_eq(origin, &job.origin));
        let index = index.unwrap_or_else(|| {
            frames.push((job.origin.clone(), ResponseFrame::new()));
            frames.len() - 1
        });
        frames[index]
            .1
            .push_response(job.id, &response, &job.origin.sender);
    }
    for (origin, mut frame) in frames {
        frame.flush(&origin.sender);
    }
}
