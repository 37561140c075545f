//! The encoding of a slot's state.
//!
//! Certificates sign that encoding. A channel whose [`ChannelExtension`] is the default therefore has
//! the encoding of a plain `Option`, as in the states of formats 1 and 2, and a state without budgets
//! has that of format 5.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Channel, ChannelExtension, SlotState};

const ABSENT_TAG: u8 = 0;
const PLAIN_TAG: u8 = 1;
const EXTENDED_TAG: u8 = 2;
const FUNDING_TERMS_TAG: u8 = 3;
/// Precedes the budgets and the plan of fee outputs, if the state has either. The channel's tag follows them.
const BUDGETS_TAG: u8 = 4;

/// The bits in the last byte of a [`ChannelExtension`]. Before format 6, that byte had only the first.
const FUNDING_TIMELOCK_BIT: u8 = 1;
const NO_MERGED_CHILD_BIT: u8 = 2;

macro_rules! define_state_encoding {
    ($($field:ident),*) => {
        impl BorshSerialize for SlotState {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$field.serialize(writer)?;)*
                if !self.budgets.is_empty() || self.fee_output_plan.is_some() {
                    (BUDGETS_TAG, &self.budgets, &self.fee_output_plan).serialize(writer)?;
                }
                serialize_channel(&self.channel, writer)?;
                self.payments.serialize(writer)
            }
        }

        impl BorshDeserialize for SlotState {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                $(let $field = BorshDeserialize::deserialize_reader(reader)?;)*
                let (mut budgets, mut fee_output_plan) = (Vec::new(), None);
                let mut tag = u8::deserialize_reader(reader)?;
                if tag == BUDGETS_TAG {
                    (budgets, fee_output_plan, tag) = BorshDeserialize::deserialize_reader(reader)?;
                    if budgets.is_empty() && fee_output_plan.is_none() {
                        return Err(build_error(format!("tag {BUDGETS_TAG} without a budget or a plan")));
                    }
                }
                Ok(Self {
                    $($field,)*
                    budgets,
                    fee_output_plan,
                    channel: deserialize_channel(tag, reader)?,
                    payments: BorshDeserialize::deserialize_reader(reader)?,
                })
            }
        }
    };
}

define_state_encoding!(
    slot,
    sequence,
    settings_version,
    keys,
    nonce_salt,
    revoked_count,
    points,
    earlier_point
);

impl BorshSerialize for ChannelExtension {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (u8::from(self.has_funding_timelock) * FUNDING_TIMELOCK_BIT)
            | (u8::from(self.has_no_merged_child) * NO_MERGED_CHILD_BIT);
        (self.peak_fee_exposure_sat, self.has_sent_shutdown, flags).serialize(writer)
    }
}

impl BorshDeserialize for ChannelExtension {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (peak_fee_exposure_sat, has_sent_shutdown, flags): (_, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(FUNDING_TIMELOCK_BIT | NO_MERGED_CHILD_BIT) != 0 {
            return Err(build_error(format!("unknown channel flags {flags:#04x}")));
        }
        Ok(Self {
            peak_fee_exposure_sat,
            has_sent_shutdown,
            has_funding_timelock: flags & FUNDING_TIMELOCK_BIT != 0,
            has_no_merged_child: flags & NO_MERGED_CHILD_BIT != 0,
        })
    }
}

fn build_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn serialize_channel<W: Write>(channel: &Option<Channel>, writer: &mut W) -> io::Result<()> {
    let Some(channel) = channel else {
        return ABSENT_TAG.serialize(writer);
    };
    match &channel.funding_terms {
        Some(terms) => (FUNDING_TERMS_TAG, channel, channel.extension, terms).serialize(writer),
        None if channel.extension == ChannelExtension::default() => {
            (PLAIN_TAG, channel).serialize(writer)
        }
        None => (EXTENDED_TAG, channel, channel.extension).serialize(writer),
    }
}

fn deserialize_channel<R: Read>(tag: u8, reader: &mut R) -> io::Result<Option<Channel>> {
    match tag {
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
