//! Messages of `option_simple_close`.

use bitcoin::ScriptBuf;

use super::{
    ChannelId, PartialSignatureWithNonce, PublicNonceBytes, WireError,
    encoding::Field,
    tlv::{TlvStream, write_optional, write_required},
};
use crate::ClosingVariant;

const NEXT_CLOSEE_NONCE_TLV: u64 = 22;

/// `shutdown`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shutdown {
    pub channel_id: ChannelId,
    pub script_pubkey: ScriptBuf,
    /// The nonce of the sender's first `closing_sig`.
    pub closee_nonce: PublicNonceBytes,
}

/// `closing_complete`. Each signature has its own closer nonce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClosingComplete {
    pub channel_id: ChannelId,
    pub closer_script: ScriptBuf,
    pub closee_script: ScriptBuf,
    pub fee_sat: u64,
    pub lock_time: u32,
    pub closer_only: Option<PartialSignatureWithNonce>,
    pub closee_only: Option<PartialSignatureWithNonce>,
    pub closer_and_closee: Option<PartialSignatureWithNonce>,
}

/// `closing_sig`, which has exactly one signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClosingSig {
    pub channel_id: ChannelId,
    pub closer_script: ScriptBuf,
    pub closee_script: ScriptBuf,
    pub fee_sat: u64,
    pub lock_time: u32,
    pub variant: ClosingVariant,
    pub partial_signature: [u8; 32],
    pub next_closee_nonce: Option<PublicNonceBytes>,
}

impl ClosingComplete {
    /// Returns the signature for `variant`.
    pub fn get_signature(&self, variant: ClosingVariant) -> Option<&PartialSignatureWithNonce> {
        match variant {
            ClosingVariant::CloserOnly => self.closer_only.as_ref(),
            ClosingVariant::CloseeOnly => self.closee_only.as_ref(),
            ClosingVariant::CloserAndClosee => self.closer_and_closee.as_ref(),
        }
    }

    /// Sets the signature for `variant`.
    pub fn set_signature(&mut self, variant: ClosingVariant, signature: PartialSignatureWithNonce) {
        match variant {
            ClosingVariant::CloserOnly => self.closer_only = Some(signature),
            ClosingVariant::CloseeOnly => self.closee_only = Some(signature),
            ClosingVariant::CloserAndClosee => self.closer_and_closee = Some(signature),
        }
    }
}

impl_message_field!(Shutdown { channel_id, script_pubkey }, 8 => required closee_nonce);
impl_message_field!(
    ClosingComplete { channel_id, closer_script, closee_script, fee_sat, lock_time },
    5 => optional closer_only,
    6 => optional closee_only,
    7 => optional closer_and_closee
);

impl Field for ClosingSig {
    fn write(&self, output: &mut Vec<u8>) {
        self.channel_id.write(output);
        self.closer_script.write(output);
        self.closee_script.write(output);
        (self.fee_sat, self.lock_time).write(output);
        write_required(get_tlv_type(self.variant), &self.partial_signature, output);
        write_optional(NEXT_CLOSEE_NONCE_TLV, &self.next_closee_nonce, output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let channel_id = Field::read(input)?;
        let (closer_script, closee_script) = Field::read(input)?;
        let (fee_sat, lock_time) = Field::read(input)?;
        let mut records = TlvStream::read(input)?;
        let mut signatures = Vec::new();
        for variant in [
            ClosingVariant::CloserOnly,
            ClosingVariant::CloseeOnly,
            ClosingVariant::CloserAndClosee,
        ] {
            signatures.extend(
                records
                    .take_optional(get_tlv_type(variant))?
                    .map(|signature| (variant, signature)),
            );
        }
        let [(variant, partial_signature)] = signatures[..] else {
            return Err(WireError::ClosingSignatureCount {
                signature_count: signatures.len(),
            });
        };
        let next_closee_nonce = records.take_optional(NEXT_CLOSEE_NONCE_TLV)?;
        records.finish()?;
        Ok(Self {
            channel_id,
            closer_script,
            closee_script,
            fee_sat,
            lock_time,
            variant,
            partial_signature,
            next_closee_nonce,
        })
    }
}

fn get_tlv_type(variant: ClosingVariant) -> u64 {
    match variant {
        ClosingVariant::CloserOnly => 5,
        ClosingVariant::CloseeOnly => 6,
        ClosingVariant::CloserAndClosee => 7,
    }
}
