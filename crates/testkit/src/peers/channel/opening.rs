//! Channel establishment in both roles, up to `channel_ready`.

use std::sync::Arc;

use bitcoin::constants::ChainHash;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use lnquorum_channel::wire::{
    AcceptChannel, ChannelId, ChannelReady, Features, FundingCreated, FundingSigned, OpenChannel,
    PartialSignatureWithNonce, PublicNonceBytes,
};
use lnquorum_channel::{
    ChannelContext, ChannelParameters, CommitmentFormat, FundingKey, PartyConfig, PartyKeys, Side,
};
use lnquorum_crypto::Point;
use secp256k1::musig::PublicNonce;

use super::update_log::CommitmentState;
use super::{LocalCommitment, Outbox, PeerChannel, Violation, ensure};
use crate::peers::DUST_LIMIT_SAT;
use crate::peers::keys::{ChannelKeys, NonceIndex};
use crate::peers::{ChannelEvent, FEERATE_PER_KW, PeerOptions, compute_reserve_sat};

const CONTEST_DELAY_BLOCKS: u16 = 144;
const MINIMUM_DEPTH: u32 = 3;

/// A channel that has no funding outpoint yet.
pub struct Negotiation {
    temporary_id: ChannelId,
    /// Present if and only if the peer is the funder.
    request_id: Option<u32>,
    keys: ChannelKeys,
    options: PeerOptions,
    format: CommitmentFormat,
    local_nonce: (NonceIndex, PublicNonce),
    funding_sat: u64,
    push_msat: u64,
    feerate_per_kw: u32,
    remote: Option<RemoteParameters>,
}

/// What the node sent in `open_channel` or `accept_channel`.
struct RemoteParameters {
    config: PartyConfig,
    keys: PartyKeys,
    first_point: Point,
    nonce: PublicNonce,
    minimum_depth: u32,
}

impl Negotiation {
    /// Starts a channel that the peer funds.
    pub fn open_channel(
        mut keys: ChannelKeys,
        options: PeerOptions,
        format: CommitmentFormat,
        request_id: u32,
        funding_sat: u64,
        push_msat: u64,
    ) -> (Self, OpenChannel) {
        let local_nonce = keys.generate_nonce();
        let feerate_per_kw = if format.has_commitment_fee() {
            FEERATE_PER_KW
        } else {
            0
        };
        let message = OpenChannel {
            chain_hash: ChainHash::REGTEST,
            temporary_channel_id: keys.derive_temporary_id(),
            funding_sat,
            push_msat,
            feerate_per_kw,
            config: build_config(format, funding_sat),
            keys: keys.public_keys,
            first_per_commitment_point: keys.derive_commitment_point(0),
            channel_flags: 0,
            upfront_shutdown_script: ScriptBuf::new(),
            channel_type: Some(Features::build_channel_type(format)),
            next_local_nonce: Some(local_nonce.1.serialize()),
        };
        let negotiation = Self {
            temporary_id: message.temporary_channel_id,
            request_id: Some(request_id),
            keys,
            options,
            format,
            local_nonce,
            funding_sat,
            push_msat,
            feerate_per_kw,
            remote: None,
        };
        (negotiation, message)
    }

    /// Accepts a channel that the node funds.
    pub fn accept_channel(
        mut keys: ChannelKeys,
        options: PeerOptions,
        format: CommitmentFormat,
        open: &OpenChannel,
    ) -> Result<(Self, AcceptChannel), Violation> {
        ensure(
            open.chain_hash == ChainHash::REGTEST,
            "chain_hash is not regtest",
        )?;
        let local_nonce = keys.generate_nonce();
        let message = AcceptChannel {
            temporary_channel_id: open.temporary_channel_id,
            minimum_depth: MINIMUM_DEPTH,
            config: build_config(format, open.funding_sat),
            keys: keys.public_keys,
            first_per_commitment_point: keys.derive_commitment_point(0),
            upfront_shutdown_script: ScriptBuf::new(),
            channel_type: Some(Features::build_channel_type(format)),
            next_local_nonce: Some(local_nonce.1.serialize()),
        };
        let negotiation = Self {
            temporary_id: open.temporary_channel_id,
            request_id: None,
            keys,
            options,
            format,
            local_nonce,
            funding_sat: open.funding_sat,
            push_msat: open.push_msat,
            feerate_per_kw: open.feerate_per_kw,
            remote: Some(RemoteParameters {
                config: open.config,
                keys: open.keys,
                first_point: open.first_per_commitment_point,
                nonce: parse_opening_nonce(format, &open.channel_type, &open.next_local_nonce)?,
                minimum_depth: MINIMUM_DEPTH,
            }),
        };
        Ok((negotiation, message))
    }

    pub fn get_request_id(&self) -> Option<u32> {
        self.request_id
    }

    /// Records the node's terms, and returns the output to fund.
    pub fn handle_accept(&mut self, accept: &AcceptChannel) -> Result<TxOut, Violation> {
        ensure(self.remote.is_none(), "unexpected accept_channel")?;
        self.remote = Some(RemoteParameters {
            config: accept.config,
            keys: accept.keys,
            first_point: accept.first_per_commitment_point,
            nonce: parse_opening_nonce(
                self.format,
                &accept.channel_type,
                &accept.next_local_nonce,
            )?,
            minimum_depth: accept.minimum_depth,
        });
        let key = FundingKey::new(&self.keys.public_keys.funding_key, &accept.keys.funding_key)?;
        Ok(TxOut {
            value: Amount::from_sat(self.funding_sat),
            script_pubkey: key.build_script_pubkey(),
        })
    }

    /// As funder, sends `funding_created` for `outpoint`.
    pub fn fund_channel(
        self,
        outpoint: OutPoint,
        outbox: &mut Outbox,
    ) -> Result<PeerChannel, Violation> {
        let temporary_channel_id = self.temporary_id;
        let mut channel = self.into_channel(outpoint)?;
        let message = FundingCreated {
            temporary_channel_id,
            funding_txid: outpoint.txid,
            funding_output_index: u16::try_from(outpoint.vout)
                .map_err(|_| Violation("the funding output index exceeds 16 bits".into()))?,
            signature: channel.sign_first_commitment()?,
        };
        outbox.messages.push(message.into());
        Ok(channel)
    }

    /// As fundee, verifies `funding_created` and sends `funding_signed`.
    pub fn handle_funding_created(
        self,
        created: &FundingCreated,
        outbox: &mut Outbox,
    ) -> Result<PeerChannel, Violation> {
        ensure(
            self.request_id.is_none(),
            "funding_created was sent by the fundee",
        )?;
        let mut channel = self.into_channel(created.get_funding_outpoint())?;
        let signature = channel.sign_first_commitment()?;
        channel.accept_first_commitment(&created.signature, outbox)?;
        outbox.messages.push(
            FundingSigned {
                channel_id: channel.id,
                signature,
            }
            .into(),
        );
        Ok(channel)
    }

    fn into_channel(self, funding_outpoint: OutPoint) -> Result<PeerChannel, Violation> {
        let remote = self
            .remote
            .ok_or(Violation("accept_channel is outstanding".into()))?;
        let funder = if self.request_id.is_some() {
            Side::Local
        } else {
            Side::Remote
        };
        let funder_msat = (self.funding_sat.checked_mul(1000))
            .and_then(|funding_msat| funding_msat.checked_sub(self.push_msat))
            .ok_or(Violation("push_msat exceeds the funding amount".into()))?;
        let state = CommitmentState {
            number: 0,
            local_update_count: 0,
            remote_update_count: 0,
            feerate_per_kw: self.feerate_per_kw,
            local_balance_msat: funder.select(funder_msat, self.push_msat),
            remote_balance_msat: funder.select(self.push_msat, funder_msat),
            htlcs: Vec::new(),
        };
        let funding_key =
            FundingKey::new(&self.keys.public_keys.funding_key, &remote.keys.funding_key)?;
        Ok(PeerChannel {
            id: ChannelId::from_funding_outpoint(&funding_outpoint),
            context: ChannelContext::new(ChannelParameters {
                format: self.format,
                local_keys: self.keys.public_keys,
                remote_keys: remote.keys,
                local_config: build_config(self.format, self.funding_sat),
                remote_config: remote.config,
                funder,
                funding_outpoint,
                funding_sat: self.funding_sat,
            })?,
            key_cache: funding_key.build_key_agg_cache()?,
            keys: self.keys,
            options: self.options,
            request_id: self.request_id,
            minimum_depth: remote.minimum_depth,
            is_confirmed: false,
            is_synchronized: true,
            is_abandoned: false,
            local: Arc::new(LocalCommitment {
                state: state.clone(),
                nonce: self.local_nonce.0,
                remote_signature: None,
                htlc_signatures: Vec::new(),
            }),
            local_nonce: self.local_nonce,
            old_commitments: Default::default(),
            remote: state,
            remote_point: remote.first_point,
            remote_pending: None,
            remote_next_point: None,
            remote_nonce: Some(remote.nonce),
            remote_secrets: Vec::new(),
            is_revocation_last: false,
            local_log: Default::default(),
            remote_log: Default::default(),
            next_local_htlc_id: 0,
            next_remote_htlc_id: 0,
            instructions: Default::default(),
            onions: Arc::default(),
            onion_keys: Default::default(),
            unresolved_htlcs: Vec::new(),
            closing: Default::default(),
            misbehavior: None,
            verified_htlc_signature_count: 0,
        })
    }
}

impl PeerChannel {
    pub fn get_minimum_depth(&self) -> u32 {
        self.minimum_depth
    }

    /// Sends `channel_ready`, because the funding transaction has reached the minimum depth.
    pub fn confirm_funding(&mut self, outbox: &mut Outbox) {
        self.is_confirmed = true;
        // The faucet can confirm the output before `funding_signed`, which replaces the nonce.
        let has_commitment = self.local.remote_signature.is_some();
        if self.is_synchronized && !self.is_abandoned && has_commitment {
            self.send_channel_ready(outbox);
            self.report_if_usable(0, outbox);
        }
    }

    pub(super) fn accept_first_commitment(
        &mut self,
        signature: &PartialSignatureWithNonce,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(
            self.local.remote_signature.is_none(),
            "the first commitment is already signed",
        )?;
        self.local = self.verify_commitment(self.local.state.clone(), signature, Vec::new())?;
        let (request_id, funding_outpoint) = (self.request_id, self.get_funding_outpoint());
        self.report_event(
            ChannelEvent::Funded {
                request_id,
                funding_outpoint,
            },
            outbox,
        );
        if self.is_confirmed {
            self.confirm_funding(outbox);
        }
        Ok(())
    }

    pub(super) fn handle_channel_ready(
        &mut self,
        ready: &ChannelReady,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let is_expected = |alias| alias == self.derive_node_alias();
        ensure(
            ready.alias.is_none_or(is_expected),
            "the alias is not the derived one",
        )?;
        // BOLT 2 has the receiver ignore a retransmission.
        if self.remote_next_point.is_none() {
            self.remote_next_point = Some(ready.second_per_commitment_point);
            self.remote_nonce = Some(PublicNonce::from_byte_array(&ready.next_local_nonce)?);
            self.report_if_usable(0, outbox);
        }
        Ok(())
    }

    pub(super) fn send_channel_ready(&self, outbox: &mut Outbox) {
        let message = ChannelReady {
            channel_id: self.id,
            second_per_commitment_point: self.keys.derive_commitment_point(1),
            alias: None,
            next_local_nonce: self.local_nonce.1.serialize(),
        };
        outbox.messages.push(message.into());
    }

    pub(super) fn report_if_usable(&self, stored_secret_count: u64, outbox: &mut Outbox) {
        if self.can_update() {
            self.report_event(
                ChannelEvent::Usable {
                    stored_secret_count,
                },
                outbox,
            );
        }
    }

    fn sign_first_commitment(&mut self) -> Result<PartialSignatureWithNonce, Violation> {
        let commitment = self.build_commitment(Side::Remote, &self.remote, self.remote_point)?;
        self.sign_remote_commitment(&commitment)
    }
}

fn build_config(format: CommitmentFormat, funding_sat: u64) -> PartyConfig {
    PartyConfig {
        dust_limit_sat: DUST_LIMIT_SAT,
        to_self_delay: CONTEST_DELAY_BLOCKS,
        channel_reserve_sat: compute_reserve_sat(funding_sat),
        max_accepted_htlcs: format.get_max_htlc_count(),
        max_htlc_value_in_flight_msat: funding_sat.saturating_mul(1000),
        htlc_minimum_msat: 1,
    }
}

fn parse_opening_nonce(
    format: CommitmentFormat,
    channel_type: &Option<Features>,
    nonce: &Option<PublicNonceBytes>,
) -> Result<PublicNonce, Violation> {
    ensure(
        *channel_type == Some(Features::build_channel_type(format)),
        "unsupported channel_type",
    )?;
    let nonce = nonce
        .as_ref()
        .ok_or(Violation("next_local_nonce is absent".into()))?;
    Ok(PublicNonce::from_byte_array(nonce)?)
}
