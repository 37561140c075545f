//! The crate's error type.

use crate::DeviceSet;

/// A failed cryptographic operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    /// Too few valid terms; retry with the terms of more devices.
    #[error("too few valid terms (devices with invalid terms: {culprits:?})")]
    MissingTerms {
        /// Devices whose terms do not match their points.
        culprits: DeviceSet,
    },
    /// Too few valid vote masks; retry with the masks of more voters.
    #[error("fewer valid masks than the update quorum (mismatched voters: {mismatched_voters:?})")]
    MissingMasks {
        /// Voters whose masks do not match the device's share commitments.
        mismatched_voters: Vec<u8>,
    },
    /// Too few shares; retry with the shares of more devices.
    #[error("{actual} shares, but {required} are required")]
    MissingShares {
        /// The minimum number of shares.
        required: usize,
        /// The number of shares supplied.
        actual: usize,
    },
    /// Shares failed verification; retry without the culprits.
    #[error("invalid shares from devices {culprits:?}")]
    InvalidShares {
        /// Devices whose shares are invalid.
        culprits: DeviceSet,
    },
    /// The peer's MuSig2 partial signature failed verification.
    #[error("the peer's partial signature is invalid")]
    InvalidPeerSignature,
    /// The share points of a secret do not lie on one polynomial of degree K-1.
    #[error("the share points do not lie on one polynomial of degree K-1")]
    InconsistentSharePoints,
    /// This device's share does not lie on the polynomial of an endorsement.
    #[error("the endorsement of the share points is invalid")]
    InvalidEndorsement,
    /// A device has sent a wrong summand of a correction.
    #[error("the corrected sharing does not have the secret's point")]
    InvalidCorrection,
    /// A key generation contribution has an invalid signature, length or ciphertext.
    #[error("the key generation contribution of device {device} is invalid")]
    InvalidContribution {
        /// The contributing device.
        device: u8,
    },
    /// Members of a group derived different keys.
    #[error("the members of group {group:?} committed to different keys")]
    GroupKeyMismatch {
        /// The members of the group.
        group: DeviceSet,
    },
    /// A term list's entry differs from this device's own term point.
    #[error("the term list's entry for group {group_index} differs from this device's term point")]
    TermMismatch {
        /// The group's index in canonical order.
        group_index: usize,
    },
    /// Every entry of a term list is disputed, so its secret would be zero.
    #[error("every entry of the term list is disputed")]
    AllTermsDisputed,
    /// The device's locked output is malformed or does not decrypt under its committed shares.
    #[error("the locked output is malformed or does not decrypt")]
    InvalidLockedOutput,
    /// A list has the wrong number of elements.
    #[error("{name} has {actual} elements, expected {expected}")]
    LengthMismatch {
        /// The parameter's name.
        name: &'static str,
        /// The required length.
        expected: usize,
        /// The supplied length.
        actual: usize,
    },
    /// A device index is out of range or repeated, or the signer set omits this device.
    #[error("device index {device} is out of range, repeated or not in the signer set")]
    InvalidDevice {
        /// The offending index.
        device: u8,
    },
    /// An identity is absent from the roster, or a roster entry or quorum is unusable.
    #[error("invalid roster: {0}")]
    InvalidRoster(&'static str),
    /// Arguments that must describe the same key do not.
    #[error("key mismatch: {0}")]
    KeyMismatch(&'static str),
    /// Bytes do not encode a curve point.
    #[error("the bytes do not encode a curve point")]
    InvalidPoint,
    /// Bytes encode an integer that is not below the group order.
    #[error("the scalar is not below the group order")]
    InvalidScalar,
    /// A computation resulted in the point at infinity.
    #[error("the result is the point at infinity")]
    PointAtInfinity,
}

pub(crate) fn check_length(
    name: &'static str,
    expected: usize,
    actual: usize,
) -> Result<(), CryptoError> {
    if expected == actual {
        return Ok(());
    }
    Err(CryptoError::LengthMismatch {
        name,
        expected,
        actual,
    })
}
