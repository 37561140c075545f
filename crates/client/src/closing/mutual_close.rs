//! Signatures on closing transactions.

use std::sync::Arc;

use lnquorum_channel::{ClosingTransaction, Side};
use lnquorum_crypto::{DeviceSet, JobSignature, PartialSignature, PublicNonce, SigningJob};
use lnquorum_protocol::{
    Closing, InvalidRequest, Request, Response, SigningPlan, SigningTarget, Slot,
};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::signing::session::{AwaitedSigners, Session, SessionError, gather_results};

/// The nonce that we send in advance, for a closing transaction that the peer proposes. It serves
/// one signature, and the channel's next one invalidates it.
#[derive(Debug)]
pub struct ClosingNonce {
    /// The nonce for `shutdown` or `closing_sig`.
    pub nonce: PublicNonce,
    session: Session,
}

/// A closing transaction with our verified partial signature.
#[derive(Clone, Debug)]
pub struct ClosingSignature {
    /// The transaction.
    pub closing: ClosingTransaction,
    /// Our partial signature.
    pub partial_signature: PartialSignature,
    /// Our nonce for it.
    pub nonce: PublicNonce,
}

impl Client {
    /// Creates the channel's closee nonce with the K fastest devices.
    pub async fn create_closing_nonce(&self, slot: Slot) -> Result<ClosingNonce> {
        self.check_availability()?;
        let state = self.require_state(slot)?;
        let musig = &state.get_channel()?.setup.musig;
        let (mut failed, mut late) = (DeviceSet::EMPTY, self.list_avoided_signers());
        loop {
            // The attempts are sequential, because a device keeps one nonce for a channel.
            let (signers, deadline) = match self.select_signers(DeviceSet(failed.0 | late.0), 1) {
                Some((signers, hedge_timeout)) => (signers, Instant::now() + hedge_timeout),
                None => {
                    let selected = self.select_signers(failed, 1);
                    let (signers, _) = selected.ok_or_else(|| {
                        ClientError::from_unavailable("no K devices supply a closing nonce")
                    })?;
                    (
                        signers,
                        self.compute_deadline() + self.shared.options.request_timeout,
                    )
                }
            };
            let calls = signers.iter().map(async |device| {
                match self
                    .call(device, Request::GetClosingNonce { slot, signers })
                    .await
                {
                    Some(Response::ClosingNonce(nonce)) => (device, Ok(vec![(0, *nonce)])),
                    other => (device, Err(other.map(Box::new))),
                }
            });
            let awaited = AwaitedSigners::default();
            match timeout_at(deadline, gather_results(calls.collect(), signers, &awaited)).await {
                Ok(Ok(nonces)) => {
                    let session = Session::new(signers, nonces);
                    let nonce = musig.compute_early_nonce(signers, &session.aggregate_nonces[0]);
                    return Ok(ClosingNonce {
                        nonce: nonce.map_err(ClientError::from_unavailable)?,
                        session,
                    });
                }
                Ok(Err(SessionError::Device(device, _))) => {
                    failed.insert(device);
                }
                _ => late.0 |= awaited.get().0,
            }
        }
    }

    /// Signs a closing transaction. `nonce` is required exactly if the peer is the closer. If its
    /// signers fail, the error is retryable: reconnect, and send a new nonce.
    pub async fn sign_closing(
        &self,
        closing: Closing,
        nonce: Option<ClosingNonce>,
    ) -> Result<ClosingSignature> {
        self.check_availability()?;
        if nonce.is_some() != (closing.proposal.closer == Side::Remote) {
            return Err(ClientError::from(InvalidRequest::ClosingNonce));
        }
        let (transaction, job) = self
            .with_validation_context(&self.get_settings(), |validation_context| {
                closing.build_job(validation_context)
            })?;
        let subject = SigningTarget::Closing(Box::new(closing));
        let signatures = match nonce {
            Some(nonce) => {
                self.sign_with_closing_nonce(subject, job, nonce.session)
                    .await?
            }
            None => self.sign_jobs(subject, Arc::new(vec![job])).await?,
        };
        let [
            JobSignature::Musig {
                signature: partial_signature,
                nonce,
            },
        ] = signatures[..]
        else {
            unreachable!("a closing transaction has one MuSig2 job");
        };
        Ok(ClosingSignature {
            closing: transaction,
            partial_signature,
            nonce,
        })
    }

    async fn sign_with_closing_nonce(
        &self,
        subject: SigningTarget,
        job: SigningJob,
        session: Session,
    ) -> Result<Vec<JobSignature>> {
        let plans = session
            .iter_plans()
            .map(|(device, plan)| {
                (
                    device,
                    SigningPlan {
                        nonce_ids: Vec::new(),
                        ..plan
                    },
                )
            })
            .collect();
        let (subject, jobs) = (Arc::new(subject), Arc::new(vec![job]));
        let failed = match self
            .collect_shares(
                &subject,
                &jobs,
                None,
                session,
                plans,
                &AwaitedSigners::default(),
            )
            .await
        {
            Ok(signatures) => return Ok(signatures),
            Err(SessionError::Shares(error)) => self.report_invalid_shares(error)?,
            Err(SessionError::Device(device, _)) => DeviceSet::from_iter([device]),
            Err(SessionError::Locked) => DeviceSet::EMPTY,
        };
        self.avoid_signers(failed);
        Err(ClientError::Unavailable(format!(
            "devices {failed:?} did not sign with the closing nonce"
        )))
    }
}
