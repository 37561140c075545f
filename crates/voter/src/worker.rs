//! The worker threads, which run the state machine.

use lnquorum_protocol::{Context, Progress, RecordedVote, Reply, Request, Response, SyncProof};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

use crate::VoterError;
use crate::committer::send_responses;
use crate::history::serve_history;
use crate::reply_schedule::{ReplySchedule, Urgency};
use crate::service::{Job, JobScheduler, Service};

/// A request is served again once for each other slot that it lacks, up to this many.
const MAX_AWAITED_SLOT_COUNT: usize = 8;

/// Whether `request` can take many milliseconds, and no update waits for it in steady state.
pub(crate) fn is_bulk_request(request: &Request) -> bool {
    matches!(
        request,
        Request::GetNonces { .. }
            | Request::GetSlotPoints { .. }
            | Request::GetPaymentPoints { .. }
            | Request::CheckSecrets(_)
            | Request::GetOverview
            | Request::ExchangeCredits(_)
            | Request::GetReserveOutputs
            | Request::GetFreeFeeOutputs
            | Request::GetReport(_)
            | Request::GetOwnRecords(_)
            | Request::DeliverReport(_)
    )
}

/// Whether `job` takes about as long as waking another worker. A witness checks no signature of a
/// commitment, and makes none.
pub(crate) fn is_short_job(job: &Job, is_device: bool) -> bool {
    match job.request {
        Request::Commit(_) | Request::Apply { .. } | Request::RecordOfferStatements { .. } => true,
        Request::Propose { .. } => !is_device,
        _ => false,
    }
}

/// Serves `jobs` until they are closed, and passes each reply to the commit thread.
pub(crate) fn run_worker(service: &Service, jobs: &JobScheduler) -> Result<(), VoterError> {
    let mut finished_slot = None;
    while let Some((slot, mut job)) = jobs.take_job(finished_slot.take()) {
        job.timing.record_start();
        let reply = match start_job(service, &job)? {
            Progress::Finished(reply) => reply,
            Progress::Recorded(vote) => {
                finish_vote(service, job, vote);
                finished_slot = slot;
                continue;
            }
        };
        // A request can overtake the certificate of another slot that was sent before it.
        let dependency = reply
            .get_missing_slot()
            .filter(|missing| Some(*missing) != job.request.slot());
        if let Some(dependency) = dependency
            && job.awaited_slots.len() < MAX_AWAITED_SLOT_COUNT
            && !job.awaited_slots.contains(&dependency)
        {
            job.awaited_slots.push(dependency);
            let dependency = (job.origin.identity, dependency);
            jobs.defer_job(slot, job, dependency);
            continue;
        }
        job.timing.record_reply();
        dispatch_reply(service, job, reply);
        finished_slot = slot;
    }
    Ok(())
}

/// Runs the curve operations of `vote`, if possible during its sync.
fn finish_vote(service: &Service, mut job: Job, vote: RecordedVote) {
    let voter = &service.voter;
    let is_device = voter.cluster().is_device(voter.index());
    let early_commit = is_device.then(|| {
        service
            .replies
            .update_schedule(ReplySchedule::request_early_commit)
    });
    let reply = with_context(service, &job, |context| voter.finish_vote(vote, context));
    job.timing.record_reply();
    let Some(number) = early_commit.flatten() else {
        return dispatch_reply(service, job, reply);
    };
    let durable = (service.replies)
        .update_schedule(|schedule, _| schedule.push_covered_reply((job, reply), number));
    if let Some(((job, reply), proof)) = durable {
        send_responses(service, &[job], voter.release_replies(vec![reply], proof));
    }
}

fn dispatch_reply(service: &Service, job: Job, reply: Reply) {
    match Urgency::classify(&job.request, &reply) {
        Some(urgency) => (service.replies)
            .update_schedule(|schedule, now| schedule.push_reply((job, reply), urgency, now)),
        None => {
            let responses = (service.voter).release_replies(vec![reply], SyncProof::default());
            send_responses(service, &[job], responses);
        }
    }
}

fn start_job(service: &Service, job: &Job) -> Result<Progress, VoterError> {
    if let Request::Ledger(request) = &job.request {
        let (sender, now_s) = (job.origin.identity, service.read_time_s());
        let response = (service.ledger).serve_request(&service.voter, sender, request, now_s);
        return Ok(Reply::from(response).into());
    }
    if let Request::History(request) = &job.request {
        let response = match service
            .voter
            .authorize_request(&job.origin.identity, &job.request)
        {
            Ok(()) => serve_history(service, request)?,
            Err(refusal) => Response::Refused(refusal),
        };
        return Ok(Reply::from(response).into());
    }
    Ok(with_context(service, job, |context| {
        (service.interceptor).start_request(&service.voter, job.request.clone(), context)
    }))
}

fn with_context<T>(service: &Service, job: &Job, serve: impl FnOnce(&mut Context) -> T) -> T {
    serve(&mut Context {
        sender: job.origin.identity,
        connection_epoch: &job.origin.epoch,
        now_s: service.read_time_s(),
        ledger: &service.ledger,
        // No generator state in this process, which a memory snapshot would duplicate.
        rng: &mut UnwrapErr(SysRng),
    })
}
