//! A standby's requests to the voters: its polls, and then its claim.

use std::sync::Arc;

use futures::future::join_all;
use lnquorum_client::Client;
use lnquorum_protocol::{Epoch, Request, Response, SignedEpoch, VoterIndex};
use tokio::time::{Instant, sleep_until};

use crate::ProcessState;
use crate::election::{POLL_INTERVAL, Role};

/// Polls the voters through `client` until the election makes a claim, and then sends that claim.
/// It never returns, because a voter that reconnects needs the claim again.
pub(crate) async fn poll_voters(client: Client, process: ProcessState) {
    let voters = (0..).take(client.cluster().voters().len());
    let polls = join_all(
        voters
            .clone()
            .map(|voter| poll_voter(&client, &process, voter)),
    );
    tokio::select! {
        _ = polls => {}
        () = process.wait_for_role(|role| role != Role::Standby) => {}
    }
    if let Some(epoch) = process.update_election(|election, _| election.get_epoch()) {
        let claim = client.sign_epoch(epoch);
        join_all(voters.map(|voter| repeat_claim(&client, &process, voter, &claim))).await;
    }
}

async fn poll_voter(client: &Client, process: &ProcessState, voter: VoterIndex) {
    let mut verified = None;
    loop {
        let (sent_at, next_poll_at) = (process.get_time(), Instant::now() + POLL_INTERVAL);
        if let Ok(Response::Liveness(liveness)) = client.request(voter, Request::GetLiveness).await
        {
            let epoch =
                (liveness.epoch).and_then(|claim| verify_claim(client, &claim, &mut verified));
            process.update_election(|election, now| {
                election.handle_liveness(voter, liveness.request_count, epoch, sent_at, now)
            });
        }
        sleep_until(next_poll_at).await;
    }
}

async fn repeat_claim(
    client: &Client,
    process: &ProcessState,
    voter: VoterIndex,
    claim: &Arc<SignedEpoch>,
) {
    let mut verified = Some(claim.epoch);
    loop {
        let next_claim_at = Instant::now() + POLL_INTERVAL;
        let response = client.request(voter, Request::ClaimEpoch(claim.clone()));
        if let Ok(Response::Epoch(highest)) = response.await
            && let Some(highest) = verify_claim(client, &highest, &mut verified)
        {
            process
                .update_election(|election, now| election.handle_claim_answer(voter, highest, now));
        }
        sleep_until(next_claim_at).await;
    }
}

/// Returns the epoch of `claim` if the node's key has signed it. `verified` caches the last such epoch.
fn verify_claim(
    client: &Client,
    claim: &SignedEpoch,
    verified: &mut Option<Epoch>,
) -> Option<Epoch> {
    let is_valid = *verified == Some(claim.epoch) || client.has_valid_signature(claim);
    is_valid.then(|| *verified.insert(claim.epoch))
}
