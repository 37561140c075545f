//! BOLT 4's onion packets, on the Sphinx construction of `fiber-sphinx`.

mod failure;
mod payload;

use std::sync::{Arc, LazyLock};
use std::{fmt, io};

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;
use sphinx_secp256k1::{All, PublicKey, Secp256k1, SecretKey};

pub use self::failure::{EphemeralKey, Failure, FailureCode, FailureDecoder, FailureKey};
pub use self::payload::{FinalPayload, ForwardPayload, HopPayload, PaymentData};
use super::{NodeKey, WireError, encoding::Field};

/// The size of `onion_routing_packet`.
pub const ONION_SIZE: usize = 1366;
/// The size of its `hop_payloads`.
const PAYLOADS_SIZE: usize = 1300;

static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// The bytes of `onion_routing_packet`, which clones share. Any content decodes, because an HTLC with
/// an invalid packet must be committed and then failed.
#[derive(Clone, PartialEq, Eq)]
pub struct OnionPacket(Arc<[u8; ONION_SIZE]>);

/// One node of a route, with the payload that it reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnionHop {
    pub node_id: Point,
    pub payload: HopPayload,
}

/// What a node reads from a packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeeledOnion {
    /// It must pass the packet on in an HTLC with these terms.
    Forward(ForwardPayload, OnionPacket),
    /// It is the payee.
    Final(FinalPayload),
}

/// Why a node cannot follow a packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeelError {
    /// It is not authentic. The code is for `update_fail_malformed_htlc`.
    Malformed(FailureCode),
    /// Its payload is invalid or unsupported. The failure is for `update_fail_htlc`.
    Payload(Failure),
}

/// Why no packet can be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OnionError {
    #[error("the route has no hop")]
    EmptyRoute,
    #[error("the payloads of the route's {hop_count} hops exceed {PAYLOADS_SIZE} bytes")]
    RouteTooLong { hop_count: usize },
    #[error("the session key is not a valid secret key")]
    InvalidSessionKey,
    #[error("the payee's node id is not on the curve")]
    InvalidNodeId,
}

impl OnionPacket {
    /// Builds the packet for the first of `hops`, and the decoder of its failures. `session_key` must be
    /// uniformly random, and used for one packet only.
    pub fn build(
        session_key: &[u8; 32],
        hops: &[OnionHop],
        payment_hash: &[u8; 32],
    ) -> Result<(Self, FailureDecoder), OnionError> {
        let hops = hops.iter().map(|hop| (hop.node_id, hop.payload.encode()));
        Self::build_from_payloads(session_key, hops, payment_hash)
    }

    /// [`Self::build`] for a payee that is the first hop.
    pub fn build_direct(
        session_key: &[u8; 32],
        payee_id: &[u8; 33],
        payload: FinalPayload,
        payment_hash: &[u8; 32],
    ) -> Result<(Self, FailureDecoder), OnionError> {
        let hop = OnionHop {
            node_id: Point::from_compressed(payee_id).map_err(|_| OnionError::InvalidNodeId)?,
            payload: HopPayload::Final(payload),
        };
        Self::build(session_key, &[hop], payment_hash)
    }

    /// [`Self::build`] for encoded payloads, each with its length prefix.
    pub fn build_from_payloads(
        session_key: &[u8; 32],
        hops: impl IntoIterator<Item = (Point, Vec<u8>)>,
        payment_hash: &[u8; 32],
    ) -> Result<(Self, FailureDecoder), OnionError> {
        let session_key =
            SecretKey::from_byte_array(session_key).map_err(|_| OnionError::InvalidSessionKey)?;
        let (node_ids, payloads): (Vec<_>, Vec<_>) = (hops.into_iter())
            .map(|(node_id, payload)| (convert_point(&node_id), payload))
            .unzip();
        let hop_count = node_ids.len();
        let packet = fiber_sphinx::OnionPacket::create(
            session_key,
            node_ids.clone(),
            payloads,
            Some(payment_hash.to_vec()),
            PAYLOADS_SIZE,
            &CONTEXT,
        )
        .map_err(|error| match error {
            fiber_sphinx::SphinxError::HopsIsEmpty => OnionError::EmptyRoute,
            fiber_sphinx::SphinxError::HopDataLenTooLarge => OnionError::RouteTooLong { hop_count },
            _ => OnionError::InvalidSessionKey,
        })?;
        let decoder = FailureDecoder {
            session_key,
            node_ids,
        };
        Ok((Self::from_sphinx(packet), decoder))
    }

    /// Wraps an arbitrary packet.
    pub fn from_bytes(bytes: &[u8; ONION_SIZE]) -> Self {
        Self(Arc::new(*bytes))
    }

    pub fn as_bytes(&self) -> &[u8; ONION_SIZE] {
        &self.0
    }

    /// Returns `sha256_of_onion`.
    pub fn compute_hash(&self) -> [u8; 32] {
        sha256::Hash::hash(&self.0[..]).to_byte_array()
    }

    /// Returns the sender's key for this hop, from which the hop derives its [`FailureKey`].
    pub fn get_ephemeral_key(&self) -> EphemeralKey {
        EphemeralKey(std::array::from_fn(|index| self.0[1 + index]))
    }

    /// Removes the layer of the node with `node_key`.
    pub fn peel(
        &self,
        node_key: &NodeKey,
        payment_hash: &[u8; 32],
    ) -> Result<PeeledOnion, PeelError> {
        if self.0[0] != 0 {
            return Err(PeelError::Malformed(FailureCode::INVALID_ONION_VERSION));
        }
        let packet = fiber_sphinx::OnionPacket::from_bytes_with_packet_data_len(
            self.0.to_vec(),
            PAYLOADS_SIZE,
        )
        .map_err(|_| PeelError::Malformed(FailureCode::INVALID_ONION_KEY))?;
        let secret_key = SecretKey::from_byte_array(&node_key.secret.secret_bytes())
            .expect("both versions of secp256k1 accept the same keys");
        let (payload, next) = packet
            .peel(
                &secret_key,
                Some(payment_hash),
                &CONTEXT,
                payload::read_size,
            )
            .map_err(|error| match error {
                fiber_sphinx::SphinxError::HmacMismatch => {
                    PeelError::Malformed(FailureCode::INVALID_ONION_HMAC)
                }
                _ => PeelError::Payload(payload::build_failure(0)),
            })?;
        let payload = HopPayload::decode(&payload, next.hmac == [0; 32]).map_err(|failure| {
            PeelError::Payload(match failure.code.is_bad_onion() {
                true => Failure::with_data(failure.code, self.compute_hash()),
                false => failure,
            })
        })?;
        Ok(match payload {
            HopPayload::Forward(payload) => PeeledOnion::Forward(payload, Self::from_sphinx(next)),
            HopPayload::Final(payload) => PeeledOnion::Final(payload),
        })
    }

    fn from_sphinx(packet: fiber_sphinx::OnionPacket) -> Self {
        let bytes = packet.into_bytes().try_into();
        Self(Arc::new(
            bytes.expect("hop_payloads has PAYLOADS_SIZE bytes"),
        ))
    }
}

impl PeeledOnion {
    /// Returns `outgoing_cltv_value`.
    pub fn get_cltv_expiry(&self) -> u32 {
        match self {
            Self::Forward(payload, _) => payload.cltv_expiry,
            Self::Final(payload) => payload.cltv_expiry,
        }
    }
}

impl fmt::Debug for OnionPacket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "OnionPacket({})",
            sha256::Hash::hash(&self.0[..])
        )
    }
}

impl Field for OnionPacket {
    fn write(&self, output: &mut Vec<u8>) {
        self.0.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Field::read(input).map(|bytes| Self(Arc::new(bytes)))
    }
}

impl BorshSerialize for OnionPacket {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0[..])
    }
}

impl BorshDeserialize for OnionPacket {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(|bytes| Self(Arc::new(bytes)))
    }
}

fn convert_point(point: &Point) -> PublicKey {
    PublicKey::from_byte_array_uncompressed(&point.0.serialize_uncompressed())
        .expect("both versions of secp256k1 accept the same points")
}
