//! A force close through ballots, for when no single round can certify it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_protocol::{
    BallotLock, BallotNumber, CloseAuthority, CloseCertificate, CloseRequest, Missing, Refusal,
    Request, Response, Slot, Statement, Vote, VoterIndex,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::closing::ballot_tally::{BallotAction, BallotTally};
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::vote_collector::VoteCollector;
use crate::{Client, SignedClose};

/// How often each voter is asked for its entry. It must be far below a ballot's timeout.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Takes part in the ballots of the slot of `request` until a close is signed. It gives up once
    /// every coordinator has had a turn; a later call goes on where the voters are.
    pub(crate) async fn close_with_ballots(
        &self,
        request: Arc<CloseRequest>,
    ) -> Result<SignedClose> {
        let (slot, tally) = (request.commitment.slot, Mutex::new(BallotTally::default()));
        let voters = self.list_voters().iter();
        let polls = join_all(voters.map(|voter| self.poll_entries(voter, &request, &tally)));
        tokio::select! {
            biased;
            _ = polls => unreachable!("a cluster has voters, whose polls never end"),
            result = self.activate_if_late(self.run_ballots(slot, &tally)) => result,
        }
    }

    async fn poll_entries(
        &self,
        voter: VoterIndex,
        request: &Arc<CloseRequest>,
        tally: &Mutex<BallotTally>,
    ) -> Infallible {
        let slot = request.commitment.slot;
        loop {
            let (request, entries) = (request.clone(), tally.lock().list_entries());
            match self
                .call(voter, Request::EnterBallot { request, entries })
                .await
            {
                Some(Response::BallotEntry { entry, report })
                    if entry.vote.voter == voter
                        && report.slot == slot
                        && (self
                            .cluster()
                            .verify_entries(slot, std::slice::from_ref(&entry)))
                        .is_ok() =>
                {
                    let sequence = (report.certified.as_ref()).map(|own| own.state.sequence);
                    if let Some(own) = &report.certified {
                        self.adopt_state(voter, own);
                    }
                    let mut tally = tally.lock();
                    let certified = self.get_certified(slot);
                    tally
                        .candidates
                        .add_report(self.cluster(), certified.as_deref(), &report);
                    tally.add_entry(entry);
                    // A later state voids the voter's pending step, which may revoke what closes.
                    if sequence < self.get_state(slot).map(|state| state.sequence) {
                        self.supply_missing(voter, Missing::State(slot));
                    }
                }
                Some(Response::Refused(Refusal::NotYet(missing))) => {
                    self.supply_missing(voter, missing);
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn run_ballots(&self, slot: Slot, tally: &Mutex<BallotTally>) -> Result<SignedClose> {
        let started_at = Instant::now();
        // The ballot that an honest voter has reached, and the highest number with a version.
        let get_target = || {
            let tally = tally.lock();
            let selected = (self.get_certified(slot))
                .and_then(|certified| tally.candidates.select_version(&certified));
            let number = selected.map(|(_, version)| version.get_number());
            (tally.find_ballot(self.get_signer_count()), number)
        };
        loop {
            let (ballot, number) = get_target();
            let settings = self.get_settings();
            let turn_s =
                (settings.get_ballot_timeout_s(ballot) + 1) * settings.count_coordinators() as u64;
            if started_at.elapsed()
                > self.shared.options.request_timeout + Duration::from_secs(turn_s)
            {
                return Err(ClientError::Unavailable(format!(
                    "no quorum has agreed on the close of slot {slot} by ballot {ballot}"
                )));
            }
            let certify = self.certify_in_ballot(slot, ballot, tally);
            let certified = run_while(certify, || get_target() == (ballot, number)).await;
            if let Some(Ok(Some(certificate))) = certified {
                // A later ballot does not matter now, but a device may have revoked this number.
                let sign = self.sign_close(certificate);
                if let Some(Ok(close)) = run_while(sign, || get_target().1 == number).await {
                    return Ok(close);
                }
            }
            sleep(POLL_INTERVAL / 4).await;
        }
    }

    /// Returns `None` if this coordinator can do nothing in `ballot` yet.
    async fn certify_in_ballot(
        &self,
        slot: Slot,
        ballot: BallotNumber,
        tally: &Mutex<BallotTally>,
    ) -> Result<Option<Arc<CloseCertificate>>> {
        let quorum = self.cluster().quorums().update;
        let is_owner = self.get_settings().get_ballot_owner(ballot)
            == self.shared.options.identity.public_identity();
        let certified = self.get_certified(slot).filter(|_| ballot > 0);
        let action =
            certified.and_then(|certified| tally.lock().plan_action(ballot, &certified, quorum));
        let lock = match action {
            Some(BallotAction::Commit(lock)) => lock,
            Some(BallotAction::Prepare {
                proposal,
                version,
                entries,
            }) if is_owner => {
                let request = Request::PrepareBallot {
                    ballot,
                    proposal,
                    entries,
                };
                let votes = self
                    .collect_ballot_votes(request, &version.build_prepare(ballot))
                    .await?;
                let lock = Arc::new(BallotLock {
                    ballot,
                    version,
                    votes,
                });
                tally.lock().candidates.add_lock(&lock);
                lock
            }
            _ => return Ok(None),
        };
        let request = Request::CommitBallot(lock.clone());
        let votes = self
            .collect_ballot_votes(request, &lock.build_commit())
            .await?;
        Ok(Some(Arc::new(CloseCertificate {
            commitment: lock.version.commitment.clone(),
            authority: CloseAuthority::Ballot {
                ballot: lock.ballot,
                votes,
            },
        })))
    }

    /// A voter that refuses is asked again, because the polls may bring it what it lacks.
    async fn collect_ballot_votes(
        &self,
        request: Request,
        statement: &impl Statement,
    ) -> Result<Vec<Vote>> {
        let cluster = self.cluster();
        let mut votes =
            VoteCollector::new(cluster.hash_statement(statement), cluster.quorums().update);
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let deadline = self.compute_deadline();
        while !votes.has_quorum() {
            match exchange
                .require_response(deadline, "the votes of a ballot")
                .await?
            {
                (voter, Response::CloseVote(vote)) if votes.add_vote(cluster, voter, &vote) => {}
                (voter, _) => exchange.schedule_retry_after(voter, POLL_INTERVAL),
            }
        }
        Ok(votes.into_votes())
    }
}

/// Returns the output of `future`, or `None` once `condition` is found false.
async fn run_while<T>(future: impl Future<Output = T>, condition: impl Fn() -> bool) -> Option<T> {
    let watch = async {
        while condition() {
            sleep(POLL_INTERVAL / 4).await;
        }
    };
    tokio::select! {
        biased;
        output = future => Some(output),
        () = watch => None,
    }
}
