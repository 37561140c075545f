//! The TLV stream that one hop reads from a packet.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Failure, FailureCode};
use crate::wire::encoding::{Field, Remainder};
use crate::wire::tlv::{TlvStream, read_big_size, write_big_size, write_optional, write_required};
use crate::wire::{ShortChannelId, WireError};

const AMOUNT_TYPE: u64 = 2;
const EXPIRY_TYPE: u64 = 4;
const CHANNEL_TYPE: u64 = 6;
const PAYMENT_DATA_TYPE: u64 = 8;
const PATH_KEY_TYPE: u64 = 12;
const METADATA_TYPE: u64 = 16;

/// What one hop is asked to do. Blinded routes are not supported.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HopPayload {
    Forward(ForwardPayload),
    Final(FinalPayload),
}

/// The terms of the HTLC that a hop must offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardPayload {
    pub short_channel_id: ShortChannelId,
    pub amount_msat: u64,
    pub cltv_expiry: u32,
}

/// The least terms of the HTLC that the payee must have received.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalPayload {
    pub amount_msat: u64,
    pub cltv_expiry: u32,
    /// The payee fails an HTLC without it.
    pub payment_data: Option<PaymentData>,
    /// The invoice's `payment_metadata`.
    pub metadata: Option<Vec<u8>>,
}

/// What all parts of a payment have in common.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentData {
    pub payment_secret: [u8; 32],
    pub total_msat: u64,
}

/// BOLT 1's `tu64` and `tu32`: an integer without leading zero bytes, up to the end of its record.
struct Truncated<T>(T);

impl FinalPayload {
    /// Returns the payload of one part of a payment of `total_msat`, without metadata.
    pub fn new(
        amount_msat: u64,
        cltv_expiry: u32,
        payment_secret: [u8; 32],
        total_msat: u64,
    ) -> Self {
        Self {
            amount_msat,
            cltv_expiry,
            payment_data: Some(PaymentData {
                payment_secret,
                total_msat,
            }),
            metadata: None,
        }
    }
}

impl HopPayload {
    /// Returns the TLV stream with its length prefix.
    pub fn encode(&self) -> Vec<u8> {
        let (amount_msat, cltv_expiry) = match self {
            Self::Forward(payload) => (payload.amount_msat, payload.cltv_expiry),
            Self::Final(payload) => (payload.amount_msat, payload.cltv_expiry),
        };
        let mut stream = Vec::new();
        write_required(AMOUNT_TYPE, &Truncated(amount_msat), &mut stream);
        write_required(EXPIRY_TYPE, &Truncated(cltv_expiry), &mut stream);
        match self {
            Self::Forward(payload) => {
                write_required(CHANNEL_TYPE, &payload.short_channel_id, &mut stream);
            }
            Self::Final(payload) => {
                write_optional(PAYMENT_DATA_TYPE, &payload.payment_data, &mut stream);
                let metadata = payload.metadata.clone().map(Remainder);
                write_optional(METADATA_TYPE, &metadata, &mut stream);
            }
        }
        let mut output = Vec::new();
        write_big_size(stream.len() as u64, &mut output);
        output.extend(stream);
        output
    }

    /// Decodes the result of [`Self::encode`]. `is_final` is set if the HMAC after it is zero.
    pub fn decode(mut bytes: &[u8], is_final: bool) -> Result<Self, Failure> {
        if read_big_size(&mut bytes) != Ok(bytes.len() as u64) {
            return Err(build_failure(0));
        }
        let records = &mut TlvStream::read(&mut bytes).map_err(|error| convert_error(&error, 0))?;
        // BOLT 4 hides every failure of the first hop of a blinded route behind this code.
        if take_optional::<Remainder<u8>>(records, PATH_KEY_TYPE)?.is_some() {
            return Err(match is_final {
                true => build_failure(PATH_KEY_TYPE),
                false => Failure::new(FailureCode::INVALID_ONION_BLINDING),
            });
        }
        let Truncated(amount_msat) = take_required(records, AMOUNT_TYPE)?;
        let Truncated(cltv_expiry) = take_required(records, EXPIRY_TYPE)?;
        let short_channel_id = take_optional(records, CHANNEL_TYPE)?;
        let payment_data = take_optional(records, PAYMENT_DATA_TYPE)?;
        let metadata = take_optional(records, METADATA_TYPE)?.map(|Remainder(bytes)| bytes);
        records.finish().map_err(|error| convert_error(&error, 0))?;
        Ok(match is_final {
            true => Self::Final(FinalPayload {
                amount_msat,
                cltv_expiry,
                payment_data,
                metadata,
            }),
            false => Self::Forward(ForwardPayload {
                short_channel_id: short_channel_id.ok_or_else(|| build_failure(CHANNEL_TYPE))?,
                amount_msat,
                cltv_expiry,
            }),
        })
    }
}

/// Returns the size of the payload at the start of `bytes`, with its length prefix.
pub(super) fn read_size(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    let length = usize::try_from(read_big_size(&mut rest).ok()?).ok()?;
    length.checked_add(bytes.len() - rest.len())
}

/// Returns `invalid_onion_payload` for `tlv_type`, which is 0 if no record is at fault. Its offset is 0.
pub(super) fn build_failure(tlv_type: u64) -> Failure {
    let mut data = Vec::new();
    write_big_size(tlv_type, &mut data);
    0u16.write(&mut data);
    Failure::with_data(FailureCode::INVALID_ONION_PAYLOAD, data)
}

fn convert_error(error: &WireError, default_type: u64) -> Failure {
    build_failure(match *error {
        WireError::UnorderedTlv { tlv_type } | WireError::UnknownEvenTlv { tlv_type } => tlv_type,
        _ => default_type,
    })
}

fn take_optional<T: Field>(records: &mut TlvStream, tlv_type: u64) -> Result<Option<T>, Failure> {
    (records.take_optional(tlv_type)).map_err(|error| convert_error(&error, tlv_type))
}

fn take_required<T: Field>(records: &mut TlvStream, tlv_type: u64) -> Result<T, Failure> {
    take_optional(records, tlv_type)?.ok_or_else(|| build_failure(tlv_type))
}

impl<T: Copy + Into<u64> + TryFrom<u64>> Field for Truncated<T> {
    fn write(&self, output: &mut Vec<u8>) {
        let value: u64 = self.0.into();
        output.extend(&value.to_be_bytes()[value.leading_zeros() as usize / 8..]);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let bytes = std::mem::take(input);
        if bytes.len() > size_of::<u64>() || bytes.first() == Some(&0) {
            return Err(WireError::InvalidTruncatedInteger);
        }
        let value = (bytes.iter()).fold(0, |value, &byte| value << 8 | u64::from(byte));
        (T::try_from(value).map(Self)).map_err(|_| WireError::InvalidTruncatedInteger)
    }
}

impl Field for PaymentData {
    fn write(&self, output: &mut Vec<u8>) {
        (self.payment_secret, Truncated(self.total_msat)).write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let (payment_secret, Truncated(total_msat)) = Field::read(input)?;
        Ok(Self {
            payment_secret,
            total_msat,
        })
    }
}

impl std::fmt::Debug for PaymentData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("PaymentData"))
            .field("total_msat", &self.total_msat)
            .finish_non_exhaustive()
    }
}
