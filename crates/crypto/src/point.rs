//! Curve points and their internal encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use secp256k1::PublicKey;

/// A secp256k1 point other than infinity.
///
/// The Borsh encoding is the 64-byte pair of affine coordinates, which parses without a square root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Point(pub PublicKey);

impl BorshSerialize for Point {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0.serialize_uncompressed()[1..])
    }
}

impl BorshDeserialize for Point {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut encoded = [4; 65];
        reader.read_exact(&mut encoded[1..])?;
        PublicKey::from_slice(&encoded)
            .map(Self)
            .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "point is not on the curve"))
    }
}
