//! Borsh encoding of `bitcoin` types (`OutPoint`, `Txid`, `ScriptBuf`, `TxOut`, `Transaction` and
//! any other consensus-encodable type) as length-prefixed consensus bytes.
//!
//! Use the functions on a field, and [`Consensus`] inside a `Vec` or an `Option`:
//!
//! ```
//! use lnquorum_channel::borsh_adapter::{self, Consensus};
//!
//! #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
//! struct Record {
//!     #[borsh(serialize_with = "borsh_adapter::serialize", deserialize_with = "borsh_adapter::deserialize")]
//!     transaction: bitcoin::Transaction,
//!     prevouts: Vec<Consensus<bitcoin::TxOut>>,
//! }
//! ```

use std::{io, ops::Deref};

use bitcoin::consensus::{self, Decodable, Encodable};
use borsh::{BorshDeserialize, BorshSerialize};

/// A consensus-encodable value with Borsh implementations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Consensus<T>(pub T);

/// Writes `value`; the target of `#[borsh(serialize_with)]`.
pub fn serialize<T: Encodable, W: io::Write>(value: &T, writer: &mut W) -> io::Result<()> {
    consensus::serialize(value).serialize(writer)
}

/// Reads a value written by [`serialize`]; the target of `#[borsh(deserialize_with)]`.
pub fn deserialize<T: Decodable, R: io::Read>(reader: &mut R) -> io::Result<T> {
    consensus::deserialize(&Vec::<u8>::deserialize_reader(reader)?)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

impl<T: Encodable> BorshSerialize for Consensus<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        serialize(&self.0, writer)
    }
}

impl<T: Decodable> BorshDeserialize for Consensus<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        deserialize(reader).map(Self)
    }
}

impl<T> Deref for Consensus<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> From<T> for Consensus<T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}
