//! The boundaries at which a simulation wraps the real state machine and the real store.

use lnquorum_protocol::{Context, Progress, Request, Response, Voter};
use lnquorum_storage::{Batch, StorageError, Store};

/// The daemon's calls into the state machine, the store and the network. The product uses
/// [`PassThrough`], and no configuration selects another implementation.
pub trait Interceptor: Send + Sync + 'static {
    /// Serves `request` on a worker thread. `Request::History` and `Request::Ledger` do not pass here.
    fn start_request(&self, voter: &Voter, request: Request, context: &mut Context) -> Progress {
        voter.start_request(request, context)
    }

    /// Makes a non-empty `batch` durable, on the commit thread.
    fn commit_batch(&self, store: &Store, batch: Batch) -> Result<(), StorageError> {
        store.commit(batch)
    }

    /// Returns what is sent for the signed `response` to `request`, on any thread.
    fn filter_response(
        &self,
        _voter: &Voter,
        _request: &Request,
        response: Response,
    ) -> Option<Response> {
        Some(response)
    }
}

/// The [`Interceptor`] that changes nothing.
pub struct PassThrough;

impl Interceptor for PassThrough {}
