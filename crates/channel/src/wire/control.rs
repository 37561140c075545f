//! BOLT 1 setup and control messages.

use bitcoin::constants::ChainHash;

use super::{
    ChannelId, Features, WireError,
    encoding::{Field, Remainder},
    tlv::{TlvStream, write_required},
};

const NETWORKS_TLV: u64 = 1;
/// A `ping` that asks for this many bytes or more gets no `pong`.
const UNANSWERED_PONG_SIZE: u16 = 65532;

/// `init`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Init {
    /// The union of `globalfeatures` and `features`.
    pub features: Features,
    /// Empty if the record is absent.
    pub networks: Vec<ChainHash>,
}

/// `error`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrorMessage {
    pub channel_id: ChannelId,
    pub data: Vec<u8>,
}

/// `warning`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Warning {
    pub channel_id: ChannelId,
    pub data: Vec<u8>,
}

/// `ping`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ping {
    pub num_pong_bytes: u16,
    pub ignored: Vec<u8>,
}

/// `pong`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pong {
    pub ignored: Vec<u8>,
}

impl Init {
    /// Returns the `init` of a node on `network` with the supported features.
    pub fn new(network: ChainHash) -> Self {
        Self {
            features: Features::build_init_features(),
            networks: vec![network],
        }
    }
}

impl Ping {
    /// Returns the reply, or `None` if BOLT 1 requires the `ping` to be ignored.
    pub fn build_pong(&self) -> Option<Pong> {
        (self.num_pong_bytes < UNANSWERED_PONG_SIZE).then(|| Pong {
            ignored: vec![0; self.num_pong_bytes.into()],
        })
    }
}

impl Field for Init {
    fn write(&self, output: &mut Vec<u8>) {
        (Vec::<u8>::new(), self.features.to_bytes()).write(output);
        if !self.networks.is_empty() {
            write_required(NETWORKS_TLV, &Remainder(self.networks.clone()), output);
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let (global_features, features): (Vec<u8>, Vec<u8>) = Field::read(input)?;
        let mut records = TlvStream::read(input)?;
        let message = Self {
            features: Features::from_bytes(&global_features)
                .merge(&Features::from_bytes(&features)),
            networks: records
                .take_optional(NETWORKS_TLV)?
                .map_or_else(Vec::new, |Remainder(networks)| networks),
        };
        records.finish().map(|()| message)
    }
}

impl_message_field!(ErrorMessage { channel_id, data });
impl_message_field!(Warning { channel_id, data });
impl_message_field!(Ping {
    num_pong_bytes,
    ignored
});
impl_message_field!(Pong { ignored });
