//! BOLT 2 channel identifiers.

use std::{fmt, str::FromStr};

use bitcoin::{
    OutPoint,
    hashes::Hash,
    hex::{DisplayHex, FromHex, HexToArrayError},
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{WireError, encoding::Field};

/// A channel's final or temporary identifier. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChannelId(pub [u8; 32]);

impl ChannelId {
    /// In `error` and `warning`: every channel with this peer.
    pub const ALL: Self = Self([0; 32]);

    /// Returns the funding txid with the 16-bit output index XORed into its last two bytes.
    pub fn from_funding_outpoint(outpoint: &OutPoint) -> Self {
        let mut bytes = outpoint.txid.to_byte_array();
        let [.., high, low] = outpoint.vout.to_be_bytes();
        bytes[30] ^= high;
        bytes[31] ^= low;
        Self(bytes)
    }
}

impl fmt::Display for ChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.as_hex())
    }
}

impl fmt::Debug for ChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ChannelId({self})")
    }
}

impl FromStr for ChannelId {
    type Err = HexToArrayError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        FromHex::from_hex(text).map(Self)
    }
}

impl Field for ChannelId {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(Self)
    }
}
