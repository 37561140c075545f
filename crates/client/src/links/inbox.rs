//! The responses to one exchange. A wakeup of a sleeping thread costs more than most responses, so
//! the reader says how many it needs.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use lnquorum_protocol::{Response, VoterIndex};
use parking_lot::Mutex;

/// Holds at most one response a voter. `None` is a failed request.
#[derive(Default)]
pub(crate) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    responses: VecDeque<(VoterIndex, Option<Response>)>,
    /// The waiting reader, with the number of responses that wakes it.
    reader: Option<(Waker, usize)>,
}

impl Inbox {
    pub fn push_response(&self, voter: VoterIndex, response: Option<Response>) {
        let is_failure = matches!(response, None | Some(Response::Refused(_)));
        let mut state = self.0.lock();
        state.responses.push_back((voter, response));
        let response_count = state.responses.len();
        let reader =
            (state.reader).take_if(|(_, wake_count)| is_failure || response_count >= *wake_count);
        drop(state);
        if let Some((waker, _)) = reader {
            waker.wake();
        }
    }

    /// Returns the next response. If there is none, only a failure, a refusal or `wake_count`
    /// responses wake the task. Cancel safe.
    pub async fn pop_response(&self, wake_count: usize) -> (VoterIndex, Option<Response>) {
        poll_fn(|context| {
            let mut state = self.0.lock();
            let response = state.responses.pop_front();
            state.reader = (response.is_none()).then(|| (context.waker().clone(), wake_count));
            response.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use lnquorum_protocol::Refusal;
    use tokio::task::yield_now;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reader_sleeps_until_its_count_a_failure_or_its_timeout() {
        let refusal = Response::Refused(Refusal::Conflict);
        for (second_response, wake_count, wakes_reader) in [
            (Some(Response::Recorded), 2, true),
            (Some(Response::Recorded), 3, false),
            (Some(refusal), 3, true),
            (None, 3, true),
        ] {
            let inbox = Arc::new(Inbox::default());
            let reader = tokio::spawn({
                let inbox = inbox.clone();
                async move { timeout(Duration::from_secs(1), inbox.pop_response(wake_count)).await }
            });
            yield_now().await;
            inbox.push_response(4, Some(Response::Recorded));
            inbox.push_response(5, second_response);
            yield_now().await;
            assert_eq!(reader.is_finished(), wakes_reader);
            assert_eq!(reader.await.unwrap().unwrap().0, 4);
        }
    }
}
