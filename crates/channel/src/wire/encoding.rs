//! BOLT 1's fundamental types.

use bitcoin::{ScriptBuf, Txid, constants::ChainHash, hashes::Hash};
use lnquorum_crypto::Point;

use super::WireError;
use crate::PartyKeys;

/// A value with a wire encoding. `read` advances `input` past the value.
pub(super) trait Field: Sized {
    fn write(&self, output: &mut Vec<u8>);
    fn read(input: &mut &[u8]) -> Result<Self, WireError>;
}

/// The ECDSA signature field that taproot channels fill with zeros.
pub(super) struct ZeroSignature;

/// Items up to the end of a TLV record, with no count.
pub(super) struct Remainder<T>(pub Vec<T>);

macro_rules! impl_integer_field {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            fn write(&self, output: &mut Vec<u8>) {
                self.to_be_bytes().write(output);
            }

            fn read(input: &mut &[u8]) -> Result<Self, WireError> {
                Field::read(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

impl_integer_field!(u8, u16, u32, u64);

impl<const SIZE: usize> Field for [u8; SIZE] {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let (bytes, rest) = input.split_first_chunk().ok_or(WireError::Truncated)?;
        *input = rest;
        Ok(*bytes)
    }
}

/// Items preceded by a `u16` count.
impl<T: Field> Field for Vec<T> {
    fn write(&self, output: &mut Vec<u8>) {
        // A count that does not fit makes the whole message too long, which its encoder reports.
        (self.len() as u16).write(output);
        self.iter().for_each(|item| item.write(output));
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        (0..u16::read(input)?).map(|_| T::read(input)).collect()
    }
}

impl<T: Field> Field for Remainder<T> {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.iter().for_each(|item| item.write(output));
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let mut items = Vec::new();
        while !input.is_empty() {
            items.push(T::read(input)?);
        }
        Ok(Self(items))
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.write(output);
        self.1.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Ok((A::read(input)?, B::read(input)?))
    }
}

impl Field for ZeroSignature {
    fn write(&self, output: &mut Vec<u8>) {
        [0u8; 64].write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        (<[u8; 64]>::read(input)? == [0; 64])
            .then_some(Self)
            .ok_or(WireError::NonZeroSignature)
    }
}

impl Field for Point {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.serialize().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Self::from_compressed(&Field::read(input)?).map_err(|_| WireError::InvalidPoint)
    }
}

impl Field for Txid {
    fn write(&self, output: &mut Vec<u8>) {
        self.as_byte_array().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(Self::from_byte_array)
    }
}

impl Field for ChainHash {
    fn write(&self, output: &mut Vec<u8>) {
        self.to_bytes().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        <[u8; 32]>::read(input).map(Self::from)
    }
}

impl Field for ScriptBuf {
    fn write(&self, output: &mut Vec<u8>) {
        self.to_bytes().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(Self::from_bytes)
    }
}

impl Field for PartyKeys {
    fn write(&self, output: &mut Vec<u8>) {
        self.funding_key.write(output);
        self.revocation_basepoint.write(output);
        self.payment_basepoint.write(output);
        self.delayed_payment_basepoint.write(output);
        self.htlc_basepoint.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Ok(Self {
            funding_key: Field::read(input)?,
            revocation_basepoint: Field::read(input)?,
            payment_basepoint: Field::read(input)?,
            delayed_payment_basepoint: Field::read(input)?,
            htlc_basepoint: Field::read(input)?,
        })
    }
}
