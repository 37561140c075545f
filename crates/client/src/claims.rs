//! The batched check of the secrets in `channel_reestablish`.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::{Missing, Request, Response, SecretClaim, Verdict, VoterIndex};
use tokio::sync::{mpsc, oneshot};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;

pub(crate) const CLAIM_QUEUE_CAPACITY: usize = 4096;

/// Claims in one request, which takes a device about 2 ms.
const MAX_BATCH_LENGTH: usize = 128;

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) type QueuedClaim = (SecretClaim, oneshot::Sender<Result<Verdict>>);

/// The latest verdict of each device on one claim.
#[derive(Clone, Default)]
struct Tally(Vec<(VoterIndex, Verdict)>);

impl Tally {
    /// Returns how many devices now give `verdict`.
    fn add_verdict(&mut self, device: VoterIndex, verdict: Verdict) -> usize {
        self.0.retain(|(other, _)| *other != device);
        self.0.push((device, verdict));
        self.0.iter().filter(|(_, other)| *other == verdict).count()
    }
}

impl Client {
    /// Returns the verdict on which K devices agree. Concurrent calls share requests.
    pub async fn check_secret(&self, claim: SecretClaim) -> Result<Verdict> {
        self.check_availability()?;
        self.require_state(claim.slot)?;
        let (sender, verdict) = oneshot::channel();
        self.shared
            .claims
            .send((claim, sender))
            .await
            .map_err(|_| ClientError::from_shutdown())?;
        verdict.await.map_err(|_| ClientError::from_shutdown())?
    }

    pub(crate) async fn run_claim_batcher(self, mut receiver: mpsc::Receiver<QueuedClaim>) {
        loop {
            let mut batch = Vec::new();
            receiver.recv_many(&mut batch, MAX_BATCH_LENGTH).await;
            self.spawn(|client| client.check_claims(batch));
        }
    }

    async fn check_claims(self, batch: Vec<QueuedClaim>) {
        let (claims, mut senders): (Vec<_>, Vec<_>) = batch
            .into_iter()
            .map(|(claim, sender)| (claim, Some(sender)))
            .unzip();
        let claims = Arc::new(claims);
        let mut tallies = vec![Tally::default(); claims.len()];
        let mut exchange = Exchange::start(
            &self,
            self.list_devices(),
            Request::CheckSecrets(claims.clone()),
        );
        let deadline = self.compute_deadline();
        while senders.iter().any(Option::is_some) {
            let (device, response) = match exchange
                .require_response(deadline, "equal verdicts of K devices")
                .await
            {
                Ok(received) => received,
                Err(error) => {
                    return senders
                        .into_iter()
                        .flatten()
                        .for_each(|sender| drop(sender.send(Err(error.clone()))));
                }
            };
            // The device is asked again if the batch is still undecided by then.
            exchange.schedule_retry_after(device, RETRY_DELAY);
            let Response::Verdicts(verdicts) = response else {
                continue;
            };
            for (((claim, verdict), tally), sender) in claims
                .iter()
                .zip(verdicts)
                .zip(&mut tallies)
                .zip(&mut senders)
            {
                if self.is_verdict_lagging(claim, verdict) {
                    self.supply_missing(device, Missing::State(claim.slot));
                } else if tally.add_verdict(device, verdict) >= self.get_signer_count()
                    && let Some(sender) = sender.take()
                {
                    sender.send(Ok(verdict)).ok();
                }
            }
        }
    }

    /// Tells whether `verdict` can only come from a state before the latest certified one.
    fn is_verdict_lagging(&self, claim: &SecretClaim, verdict: Verdict) -> bool {
        verdict == Verdict::Future
            && self
                .get_state(claim.slot)
                .is_some_and(|state| claim.number < state.revoked_count)
    }
}
