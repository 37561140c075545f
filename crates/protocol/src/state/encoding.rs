//! The encoding of a slot's channel.
//!
//! Certificates sign the encoding of a state. A channel whose [`ChannelExtension`] is the default
//! therefore has the encoding of a plain `Option`, as in the states of formats 1 and 2.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Channel, ChannelExtension};

const ABSENT_TAG: u8 = 0;
const PLAIN_TAG: u8 = 1;
const EXTENDED_TAG: u8 = 2;
const FUNDING_TERMS_TAG: u8 = 3;

pub(super) fn serialize_channel<W: Write>(
    channel: &Option<Channel>,
    writer: &mut W,
) -> io::Result<()> {
    match channel {
        None => ABSENT_TAG.serialize(writer),
        Some(channel) if let Some(terms) = &channel.funding_terms => {
            (FUNDING_TERMS_TAG, channel, channel.extension, terms).serialize(writer)
        }
        Some(channel) if channel.extension == ChannelExtension::default() => {
            (PLAIN_TAG, channel).serialize(writer)
        }
        Some(channel) => (EXTENDED_TAG, channel, channel.extension).serialize(writer),
    }
}

pub(super) fn deserialize_channel<R: Read>(reader: &mut R) -> io::Result<Option<Channel>> {
    let build_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    match u8::deserialize_reader(reader)? {
        ABSENT_TAG => Ok(None),
        PLAIN_TAG => Channel::deserialize_reader(reader).map(Some),
        EXTENDED_TAG => {
            let (channel, extension) = BorshDeserialize::deserialize_reader(reader)?;
            if extension == ChannelExtension::default() {
                return Err(build_error(format!(
                    "a channel with the default extension must have tag {PLAIN_TAG}"
                )));
            }
            Ok(Some(Channel {
                extension,
                ..channel
            }))
        }
        FUNDING_TERMS_TAG => {
            let (channel, extension, terms) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Some(Channel {
                extension,
                funding_terms: Some(terms),
                ..channel
            }))
        }
        tag => Err(build_error(format!("unknown channel tag {tag}"))),
    }
}
