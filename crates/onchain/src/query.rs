//! A query that any one honest voter with the data can answer.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_protocol::{Slot, VoterIndex};

use crate::OnChainError;

/// The delay before one more voter is asked for the same history.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The delay before a voter that failed is asked again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the first success of `query`, which starts on one more voter after each [`HEDGE_DELAY`].
/// The first voter depends on `slot`, which spreads a bulk of breaches over all disks.
///
/// It fails, with the error of each voter, once every voter has failed. Until then a voter that
/// failed is asked again, because a byzantine voter can prolong its own query past any deadline.
pub(super) async fn query_any_voter<T, F: Future<Output = Result<T, OnChainError>>>(
    voter_count: usize,
    slot: Slot,
    query: impl Fn(VoterIndex) -> F,
) -> Result<T, OnChainError> {
    let start_attempt = |voter, delay: Duration| {
        let attempt = query(voter);
        async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            (voter, attempt.await)
        }
    };
    let mut attempts = FuturesUnordered::from_iter((0..voter_count).map(|rank| {
        let voter = (slot as usize % voter_count + rank) % voter_count;
        start_attempt(voter as VoterIndex, HEDGE_DELAY * rank as u32)
    }));
    let mut errors = BTreeMap::new();
    while errors.len() < voter_count
        && let Some((voter, result)) = attempts.next().await
    {
        match result {
            Ok(value) => return Ok(value),
            Err(error) => errors.insert(voter, error.to_string()),
        };
        attempts.push(start_attempt(voter, RETRY_DELAY));
    }
    let errors = Vec::from_iter(errors.into_values());
    Err(OnChainError::Unavailable(errors.join("; ")))
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    fn build_error(voter: VoterIndex) -> OnChainError {
        OnChainError::Unavailable(format!("voter {voter} lacks the secret"))
    }

    #[tokio::test(start_paused = true)]
    async fn endless_query_of_a_byzantine_voter_does_not_hide_a_voter_that_returns() {
        let return_time = Instant::now() + Duration::from_secs(60);
        let query = query_any_voter(4, 0, |voter| async move {
            match voter {
                0 => std::future::pending().await,
                2 if Instant::now() >= return_time => Ok(voter),
                _ => Err(build_error(voter)),
            }
        });
        let result = timeout(Duration::from_secs(3600), query).await;
        assert_eq!(result.unwrap().unwrap(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_all_voters_names_each() {
        let query = query_any_voter(
            7,
            2,
            |voter| async move { Err::<(), _>(build_error(voter)) },
        );
        let text = query.await.unwrap_err().to_string();
        assert!((0..7).all(|voter| text.contains(&build_error(voter).to_string())));
    }
}
