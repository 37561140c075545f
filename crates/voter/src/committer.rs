//! The group-commit thread: a response that depends on a record leaves only after its commit.

use std::sync::Arc;
use std::time::Instant;

use lnquorum_protocol::{Reply, Request, Response, SyncProof, Writes};

use crate::VoterError;
use crate::records::build_batch;
use crate::service::{Job, Origin, Service};
use crate::session::ResponseFrame;

/// Releases the replies in batches until their queue is closed.
pub(crate) fn run_committer(service: &Service) -> Result<(), VoterError> {
    while let Some(mut batch) = service.replies.take_batch() {
        let mut proof = SyncProof::default();
        if batch.needs_commit {
            // Taken after the replies, so the writes include everything that a reply depends on.
            proof = sync_writes(service)?;
            let covered =
                (service.replies).update_schedule(|schedule, _| schedule.finish_commit(proof));
            batch.replies.extend(covered);
        }
        let (jobs, replies): (Vec<Job>, Vec<Reply>) = batch.replies.into_iter().unzip();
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
        send_responses(
            service,
            &jobs,
            service.voter.release_replies(replies, proof),
        );
    }
    Ok(())
}

/// Makes the voter's changes durable, and watches new funding outputs.
pub(crate) fn sync_writes(service: &Service) -> Result<SyncProof, VoterError> {
    let writes = service.voter.take_writes();
    writes.persist(|writes| commit_writes(service, writes))
}

fn commit_writes(service: &Service, writes: Writes) -> Result<(), VoterError> {
    for &(outpoint, min_height) in &writes.funding_outpoints {
        service.ledger.watch_funding(outpoint, min_height);
    }
    let batch = build_batch(writes);
    if !batch.is_empty() {
        let start = Instant::now();
        service.interceptor.commit_batch(&service.store, batch)?;
        let duration = start.elapsed();
        service
            .replies
            .update_schedule(|schedule, _| schedule.record_commit(duration));
        service
            .metrics
            .commit_duration
            .observe(duration.as_secs_f64());
    }
    Ok(())
}

/// Sends one frame per connection, unless its responses need more.
pub(crate) fn send_responses(service: &Service, jobs: &[Job], responses: Vec<Response>) {
    let mut frames: Vec<(Arc<Origin>, ResponseFrame)> = Vec::new();
    for (job, response) in jobs.iter().zip(responses) {
        service.metrics.count_response(&response);
        if matches!(response, Response::StepVote(_)) {
            job.timing.log_vote();
        }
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
