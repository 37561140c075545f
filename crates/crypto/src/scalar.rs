//! Conversions between bytes and integers modulo the group order.

use k256::elliptic_curve::{PrimeField, ops::Reduce};
use k256::{FieldBytes, Scalar};

use crate::CryptoError;

/// Reduces a big-endian integer. For a uniform input the bias is below 2^-127.
pub(crate) fn reduce_scalar(bytes: &[u8; 32]) -> Scalar {
    <Scalar as Reduce<FieldBytes>>::reduce(&(*bytes).into())
}

/// Parses a big-endian integer below the group order.
pub(crate) fn parse_scalar(bytes: &[u8; 32]) -> Result<Scalar, CryptoError> {
    Option::from(Scalar::from_repr((*bytes).into())).ok_or(CryptoError::InvalidScalar)
}

pub(crate) fn encode_scalar(scalar: &Scalar) -> [u8; 32] {
    scalar.to_bytes().into()
}
