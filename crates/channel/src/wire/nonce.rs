//! The MuSig2 values of the taproot TLV records.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    WireError,
    encoding::{Field, Remainder},
};

/// A BIP 327 public nonce: two compressed points, not yet validated.
pub type PublicNonceBytes = [u8; 66];

/// A MuSig2 partial signature with the signer's public nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialSignatureWithNonce {
    pub partial_signature: [u8; 32],
    pub nonce: PublicNonceBytes,
}

/// The sender's next verification nonce for each funding txid. Without splicing there is one. An
/// absent record decodes as the empty list, so that the receiver can fail the message's channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NextLocalNonces(pub Vec<(Txid, PublicNonceBytes)>);

impl NextLocalNonces {
    /// Returns the list with one entry.
    pub fn new(funding_txid: Txid, nonce: PublicNonceBytes) -> Self {
        Self(vec![(funding_txid, nonce)])
    }

    /// Returns the nonce for `funding_txid`.
    pub fn find_nonce(&self, funding_txid: &Txid) -> Option<&PublicNonceBytes> {
        self.0
            .iter()
            .find(|(txid, _)| txid == funding_txid)
            .map(|(_, nonce)| nonce)
    }
}

impl Field for PartialSignatureWithNonce {
    fn write(&self, output: &mut Vec<u8>) {
        (self.partial_signature, self.nonce).write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(|(partial_signature, nonce)| Self {
            partial_signature,
            nonce,
        })
    }
}

impl Field for NextLocalNonces {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.iter().for_each(|entry| entry.write(output));
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Remainder::read(input).map(|entries| Self(entries.0))
    }
}
