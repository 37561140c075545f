//! One forwarding node of a route, and its text form.

use std::fmt;
use std::str::FromStr;

use lnquorum_channel::invoice::{RouteHintHop, RoutingFees};
use lnquorum_channel::wire::{ForwardingTerms, ShortChannelId};
use lnquorum_crypto::Point;
use serde::{Deserialize, Serialize};

use crate::fee_policy::FeePolicy;

/// The expiry delta of a hop whose terms are unknown. lnd's default, 80, is the largest common one.
const DEFAULT_EXPIRY_DELTA_BLOCKS: u16 = 80;

/// A node, and the channel over which it forwards. Its text form is `NODE_ID/SHORT_CHANNEL_ID`, optionally
/// followed by `/BASE_MSAT/PPM/EXPIRY_DELTA`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hop {
    pub(crate) node_id: Point,
    pub(crate) short_channel_id: ShortChannelId,
    pub(crate) fee: FeePolicy,
    pub(crate) expiry_delta_blocks: u16,
}

impl Hop {
    /// Returns a hop whose terms are unknown.
    pub(crate) fn new(node_id: Point, short_channel_id: ShortChannelId) -> Self {
        Self {
            node_id,
            short_channel_id,
            fee: FeePolicy::default(),
            expiry_delta_blocks: DEFAULT_EXPIRY_DELTA_BLOCKS,
        }
    }

    pub(crate) fn from_terms(
        node_id: Point,
        short_channel_id: ShortChannelId,
        terms: &ForwardingTerms,
    ) -> Self {
        Self {
            node_id,
            short_channel_id,
            fee: FeePolicy {
                base_msat: terms.fee_base_msat,
                proportional_ppm: terms.fee_proportional_millionths,
            },
            expiry_delta_blocks: terms.cltv_expiry_delta,
        }
    }

    /// Identifies the channel and its direction.
    pub(crate) fn get_key(&self) -> ([u8; 33], ShortChannelId) {
        (self.node_id.to_compressed(), self.short_channel_id)
    }

    /// Returns what the node must receive in order to forward `amount_msat`.
    pub(crate) fn add_fee(&self, amount_msat: u64) -> u64 {
        let fee_msat = self.fee.compute_fee_msat(amount_msat);
        amount_msat.saturating_add(fee_msat.try_into().unwrap_or(u64::MAX))
    }

    /// Returns an amount that the node forwards if it receives at most `incoming_msat`.
    pub(crate) fn subtract_fee(&self, incoming_msat: u64) -> u64 {
        let rest_msat = u128::from(incoming_msat.saturating_sub(self.fee.base_msat.into()));
        let amount_msat =
            (rest_msat * 1_000_000 / (1_000_000 + u128::from(self.fee.proportional_ppm))) as u64;
        // The fee is rounded down.
        amount_msat
            + u64::from(
                self.add_fee(amount_msat.saturating_add(1)) <= incoming_msat
                    && amount_msat < u64::MAX,
            )
    }
}

impl From<&RouteHintHop> for Hop {
    fn from(hint: &RouteHintHop) -> Self {
        Self {
            node_id: Point(hint.src_node_id),
            short_channel_id: ShortChannelId(hint.short_channel_id),
            fee: FeePolicy {
                base_msat: hint.fees.base_msat,
                proportional_ppm: hint.fees.proportional_millionths,
            },
            expiry_delta_blocks: hint.cltv_expiry_delta,
        }
    }
}

impl From<Hop> for RouteHintHop {
    fn from(hop: Hop) -> Self {
        Self {
            src_node_id: hop.node_id.0,
            short_channel_id: hop.short_channel_id.0,
            fees: RoutingFees {
                base_msat: hop.fee.base_msat,
                proportional_millionths: hop.fee.proportional_ppm,
            },
            cltv_expiry_delta: hop.expiry_delta_blocks,
            htlc_minimum_msat: None,
            htlc_maximum_msat: None,
        }
    }
}

impl FromStr for Hop {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fields = Vec::from_iter(text.split('/').map(str::trim));
        let parse_hop = || {
            let (&[node_id, short_channel_id], terms) = fields.split_first_chunk()?;
            let hop = Self::new(Point(node_id.parse().ok()?), short_channel_id.parse().ok()?);
            match terms {
                [] => Some(hop),
                [base_text, ppm_text, delta_text] => Some(Self {
                    fee: FeePolicy {
                        base_msat: base_text.parse().ok()?,
                        proportional_ppm: ppm_text.parse().ok()?,
                    },
                    expiry_delta_blocks: delta_text.parse().ok()?,
                    ..hop
                }),
                _ => None,
            }
        };
        parse_hop().ok_or_else(|| {
            format!("expected NODE_ID/SHORT_CHANNEL_ID or NODE_ID/SHORT_CHANNEL_ID/BASE_MSAT/PPM/EXPIRY_DELTA, got {text:?}")
        })
    }
}

impl fmt::Display for Hop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FeePolicy {
            base_msat,
            proportional_ppm,
        } = self.fee;
        write!(
            formatter,
            "{}/{}/{base_msat}/{proportional_ppm}/{}",
            self.node_id.0, self.short_channel_id, self.expiry_delta_blocks
        )
    }
}

impl TryFrom<String> for Hop {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Hop> for String {
    fn from(hop: Hop) -> Self {
        hop.to_string()
    }
}
