//! The channel identifiers of onions, route hints and `channel_update`.

use std::{fmt, str::FromStr};

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{WireError, encoding::Field};
use crate::PartyKeys;

/// The first block height of aliases, which no block reaches for centuries.
const FIRST_ALIAS_HEIGHT: u64 = 16_000_000;
/// The bits of an alias that are pseudorandom. Its height stays below 2^24.
const ALIAS_BIT_COUNT: u32 = 59;

/// The block height, transaction index and output index of a funding output, or an alias. Its text form is
/// `HEIGHTxINDEXxOUTPUT`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ShortChannelId(pub u64);

/// Why a text is not a [`ShortChannelId`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a short channel id such as 800000x12x1, got {0:?}")]
pub struct ParseShortChannelIdError(String);

impl ShortChannelId {
    /// Returns the alias under which the party with `keys` forwards over its channel. It needs no storage.
    /// Only the two parties know the revocation basepoint, so the alias does not reveal the funding output.
    pub fn derive_alias(keys: &PartyKeys) -> Self {
        let basepoint = keys.revocation_basepoint.to_compressed();
        let hash = sha256::Hash::hash(&[&b"lnquorum alias"[..], &basepoint].concat());
        let value = u64::from_be_bytes(std::array::from_fn(|index| hash[index]));
        Self((FIRST_ALIAS_HEIGHT << 40) + (value >> (u64::BITS - ALIAS_BIT_COUNT)))
    }

    pub fn get_block_height(self) -> u32 {
        (self.0 >> 40) as u32
    }

    pub fn get_output_index(self) -> u16 {
        self.0 as u16
    }
}

impl fmt::Display for ShortChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, output_index) = (self.get_block_height(), self.get_output_index());
        let transaction_index = self.0 >> 16 & 0xff_ffff;
        write!(formatter, "{height}x{transaction_index}x{output_index}")
    }
}

impl FromStr for ShortChannelId {
    type Err = ParseShortChannelIdError;

    /// Also accepts lnd's forms: the separator `:`, and one decimal number.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<u64>, _> = (text.trim().split(['x', 'X', ':']))
            .map(str::parse)
            .collect();
        match numbers.as_deref() {
            Ok(&[value]) => Ok(Self(value)),
            Ok(
                &[
                    height @ ..0x100_0000,
                    index @ ..0x100_0000,
                    output_index @ ..0x1_0000,
                ],
            ) => Ok(Self(height << 40 | index << 16 | output_index)),
            _ => Err(ParseShortChannelIdError(text.into())),
        }
    }
}

impl Field for ShortChannelId {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(Self)
    }
}
