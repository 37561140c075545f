//! The worker threads, which run the state machine.

use std::sync::mpsc::Sender;

use lnquorum_protocol::{Context, Reply, Request, Response};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

use crate::VoterError;
use crate::history::serve_history;
use crate::scheduler::Scheduler;
use crate::service::{Job, Service};

/// Whether `request` can take many milliseconds, and no update waits for it in steady state.
pub(crate) fn is_bulk_request(request: &Request) -> bool {
    matches!(
        request,
        Request::GetNonces { .. }
            | Request::GetSlotPoints { .. }
            | Request::CheckSecrets(_)
            | Request::GetOverview
            | Request::GetReport(_)
            | Request::GetOwnRecords(_)
            | Request::DeliverReport(_)
    )
}

/// Serves `jobs` until they are closed, and passes each reply to the commit thread.
pub(crate) fn run_worker(
    service: &Service,
    jobs: &Scheduler<Job>,
    replies: &Sender<(Job, Reply)>,
) -> Result<(), VoterError> {
    let mut finished_slot = None;
    while let Some((slot, mut job)) = jobs.take_job(finished_slot.take()) {
        let reply = serve_job(service, &job)?;
        // A request can overtake the certificate of another slot that was sent before it.
        let dependency = reply
            .get_missing_slot()
            .filter(|missing| Some(*missing) != slot);
        if let (Some(dependency), false) = (dependency, job.is_retry) {
            job.is_retry = true;
            jobs.defer_job(slot, job, dependency);
            continue;
        }
        if replies.send((job, reply)).is_err() {
            break;
        }
        finished_slot = slot;
    }
    Ok(())
}

fn serve_job(service: &Service, job: &Job) -> Result<Reply, VoterError> {
    if let Request::History(request) = &job.request {
        let response = match service
            .voter
            .authorize_request(&job.origin.identity, &job.request)
        {
            Ok(()) => serve_history(service, request)?,
            Err(refusal) => Response::Refused(refusal),
        };
        return Ok(response.into());
    }
    let mut context = Context {
        sender: job.origin.identity,
        now_s: service.read_time_s(),
        ledger: &service.ledger,
        // No generator state in this process, which a memory snapshot would duplicate.
        rng: &mut UnwrapErr(SysRng),
    };
    Ok(service
        .interceptor
        .handle_request(&service.voter, job.request.clone(), &mut context))
}
