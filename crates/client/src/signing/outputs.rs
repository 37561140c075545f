//! The outputs of certified states: our secrets, and our signatures on the peer's commitments.

use std::fmt;
use std::future::{Ready, ready};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::Either;
use lnquorum_crypto::{
    CryptoError, JobSignature, PartialSignature, PublicNonce, SchnorrSignature, SigningJob, Terms,
};
use lnquorum_protocol::{
    InvalidRequest, OfferStatement, Refusal, Request, Response, Rule, SigningTarget, Slot,
    SlotState, VoterIndex,
};
use tokio::task::JoinHandle;
use zeroize::Zeroize;

use crate::Client;
use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::refusals::Refusals;
use crate::signing::session::RunningSession;

/// An output that is being collected, whether or not this future is polled.
#[derive(Debug)]
pub struct PendingOutput<T>(Either<Ready<Result<T>>, JoinHandle<Option<Result<T>>>>);

/// The secret of a revoked commitment of ours.
#[derive(Clone, PartialEq, Eq)]
pub struct RevocationSecret {
    /// The commitment number.
    pub number: u64,
    /// The secret, which matches the certified point.
    pub secret: [u8; 32],
}

/// The verified content of our `commitment_signed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitmentSignatures {
    /// The number of the peer's commitment.
    pub number: u64,
    /// Our MuSig2 partial signature.
    pub partial_signature: PartialSignature,
    /// Our nonce for it.
    pub nonce: PublicNonce,
    /// Our signatures on the HTLC transactions, in output order.
    pub htlc_signatures: Vec<SchnorrSignature>,
}

/// The peer's newest commitment in a state, with the peer's nonce for it.
pub(crate) struct CommitmentSubject {
    pub state: Arc<SlotState>,
    peer_nonce: PublicNonce,
    number: u64,
    /// What the signers must state with their shares.
    pub statement: Option<OfferStatement>,
}

impl CommitmentSubject {
    pub fn new(state: Arc<SlotState>, peer_nonce: PublicNonce) -> Result<Self> {
        Ok(Self {
            number: get_newest_remote_number(&state)?,
            statement: state.build_offer_statement(),
            state,
            peer_nonce,
        })
    }
}

impl<T> Future for PendingOutput<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.0 {
            Either::Left(output) => Pin::new(output).poll(context),
            Either::Right(task) => Pin::new(task).poll(context).map(flatten_task_result),
        }
    }
}

impl fmt::Debug for RevocationSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("RevocationSecret")
            .field("number", &self.number)
            .finish_non_exhaustive()
    }
}

impl Drop for RevocationSecret {
    fn drop(&mut self) {
        self.secret.zeroize();
    }
}

impl Client {
    /// Signs the peer's newest certified commitment for `peer_nonce`, with fresh nonces and no vote.
    pub async fn sign_remote_commitment(
        &self,
        slot: Slot,
        peer_nonce: PublicNonce,
    ) -> Result<CommitmentSignatures> {
        self.check_availability()?;
        let commitment = CommitmentSubject::new(self.require_state(slot)?, peer_nonce)?;
        self.sign_commitment(&commitment, None).await
    }

    /// Returns the secret of the last commitment that the certified state revokes.
    pub async fn fetch_last_secret(&self, slot: Slot) -> Result<RevocationSecret> {
        self.check_availability()?;
        self.collect_secret(&*self.require_state(slot)?).await
    }

    /// Runs the task here until it has to wait. Most outputs arrive with the votes, and need no wakeup.
    pub(crate) fn spawn_output<T, F>(&self, build_task: impl FnOnce(Self) -> F) -> PendingOutput<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut task = Box::pin(build_task(self.clone_for_task()));
        PendingOutput(match task.as_mut().now_or_never() {
            Some(output) => Either::Left(ready(output)),
            None => Either::Right(self.spawn(|_| task)),
        })
    }

    /// Collects terms until they give the last secret that `state` revokes.
    pub(crate) async fn collect_secret(&self, state: &SlotState) -> Result<RevocationSecret> {
        let number = state.revoked_count.checked_sub(1);
        let number = number.ok_or_else(|| ClientError::from(InvalidRequest::NoRevocation))?;
        let mut exchange = Exchange::start(
            self,
            self.list_devices(),
            Request::GetTerms {
                slot: state.slot,
                number,
            },
        );
        let (mut terms, mut refusals) = (Vec::new(), Refusals::default());
        let mut mismatch_count = 0;
        let deadline = self.compute_deadline();
        loop {
            match exchange
                .require_response(deadline, "terms of K devices")
                .await?
            {
                (device, Response::Terms(device_terms)) => terms.push((device, device_terms)),
                (device, response) => refusals.insert(device, response),
            }
            let device_count = terms.len();
            if let Some(secret) = self.assemble_secret(state, &mut terms)? {
                return Ok(secret);
            }
            // One of any K devices is honest, so it is the certified point that is wrong.
            mismatch_count += device_count - terms.len();
            if mismatch_count >= self.get_signer_count() {
                let violation = Rule::CommitmentPoint.build_violation(
                    format_args!("terms that match point {number}"),
                    format_args!("other terms from {mismatch_count} devices"),
                );
                return Err(ClientError::Refused(violation.into()));
            }
            refusals
                .check_count(self.get_signer_count())
                .map_err(|error| match error {
                    ClientError::Refused(Refusal::Closing { .. }) => ClientError::Closing,
                    _ if self
                        .get_state(state.slot)
                        .is_some_and(|latest| latest.revoked_count > state.revoked_count) =>
                    {
                        ClientError::Superseded
                    }
                    error => error,
                })?;
        }
    }

    /// Returns the last secret that `state` revokes if `terms` suffice, and removes invalid ones.
    pub(crate) fn assemble_secret(
        &self,
        state: &SlotState,
        terms: &mut Vec<(VoterIndex, Terms)>,
    ) -> Result<Option<RevocationSecret>> {
        if terms.len() < self.get_signer_count() {
            return Ok(None);
        }
        let number = state.revoked_count - 1;
        let point = state
            .get_point(number)
            .ok_or_else(|| ClientError::from(InvalidRequest::NoRevokedPoint))?;
        let point = self.cluster().resolve_point(state.slot, point);
        let pairs = terms.iter().map(|(device, terms)| (*device, terms));
        let (secret, culprits) =
            match point.assemble_secret(self.cluster().threshold(), state.slot, pairs) {
                Ok(assembled) => (
                    Some(RevocationSecret {
                        number,
                        secret: assembled.secret,
                    }),
                    assembled.culprits,
                ),
                Err(CryptoError::MissingTerms { culprits }) => (None, culprits),
                Err(error) => return Err(error.into()),
            };
        culprits
            .iter()
            .for_each(|device| self.report_fault(device, "terms that do not match their points"));
        terms.retain(|(device, _)| !culprits.contains(*device));
        Ok(secret)
    }

    /// Builds the transactions of `commitment`, and returns their jobs.
    pub(crate) async fn build_commitment_jobs(
        &self,
        commitment: &CommitmentSubject,
    ) -> Result<Arc<Vec<SigningJob>>> {
        let (number, peer_nonce) = (commitment.number, commitment.peer_nonce);
        let state = commitment.state.clone();
        let jobs = self.compute(count_commitment_jobs(&state)? / 4, move |_| {
            state.build_remote_commitment_jobs(number, peer_nonce)
        });
        Ok(Arc::new(jobs.await?))
    }

    /// Signs a commitment of a certified state, and keeps the signers' statements. It builds the
    /// commitment only if the session `first` is absent, fails or is late.
    pub(crate) async fn sign_commitment(
        &self,
        commitment: &CommitmentSubject,
        first: Option<RunningSession<'_>>,
    ) -> Result<CommitmentSignatures> {
        let (slot, number) = (commitment.state.slot, commitment.number);
        let first_result = match first {
            Some(session) => session.finish_unless_late().await.map_err(Some),
            None => Err(None),
        };
        let signatures = match first_result {
            Ok(signatures) => signatures,
            Err(first) => {
                tracing::trace!(slot, "building a commitment");
                let jobs = self.build_commitment_jobs(commitment).await?;
                let subject = SigningTarget::RemoteCommitment {
                    slot,
                    sequence: commitment.state.sequence,
                    number,
                    peer_nonce: commitment.peer_nonce,
                };
                Box::pin(self.sign_stated_jobs(subject, jobs, commitment.statement, first)).await?
            }
        };
        let mut signatures = signatures.into_iter();
        let Some(JobSignature::Musig {
            signature: partial_signature,
            nonce,
        }) = signatures.next()
        else {
            unreachable!("the first job of a commitment is its MuSig2 job");
        };
        tracing::trace!(slot, "signed a commitment");
        Ok(CommitmentSignatures {
            number,
            partial_signature,
            nonce,
            htlc_signatures: list_schnorr_signatures(signatures),
        })
    }
}

/// Returns the BIP 340 signatures among `signatures`.
pub(crate) fn list_schnorr_signatures(
    signatures: impl IntoIterator<Item = JobSignature>,
) -> Vec<SchnorrSignature> {
    let select = |signature| match signature {
        JobSignature::Bip340(signature) => Some(signature),
        JobSignature::Musig { .. } => None,
    };
    signatures.into_iter().filter_map(select).collect()
}

/// Counts the jobs of the peer's newest commitment in `state`, without building it.
pub(crate) fn count_commitment_jobs(state: &SlotState) -> Result<usize> {
    let (number, channel) = (get_newest_remote_number(state)?, state.get_channel()?);
    let content =
        (channel.get_remote_commitment(number)).ok_or(InvalidRequest::NoRemoteCommitment)?;
    Ok(1 + channel.setup.context.list_untrimmed_htlcs(&content).len())
}

fn get_newest_remote_number(state: &SlotState) -> Result<u64> {
    let channel = state.channel.as_ref();
    let number = channel.and_then(|channel| channel.next_remote_number.checked_sub(1));
    Ok(number.ok_or(InvalidRequest::NoRemoteCommitment)?)
}
