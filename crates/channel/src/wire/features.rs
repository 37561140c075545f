//! BOLT 9 feature vectors.

use super::{WireError, encoding::Field};

const SIMPLE_TAPROOT: usize = 80;
const INDEPENDENT_SECRETS: usize = 266;

/// The even bits of the features that this crate's users implement: `option_data_loss_protect`,
/// `option_static_remotekey`, `option_support_large_channel`, `option_anchors`,
/// `option_shutdown_anysegwit`, `option_channel_type`, `option_simple_close` and the two above.
const SUPPORTED_FEATURES: [usize; 9] = [
    0,
    12,
    18,
    22,
    26,
    44,
    60,
    SIMPLE_TAPROOT,
    INDEPENDENT_SECRETS,
];

/// A set of feature bits, as in `init` or `channel_type`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Features {
    /// Least significant byte first, with no trailing zero byte.
    bytes: Vec<u8>,
}

impl Features {
    /// Returns the set with exactly `bits`.
    pub fn from_bits(bits: impl IntoIterator<Item = usize>) -> Self {
        let mut bytes = Vec::new();
        for bit in bits {
            bytes.resize(bytes.len().max(bit / 8 + 1), 0);
            bytes[bit / 8] |= 1 << (bit % 8);
        }
        Self { bytes }
    }

    /// Returns the only supported `channel_type`: `option_simple_taproot` with
    /// `option_independent_secrets`.
    pub fn build_channel_type() -> Self {
        Self::from_bits([SIMPLE_TAPROOT, INDEPENDENT_SECRETS])
    }

    /// Returns the features to send in `init`, all as optional bits.
    pub fn build_init_features() -> Self {
        Self::from_bits(SUPPORTED_FEATURES.map(|even_bit| even_bit + 1))
    }

    /// Returns whether `bit` is set.
    pub fn has_bit(&self, bit: usize) -> bool {
        self.bytes
            .get(bit / 8)
            .is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
    }

    /// Returns whether a peer with these `init` features can use the supported channel type.
    pub fn supports_channel_type(&self) -> bool {
        (self.has_bit(SIMPLE_TAPROOT) || self.has_bit(SIMPLE_TAPROOT + 1))
            && self.has_bit(INDEPENDENT_SECRETS + 1)
    }

    /// Returns a bit of a peer's `init` features for which the connection must be closed: an
    /// unknown even bit, or bit 266, which is valid only in `channel_type`.
    pub fn find_unsupported_init_bit(&self) -> Option<usize> {
        self.iterate_bits().find(|bit| {
            bit % 2 == 0 && (*bit == INDEPENDENT_SECRETS || !SUPPORTED_FEATURES.contains(bit))
        })
    }

    /// Parses a big-endian bit field, in which bit 0 is the lowest bit of the last byte.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        let leading_zero_count = bytes.iter().take_while(|&&byte| byte == 0).count();
        Self {
            bytes: bytes[leading_zero_count..].iter().rev().copied().collect(),
        }
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        self.bytes.iter().rev().copied().collect()
    }

    pub(super) fn merge(&self, other: &Self) -> Self {
        Self::from_bits(self.iterate_bits().chain(other.iterate_bits()))
    }

    fn iterate_bits(&self) -> impl Iterator<Item = usize> {
        (0..self.bytes.len() * 8).filter(|&bit| self.has_bit(bit))
    }
}

/// The encoding as a whole TLV value.
impl Field for Features {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend(self.to_bytes());
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Ok(Self::from_bytes(std::mem::take(input)))
    }
}
