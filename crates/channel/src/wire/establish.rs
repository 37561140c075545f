//! Messages of channel establishment, version 1.

use bitcoin::{OutPoint, ScriptBuf, Txid, constants::ChainHash};
use lnquorum_crypto::Point;

use super::{
    ChannelId, Features, PartialSignatureWithNonce, PublicNonceBytes, ShortChannelId, WireError,
    encoding::{Field, Remainder, ZeroSignature},
    tlv::{TlvStream, write_optional, write_required},
};
use crate::{PartyConfig, PartyKeys};

/// `open_channel`. The TLV fields are optional, so that a request for another channel type decodes
/// and can be answered with `error`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenChannel {
    pub chain_hash: ChainHash,
    pub temporary_channel_id: ChannelId,
    pub funding_sat: u64,
    pub push_msat: u64,
    pub feerate_per_kw: u32,
    pub config: PartyConfig,
    pub keys: PartyKeys,
    pub first_per_commitment_point: Point,
    /// 0 for a taproot channel, which cannot be announced.
    pub channel_flags: u8,
    /// Empty if there is none.
    pub upfront_shutdown_script: ScriptBuf,
    pub channel_type: Option<Features>,
    pub next_local_nonce: Option<PublicNonceBytes>,
}

/// `accept_channel`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptChannel {
    pub temporary_channel_id: ChannelId,
    pub minimum_depth: u32,
    pub config: PartyConfig,
    pub keys: PartyKeys,
    pub first_per_commitment_point: Point,
    /// Empty if there is none.
    pub upfront_shutdown_script: ScriptBuf,
    pub channel_type: Option<Features>,
    pub next_local_nonce: Option<PublicNonceBytes>,
}

/// `funding_created`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FundingCreated {
    pub temporary_channel_id: ChannelId,
    pub funding_txid: Txid,
    pub funding_output_index: u16,
    pub signature: PartialSignatureWithNonce,
}

/// `funding_signed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FundingSigned {
    pub channel_id: ChannelId,
    pub signature: PartialSignatureWithNonce,
}

/// `channel_ready`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelReady {
    pub channel_id: ChannelId,
    pub second_per_commitment_point: Point,
    /// The id under which the sender forwards over this channel.
    pub alias: Option<ShortChannelId>,
    pub next_local_nonce: PublicNonceBytes,
}

impl FundingCreated {
    /// Returns the funding txid and output index as an outpoint.
    pub fn get_funding_outpoint(&self) -> OutPoint {
        OutPoint::new(self.funding_txid, self.funding_output_index.into())
    }
}

impl Field for OpenChannel {
    fn write(&self, output: &mut Vec<u8>) {
        (self.chain_hash, self.temporary_channel_id).write(output);
        (self.funding_sat, self.push_msat).write(output);
        write_config(&self.config, self.feerate_per_kw, output);
        (self.keys, self.first_per_commitment_point).write(output);
        self.channel_flags.write(output);
        write_opening_records(
            &self.upfront_shutdown_script,
            &self.channel_type,
            &self.next_local_nonce,
            output,
        );
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let (chain_hash, temporary_channel_id) = Field::read(input)?;
        let (funding_sat, push_msat) = Field::read(input)?;
        let (config, feerate_per_kw) = read_config(input)?;
        let (keys, first_per_commitment_point) = Field::read(input)?;
        let channel_flags = Field::read(input)?;
        let (upfront_shutdown_script, channel_type, next_local_nonce) =
            read_opening_records(input)?;
        Ok(Self {
            chain_hash,
            temporary_channel_id,
            funding_sat,
            push_msat,
            feerate_per_kw,
            config,
            keys,
            first_per_commitment_point,
            channel_flags,
            upfront_shutdown_script,
            channel_type,
            next_local_nonce,
        })
    }
}

impl Field for AcceptChannel {
    fn write(&self, output: &mut Vec<u8>) {
        self.temporary_channel_id.write(output);
        write_config(&self.config, self.minimum_depth, output);
        (self.keys, self.first_per_commitment_point).write(output);
        write_opening_records(
            &self.upfront_shutdown_script,
            &self.channel_type,
            &self.next_local_nonce,
            output,
        );
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        let temporary_channel_id = Field::read(input)?;
        let (config, minimum_depth) = read_config(input)?;
        let (keys, first_per_commitment_point) = Field::read(input)?;
        let (upfront_shutdown_script, channel_type, next_local_nonce) =
            read_opening_records(input)?;
        Ok(Self {
            temporary_channel_id,
            minimum_depth,
            config,
            keys,
            first_per_commitment_point,
            upfront_shutdown_script,
            channel_type,
            next_local_nonce,
        })
    }
}

impl_message_field!(FundingCreated { temporary_channel_id, funding_txid, funding_output_index + ZeroSignature }, 2 => required signature);
impl_message_field!(FundingSigned { channel_id + ZeroSignature }, 2 => required signature);
impl_message_field!(ChannelReady { channel_id, second_per_commitment_point }, 1 => optional alias, 4 => required next_local_nonce);

/// Both opening messages have one `u32` inside their limits: the feerate or the minimum depth.
fn write_config(config: &PartyConfig, embedded_field: u32, output: &mut Vec<u8>) {
    (config.dust_limit_sat, config.max_htlc_value_in_flight_msat).write(output);
    (config.channel_reserve_sat, config.htlc_minimum_msat).write(output);
    embedded_field.write(output);
    (config.to_self_delay, config.max_accepted_htlcs).write(output);
}

fn read_config(input: &mut &[u8]) -> Result<(PartyConfig, u32), WireError> {
    let (dust_limit_sat, max_htlc_value_in_flight_msat) = Field::read(input)?;
    let (channel_reserve_sat, htlc_minimum_msat) = Field::read(input)?;
    let embedded_field = Field::read(input)?;
    let (to_self_delay, max_accepted_htlcs) = Field::read(input)?;
    let config = PartyConfig {
        dust_limit_sat,
        to_self_delay,
        channel_reserve_sat,
        max_accepted_htlcs,
        max_htlc_value_in_flight_msat,
        htlc_minimum_msat,
    };
    Ok((config, embedded_field))
}

fn write_opening_records(
    shutdown_script: &ScriptBuf,
    channel_type: &Option<Features>,
    nonce: &Option<PublicNonceBytes>,
    output: &mut Vec<u8>,
) {
    write_required(0, &Remainder(shutdown_script.to_bytes()), output);
    write_optional(1, channel_type, output);
    write_optional(4, nonce, output);
}

fn read_opening_records(
    input: &mut &[u8],
) -> Result<(ScriptBuf, Option<Features>, Option<PublicNonceBytes>), WireError> {
    let mut records = TlvStream::read(input)?;
    let shutdown_script = records
        .take_optional(0)?
        .map_or_else(ScriptBuf::new, |Remainder(bytes)| {
            ScriptBuf::from_bytes(bytes)
        });
    let values = (
        shutdown_script,
        records.take_optional(1)?,
        records.take_optional(4)?,
    );
    records.finish().map(|()| values)
}
