//! The values that two parties negotiate when they open a channel.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;

use crate::borsh_adapter;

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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelParameters {
    pub local_keys: PartyKeys,
    pub remote_keys: PartyKeys,
    pub local_config: PartyConfig,
    pub remote_config: PartyConfig,
    /// The party that sent `open_channel` and pays the commitment fee and the anchors.
    pub funder: Side,
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub funding_outpoint: OutPoint,
    pub funding_sat: u64,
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
