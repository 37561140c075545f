//! Messages of normal operation and reconnection.

use std::fmt;

use bitcoin::Txid;
use lnquorum_crypto::Point;

use super::{
    ChannelId, NextLocalNonces, OnionPacket, PartialSignatureWithNonce,
    encoding::{Field, ZeroSignature},
};
use crate::{Htlc, Side};

/// `update_add_htlc`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateAddHtlc {
    pub channel_id: ChannelId,
    pub id: u64,
    pub amount_msat: u64,
    pub payment_hash: [u8; 32],
    pub cltv_expiry: u32,
    pub onion: OnionPacket,
    /// Set if the sender relays the HTLC inside a blinded route.
    pub path_key: Option<Point>,
}

/// `update_fulfill_htlc`.
#[derive(Clone, PartialEq, Eq)]
pub struct UpdateFulfillHtlc {
    pub channel_id: ChannelId,
    pub id: u64,
    pub payment_preimage: [u8; 32],
}

/// `update_fail_htlc`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateFailHtlc {
    pub channel_id: ChannelId,
    pub id: u64,
    pub reason: Vec<u8>,
}

/// `update_fail_malformed_htlc`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateFailMalformedHtlc {
    pub channel_id: ChannelId,
    pub id: u64,
    pub sha256_of_onion: [u8; 32],
    pub failure_code: u16,
}

/// `update_fee`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateFee {
    pub channel_id: ChannelId,
    pub feerate_per_kw: u32,
}

/// `commitment_signed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitmentSigned {
    pub channel_id: ChannelId,
    /// BIP 340 signatures without a sighash byte, in output order.
    pub htlc_signatures: Vec<[u8; 64]>,
    pub funding_txid: Option<Txid>,
    pub signature: PartialSignatureWithNonce,
}

/// `revoke_and_ack`.
#[derive(Clone, PartialEq, Eq)]
pub struct RevokeAndAck {
    pub channel_id: ChannelId,
    pub per_commitment_secret: [u8; 32],
    pub next_per_commitment_point: Point,
    pub next_local_nonces: NextLocalNonces,
}

/// `channel_reestablish`.
#[derive(Clone, PartialEq, Eq)]
pub struct ChannelReestablish {
    pub channel_id: ChannelId,
    pub next_commitment_number: u64,
    pub next_revocation_number: u64,
    /// All zeros if `next_revocation_number` is 0.
    pub your_last_per_commitment_secret: [u8; 32],
    /// Any valid point; the receiver ignores it.
    pub my_current_per_commitment_point: Point,
    pub next_local_nonces: NextLocalNonces,
}

impl UpdateAddHtlc {
    /// Returns the HTLC that this message adds when `offerer` sends it.
    pub fn to_htlc(&self, offerer: Side) -> Htlc {
        Htlc {
            offerer,
            id: self.id,
            amount_msat: self.amount_msat,
            payment_hash: self.payment_hash,
            cltv_expiry: self.cltv_expiry,
        }
    }
}

impl_message_field!(UpdateAddHtlc {
    channel_id,
    id,
    amount_msat,
    payment_hash,
    cltv_expiry,
    onion
}, 0 => optional path_key);
impl_message_field!(UpdateFulfillHtlc {
    channel_id,
    id,
    payment_preimage
});
impl_message_field!(UpdateFailHtlc {
    channel_id,
    id,
    reason
});
impl_message_field!(UpdateFailMalformedHtlc {
    channel_id,
    id,
    sha256_of_onion,
    failure_code
});
impl_message_field!(UpdateFee {
    channel_id,
    feerate_per_kw
});
impl_message_field!(
    CommitmentSigned { channel_id + ZeroSignature, htlc_signatures },
    1 => optional funding_txid,
    2 => required signature
);
impl_message_field!(
    RevokeAndAck { channel_id, per_commitment_secret, next_per_commitment_point },
    22 => defaulted next_local_nonces
);
impl_message_field!(
    ChannelReestablish {
        channel_id,
        next_commitment_number,
        next_revocation_number,
        your_last_per_commitment_secret,
        my_current_per_commitment_point
    },
    22 => defaulted next_local_nonces
);

/// Implements `Debug` with only the listed fields, which omit the message's secret.
macro_rules! impl_redacted_debug {
    ($name:ident { $($field:ident),* }) => {
        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.debug_struct(stringify!($name))$(.field(stringify!($field), &self.$field))*.finish_non_exhaustive()
            }
        }
    };
}

impl_redacted_debug!(UpdateFulfillHtlc { channel_id, id });
impl_redacted_debug!(RevokeAndAck {
    channel_id,
    next_per_commitment_point
});
impl_redacted_debug!(ChannelReestablish {
    channel_id,
    next_commitment_number,
    next_revocation_number
});
