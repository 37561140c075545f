//! Completing signatures from shares, without the transactions that they sign.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;

use crate::batch::PointEquation;
use crate::scalar::{encode_scalar, parse_scalar, reduce_scalar};
use crate::signing::{JobSession, get_cached};
use crate::{
    AggregateNonce, CryptoError, DeviceSet, JobSignature, PartialSignature, Point, PublicNonce,
    SchnorrSignature, SignatureBatch, SignatureShare, SigningJob,
};

/// A job's signature and its verification equation, both without the sum of the shares. It is a
/// function of public values, and every signer computes it along with its share.
///
/// It does not name the message. Use only one that was computed locally, or that all K signers
/// have returned, because one of them is honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignatureTemplate {
    nonce: Point,
    /// With its factor in the equation. Present in the MuSig2 modes.
    second_nonce: Option<(Point, [u8; 32])>,
    /// With its factor in the equation.
    key: (Point, [u8; 32]),
    /// The signature's scalar less the shares.
    offset: [u8; 32],
    /// Whether the generator's factor in the equation is the negated scalar.
    is_negated: bool,
}

impl SignatureTemplate {
    /// Computes the template of each of `jobs` for the same index of `aggregate_nonces`.
    pub fn compute_all(
        signers: DeviceSet,
        jobs: &[SigningJob],
        aggregate_nonces: &[AggregateNonce],
    ) -> Result<Vec<Self>, CryptoError> {
        let mut cached_key = None;
        let inputs = jobs.iter().zip(aggregate_nonces).map(|(job, nonce)| {
            let key = get_cached(&mut cached_key, &job.key, || job.key.derive_key())?;
            Ok((job, key.tweaked, nonce))
        });
        let inputs = inputs.collect::<Result<Vec<_>, CryptoError>>()?;
        let sessions = JobSession::start_all(signers, &inputs)?;
        Ok(sessions.iter().map(Self::new).collect())
    }

    /// Completes each template with the shares of all its signers, and verifies the signatures as
    /// one batch. Returns `None` if one is invalid.
    pub fn complete_batch<S: IntoIterator<Item = SignatureShare>>(
        jobs: impl IntoIterator<Item = (Self, S)>,
    ) -> Option<Vec<JobSignature>> {
        let mut batch = SignatureBatch::default();
        let signatures = jobs.into_iter().map(|(template, shares)| {
            let (signature, equation) = template.add_shares(shares)?;
            batch.push_equation(Some(equation));
            Some(signature)
        });
        signatures.collect::<Option<_>>().filter(|_| batch.verify())
    }

    /// Takes no curve operation.
    pub(crate) fn new(job: &JobSession) -> Self {
        let (key, session) = (&job.key, &job.session);
        // In the equation for the scalar 1, the generator's factor is the sign of every scalar.
        let (equation, offset) = match job.nested {
            Some((nonce, equation)) => (
                equation.bind_points(&encode_scalar(&Scalar::ONE), &nonce, &key.point),
                Scalar::ZERO,
            ),
            None => {
                let signature = session.build_signature(Scalar::ONE, Scalar::ZERO);
                (
                    session.bind_signature(&signature, &key.point),
                    session.compute_offset(key.get_secret_offset()),
                )
            }
        };
        let equation = equation.expect("1 is below the group order");
        let encode_term = |(point, factor): (Point, Scalar)| (point, encode_scalar(&factor));
        Self {
            nonce: equation.nonce,
            second_nonce: equation.second_nonce.map(encode_term),
            key: encode_term(equation.key),
            offset: encode_scalar(&offset),
            is_negated: equation.generator_factor != Scalar::ONE,
        }
    }

    /// Returns the unverified signature and the equation that holds if it is valid, or `None` if a
    /// share is not a scalar.
    pub(crate) fn add_shares(
        &self,
        shares: impl IntoIterator<Item = SignatureShare>,
    ) -> Option<(JobSignature, PointEquation)> {
        let summands = shares.into_iter().map(|share| share.0).chain([self.offset]);
        let sum: Scalar = (summands.map(|bytes| parse_scalar(&bytes).ok())).sum::<Option<_>>()?;
        let signature = match self.second_nonce {
            Some((second, _)) => JobSignature::Musig {
                signature: PartialSignature(encode_scalar(&sum)),
                nonce: PublicNonce([self.nonce, second]),
            },
            None => JobSignature::Bip340(SchnorrSignature::from_parts(&self.nonce, &sum)),
        };
        let parse_term = |(point, factor): (Point, [u8; 32])| (point, reduce_scalar(&factor));
        let equation = PointEquation {
            nonce: self.nonce,
            generator_factor: if self.is_negated { -sum } else { sum },
            key: parse_term(self.key),
            second_nonce: self.second_nonce.map(parse_term),
        };
        Some((signature, equation))
    }
}
