//! The values that two parties negotiate when they open a channel.

use std::io::{self, Read, Write};

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;

use crate::{CommitmentFormat, borsh_adapter::Consensus};

/// One of a channel's two parties, from the perspective of the party that holds the value.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Side {
    Local,
    Remote,
}

impl Side {
    /// Returns the other party.
    pub fn opposite(self) -> Self {
        self.select(Self::Remote, Self::Local)
    }

    /// Returns `local` for [`Side::Local`] and `remote` for [`Side::Remote`].
    pub fn select<T>(self, local: T, remote: T) -> T {
        match self {
            Self::Local => local,
            Self::Remote => remote,
        }
    }
}

/// One party's long-lived public keys for a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartyKeys {
    pub funding_key: Point,
    pub revocation_basepoint: Point,
    pub payment_basepoint: Point,
    pub delayed_payment_basepoint: Point,
    pub htlc_basepoint: Point,
}

/// The limits that one party sends in `open_channel` or `accept_channel`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartyConfig {
    /// Outputs below this amount are omitted from **this** party's commitments.
    pub dust_limit_sat: u64,
    /// The delay in blocks on the **other** party's delayed outputs.
    pub to_self_delay: u16,
    /// The balance that the **other** party must keep.
    pub channel_reserve_sat: u64,
    /// The most HTLCs that the **other** party may have offered at a time.
    pub max_accepted_htlcs: u16,
    /// The largest total of HTLCs that the **other** party may have offered at a time.
    pub max_htlc_value_in_flight_msat: u64,
    /// The smallest HTLC that the **other** party may offer.
    pub htlc_minimum_msat: u64,
}

impl PartyConfig {
    /// Returns a delay of one day, and the loosest limits on dust and HTLCs that BOLT 2 allows.
    pub const fn with_reserve(channel_reserve_sat: u64) -> Self {
        Self {
            dust_limit_sat: 354,
            to_self_delay: 144,
            channel_reserve_sat,
            max_accepted_htlcs: 483,
            max_htlc_value_in_flight_msat: u64::MAX,
            htlc_minimum_msat: 1,
        }
    }
}

/// Everything that is fixed when a channel opens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelParameters {
    pub format: CommitmentFormat,
    pub local_keys: PartyKeys,
    pub remote_keys: PartyKeys,
    pub local_config: PartyConfig,
    pub remote_config: PartyConfig,
    /// The party that sent `open_channel` and pays the commitment fee and the anchors.
    pub funder: Side,
    pub funding_outpoint: OutPoint,
    pub funding_sat: u64,
}

/// The meaning of each value of the byte that encodes the format and the funder. Storage formats 1
/// to 3 have only the first two, and certificates sign their bytes.
const CHANNEL_TAGS: [(CommitmentFormat, Side); 4] = [
    (CommitmentFormat::Anchors, Side::Local),
    (CommitmentFormat::Anchors, Side::Remote),
    (CommitmentFormat::ZeroFee, Side::Local),
    (CommitmentFormat::ZeroFee, Side::Remote),
];

impl BorshSerialize for ChannelParameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let tag = (CHANNEL_TAGS.iter()).position(|pair| *pair == (self.format, self.funder));
        let tag = tag.expect("every format has a tag for each funder") as u8;
        (&self.local_keys, &self.remote_keys).serialize(writer)?;
        (&self.local_config, &self.remote_config).serialize(writer)?;
        (tag, Consensus(self.funding_outpoint), self.funding_sat).serialize(writer)
    }
}

impl BorshDeserialize for ChannelParameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (local_keys, remote_keys, local_config, remote_config) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (tag, Consensus(funding_outpoint), funding_sat) =
            <(u8, _, _)>::deserialize_reader(reader)?;
        let &(format, funder) = CHANNEL_TAGS.get(usize::from(tag)).ok_or_else(|| {
            let message = format!("unknown tag {tag} of a commitment format and a funder");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        Ok(Self {
            format,
            local_keys,
            remote_keys,
            local_config,
            remote_config,
            funder,
            funding_outpoint,
            funding_sat,
        })
    }
}

impl ChannelParameters {
    /// Returns the keys of `side`.
    pub fn get_keys(&self, side: Side) -> &PartyKeys {
        side.select(&self.local_keys, &self.remote_keys)
    }

    /// Returns the limits that `side` sent.
    pub fn get_config(&self, side: Side) -> &PartyConfig {
        side.select(&self.local_config, &self.remote_config)
    }

    /// Returns the delay in blocks on the delayed outputs of `owner`.
    pub fn get_contest_delay(&self, owner: Side) -> u16 {
        self.get_config(owner.opposite()).to_self_delay
    }

    /// Returns the same channel from the remote party's perspective.
    pub fn swap_sides(&self) -> Self {
        Self {
            local_keys: self.remote_keys,
            remote_keys: self.local_keys,
            local_config: self.remote_config,
            remote_config: self.local_config,
            funder: self.funder.opposite(),
            ..*self
        }
    }
}
