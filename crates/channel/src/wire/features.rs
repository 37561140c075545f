//! BOLT 9 feature vectors.

use super::{WireError, encoding::Field};
use crate::CommitmentFormat;

const LARGE_CHANNEL: usize = 18;
const SHUTDOWN_ANYSEGWIT: usize = 26;
const SCID_ALIAS: usize = 46;
const SIMPLE_CLOSE: usize = 60;
const SIMPLE_TAPROOT: usize = 80;
const TAPROOT_ZERO_FEE: usize = 82;
const INDEPENDENT_SECRETS: usize = 266;

/// The features that BOLT 9 marks as ASSUMED, and that other implementations require in `init`:
/// `option_data_loss_protect`, `var_onion_optin`, `option_static_remotekey`, `payment_secret` and
/// `option_channel_type`.
const ASSUMED_FEATURES: [usize; 5] = [0, 8, 12, 14, 44];

/// The even bits of the other features that this crate's users implement:
/// `option_anchors` and the seven above.
const OPTIONAL_FEATURES: [usize; 8] = [
    LARGE_CHANNEL,
    22,
    SHUTDOWN_ANYSEGWIT,
    SCID_ALIAS,
    SIMPLE_CLOSE,
    SIMPLE_TAPROOT,
    TAPROOT_ZERO_FEE,
    INDEPENDENT_SECRETS,
];

/// Each supported feature that depends on one which is not assumed, with that dependency.
const DEPENDENCIES: [(usize, usize); 3] = [
    (SIMPLE_CLOSE, SHUTDOWN_ANYSEGWIT),
    (SIMPLE_TAPROOT, SIMPLE_CLOSE),
    (TAPROOT_ZERO_FEE, SIMPLE_CLOSE),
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

    /// Returns the `channel_type` of `format`, which includes `option_independent_secrets`.
    pub fn build_channel_type(format: CommitmentFormat) -> Self {
        Self::from_bits([get_format_bit(format), INDEPENDENT_SECRETS])
    }

    /// Returns the format of this `channel_type`, if it is a supported one. It may also have
    /// `option_scid_alias`, which only forbids forwards by the real short channel id.
    pub fn parse_channel_type(&self) -> Option<CommitmentFormat> {
        let base_type = Self::from_bits(self.iterate_bits().filter(|bit| *bit != SCID_ALIAS));
        (CommitmentFormat::ALL.into_iter())
            .find(|format| base_type == Self::build_channel_type(*format))
    }

    /// Returns these features without the unknown ones, which can take 64 kB.
    pub fn select_supported(&self) -> Self {
        let bits = iterate_supported_features().flat_map(|even_bit| [even_bit, even_bit + 1]);
        Self::from_bits(bits.filter(|bit| self.has_bit(*bit)))
    }

    /// Returns these features without that of `format`.
    pub fn without_format(&self, format: CommitmentFormat) -> Self {
        Self::from_bits(
            self.iterate_bits()
                .filter(|bit| bit & !1 != get_format_bit(format)),
        )
    }

    /// Returns the features to send in `init`, all as optional bits.
    pub fn build_init_features() -> Self {
        Self::from_bits(iterate_supported_features().map(|even_bit| even_bit + 1))
    }

    /// Returns whether `bit` is set.
    pub fn has_bit(&self, bit: usize) -> bool {
        self.bytes
            .get(bit / 8)
            .is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
    }

    /// Returns whether a peer with these `init` features can use the channel type of `format`.
    pub fn supports_channel_type(&self, format: CommitmentFormat) -> bool {
        self.has_feature(get_format_bit(format)) && self.has_bit(INDEPENDENT_SECRETS + 1)
    }

    /// Returns whether a peer with these `init` features has `option_scid_alias`.
    pub fn supports_aliases(&self) -> bool {
        self.has_feature(SCID_ALIAS)
    }

    /// Returns the largest channel that a peer with these `init` features accepts.
    pub fn get_max_funding_sat(&self) -> u64 {
        match self.has_feature(LARGE_CHANNEL) {
            false => (1 << 24) - 1,
            true => u64::MAX,
        }
    }

    /// Returns a bit of a peer's `init` features for which the connection must be closed: an
    /// unknown even bit, or bit 266, which is valid only in `channel_type`.
    pub fn find_unsupported_init_bit(&self) -> Option<usize> {
        self.iterate_bits().find(|bit| {
            bit % 2 == 0
                && (*bit == INDEPENDENT_SECRETS
                    || iterate_supported_features().all(|supported| supported != *bit))
        })
    }

    /// Returns the even bits of a feature that is set and of its dependency that is not.
    pub fn find_missing_dependency(&self) -> Option<(usize, usize)> {
        DEPENDENCIES.into_iter().find(|&(feature, dependency)| {
            self.has_feature(feature) && !self.has_feature(dependency)
        })
    }

    fn has_feature(&self, even_bit: usize) -> bool {
        self.has_bit(even_bit) || self.has_bit(even_bit + 1)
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

fn get_format_bit(format: CommitmentFormat) -> usize {
    match format {
        CommitmentFormat::Anchors => SIMPLE_TAPROOT,
        CommitmentFormat::ZeroFee => TAPROOT_ZERO_FEE,
    }
}

fn iterate_supported_features() -> impl Iterator<Item = usize> {
    ASSUMED_FEATURES.into_iter().chain(OPTIONAL_FEATURES)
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
