//! The message enum, and the macro that gives a message struct its encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AcceptChannel, ChannelId, ChannelReady, ChannelReestablish, ChannelUpdate, ClosingComplete,
    ClosingSig, CommitmentSigned, ErrorMessage, FundingCreated, FundingSigned, Init, OpenChannel,
    Ping, Pong, RevokeAndAck, Shutdown, UpdateAddHtlc, UpdateFailHtlc, UpdateFailMalformedHtlc,
    UpdateFee, UpdateFulfillHtlc, Warning, WireError, encoding::Field,
};

/// The largest message, including its 2-byte type.
pub const MAX_MESSAGE_SIZE: usize = 65535;

/// The ignored even types of BOLT 7: `channel_announcement`,
/// `reply_short_channel_ids_end` and `reply_channel_range`. A peer may send gossip without asking.
const EVEN_GOSSIP_TYPES: [u16; 3] = [256, 262, 264];

/// Implements `Field` for a message from its wire layout: fixed fields in order, each optionally
/// followed by `+ ZeroSignature`, then `required`, `optional` or `defaulted` TLV records in
/// ascending order.
macro_rules! impl_message_field {
    ($name:ident { $($field:ident $(+ $padding:ident)?),* } $(, $tlv_type:literal => $presence:ident $tlv_field:ident)*) => {
        impl $crate::wire::encoding::Field for $name {
            fn write(&self, output: &mut Vec<u8>) {
                $(self.$field.write(output); $($padding.write(output);)?)*
                $(impl_message_field!(@write $presence)($tlv_type, &self.$tlv_field, output);)*
            }

            fn read(input: &mut &[u8]) -> Result<Self, $crate::wire::WireError> {
                $(let $field = Field::read(input)?; $($padding::read(input)?;)?)*
                #[allow(unused_mut, reason = "some messages have no known TLV type")]
                let mut records = $crate::wire::tlv::TlvStream::read(input)?;
                $(let $tlv_field = impl_message_field!(@read $presence)(&mut records, $tlv_type)?;)*
                records.finish()?;
                Ok(Self { $($field,)* $($tlv_field,)* })
            }
        }
    };
    (@write required) => { $crate::wire::tlv::write_required };
    (@write optional) => { $crate::wire::tlv::write_optional };
    (@write defaulted) => { $crate::wire::tlv::write_required };
    (@read defaulted) => { $crate::wire::tlv::TlvStream::take_or_default };
    (@read required) => { $crate::wire::tlv::TlvStream::take_required };
    (@read optional) => { $crate::wire::tlv::TlvStream::take_optional };
}

macro_rules! define_messages {
    ($($message_type:literal $name:literal => $variant:ident($body:ident),)*) => {
        /// A Lightning peer message.
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[allow(clippy::large_enum_variant, reason = "a message is moved a few times and rarely queued")]
        pub enum Message {
            $($variant($body),)*
            /// A message of an unknown odd type, or gossip, which the receiver ignores.
            Unknown { message_type: u16 },
        }

        impl Message {
            /// Returns the BOLT message type.
            pub fn get_type(&self) -> u16 {
                match self {
                    $(Self::$variant(_) => $message_type,)*
                    Self::Unknown { message_type } => *message_type,
                }
            }

            /// Returns the BOLT message name.
            pub fn get_name(&self) -> &'static str {
                match self {
                    $(Self::$variant(_) => $name,)*
                    Self::Unknown { .. } => "unknown",
                }
            }

            fn write_body(&self, output: &mut Vec<u8>) {
                match self {
                    $(Self::$variant(body) => body.write(output),)*
                    Self::Unknown { .. } => {}
                }
            }

            fn read_body(message_type: u16, input: &mut &[u8]) -> Result<Self, WireError> {
                match message_type {
                    $($message_type => Field::read(input).map(Self::$variant),)*
                    _ if message_type % 2 == 1 || EVEN_GOSSIP_TYPES.contains(&message_type) => {
                        Ok(Self::Unknown { message_type })
                    }
                    _ => Err(WireError::UnknownEvenMessage { message_type }),
                }
            }
        }

        $(
            impl From<$body> for Message {
                fn from(body: $body) -> Self {
                    Self::$variant(body)
                }
            }

            impl BorshSerialize for $body {
                fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                    Message::from(self.clone()).serialize(writer)
                }
            }

            impl BorshDeserialize for $body {
                fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                    match Message::deserialize_reader(reader)? {
                        Message::$variant(body) => Ok(body),
                        _ => Err(io::Error::new(io::ErrorKind::InvalidData, concat!("expected ", $name))),
                    }
                }
            }
        )*
    };
}

define_messages! {
    1 "warning" => Warning(Warning),
    16 "init" => Init(Init),
    17 "error" => Error(ErrorMessage),
    18 "ping" => Ping(Ping),
    19 "pong" => Pong(Pong),
    32 "open_channel" => OpenChannel(OpenChannel),
    33 "accept_channel" => AcceptChannel(AcceptChannel),
    34 "funding_created" => FundingCreated(FundingCreated),
    35 "funding_signed" => FundingSigned(FundingSigned),
    36 "channel_ready" => ChannelReady(ChannelReady),
    38 "shutdown" => Shutdown(Shutdown),
    40 "closing_complete" => ClosingComplete(ClosingComplete),
    41 "closing_sig" => ClosingSig(ClosingSig),
    128 "update_add_htlc" => UpdateAddHtlc(UpdateAddHtlc),
    130 "update_fulfill_htlc" => UpdateFulfillHtlc(UpdateFulfillHtlc),
    131 "update_fail_htlc" => UpdateFailHtlc(UpdateFailHtlc),
    132 "commitment_signed" => CommitmentSigned(CommitmentSigned),
    133 "revoke_and_ack" => RevokeAndAck(RevokeAndAck),
    134 "update_fee" => UpdateFee(UpdateFee),
    135 "update_fail_malformed_htlc" => UpdateFailMalformedHtlc(UpdateFailMalformedHtlc),
    136 "channel_reestablish" => ChannelReestablish(ChannelReestablish),
    258 "channel_update" => ChannelUpdate(ChannelUpdate),
}

impl Message {
    /// Returns the 2-byte type and the payload, with no length prefix.
    pub fn encode(&self) -> Result<Vec<u8>, WireError> {
        let mut output = Vec::with_capacity(256);
        self.get_type().write(&mut output);
        self.write_body(&mut output);
        check_size(&output)?;
        Ok(output)
    }

    /// Decodes one whole message from `bytes`.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, WireError> {
        check_size(bytes)?;
        let message_type = u16::read(&mut bytes)?;
        match Self::read_body(message_type, &mut bytes) {
            // A peer can relay the gossip of old nodes, which lacks `htlc_maximum_msat`.
            Err(_) if message_type == ChannelUpdate::TYPE => Ok(Self::Unknown { message_type }),
            result => result,
        }
    }

    /// Returns the channel that the message is about: the temporary id up to `funding_created`,
    /// and [`ChannelId::ALL`] for an `error` or `warning` about the whole connection.
    pub fn get_channel_id(&self) -> Option<ChannelId> {
        match self {
            Self::Init(_)
            | Self::Ping(_)
            | Self::Pong(_)
            | Self::ChannelUpdate(_)
            | Self::Unknown { .. } => None,
            Self::OpenChannel(OpenChannel {
                temporary_channel_id,
                ..
            })
            | Self::AcceptChannel(AcceptChannel {
                temporary_channel_id,
                ..
            })
            | Self::FundingCreated(FundingCreated {
                temporary_channel_id,
                ..
            }) => Some(*temporary_channel_id),
            Self::Warning(Warning { channel_id, .. })
            | Self::Error(ErrorMessage { channel_id, .. })
            | Self::FundingSigned(FundingSigned { channel_id, .. })
            | Self::ChannelReady(ChannelReady { channel_id, .. })
            | Self::Shutdown(Shutdown { channel_id, .. })
            | Self::ClosingComplete(ClosingComplete { channel_id, .. })
            | Self::ClosingSig(ClosingSig { channel_id, .. })
            | Self::UpdateAddHtlc(UpdateAddHtlc { channel_id, .. })
            | Self::UpdateFulfillHtlc(UpdateFulfillHtlc { channel_id, .. })
            | Self::UpdateFailHtlc(UpdateFailHtlc { channel_id, .. })
            | Self::CommitmentSigned(CommitmentSigned { channel_id, .. })
            | Self::RevokeAndAck(RevokeAndAck { channel_id, .. })
            | Self::UpdateFee(UpdateFee { channel_id, .. })
            | Self::UpdateFailMalformedHtlc(UpdateFailMalformedHtlc { channel_id, .. })
            | Self::ChannelReestablish(ChannelReestablish { channel_id, .. }) => Some(*channel_id),
        }
    }
}

impl BorshSerialize for Message {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.encode()?.serialize(writer)
    }
}

impl BorshDeserialize for Message {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::decode(&Vec::<u8>::deserialize_reader(reader)?)?)
    }
}

fn check_size(bytes: &[u8]) -> Result<(), WireError> {
    if bytes.len() > MAX_MESSAGE_SIZE {
        return Err(WireError::TooLong { size: bytes.len() });
    }
    Ok(())
}
