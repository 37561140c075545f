//! `Reserve`, `Open` and `Ready`.

use std::sync::Arc;

use bitcoin::Amount;
use lnquorum_channel::{
    ChannelContext, ChannelParameters, CommitmentFormat, PartyConfig, PartyKeys, Side,
};
use lnquorum_crypto::{KeyKind, MusigContext, Point, SlotKeys};

use super::fees::check_feerate;
use super::{CryptographicCheck, Draft, Effects, LinkCheck, RuleSet, get_channel, require_phase};
use crate::spend::MAX_SPEND_INPUT_COUNT;
use crate::{
    AdminOperation, Channel, ChannelExtension, ChannelSetup, Cluster, FundingTerms, Limits,
    Opening, PAYMENT_SLOT, Phase, Refusal, RemoteSecret, Reservation, Rule, Slot, SlotState,
    Violation,
};

/// The lowest dust limit that BOLT 2 allows.
const MIN_DUST_LIMIT_SAT: u64 = 354;

/// Returns the funding key and the basepoints of a slot.
pub fn get_party_keys(keys: &SlotKeys) -> PartyKeys {
    let get_key = |kind| keys.get_public_key(kind);
    PartyKeys {
        funding_key: get_key(KeyKind::Funding),
        revocation_basepoint: get_key(KeyKind::Revocation),
        payment_basepoint: get_key(KeyKind::Payment),
        delayed_payment_basepoint: get_key(KeyKind::DelayedPayment),
        htlc_basepoint: get_key(KeyKind::Htlc),
    }
}

pub(super) fn check_slot_count(limits: &Limits, slot: Slot) -> Result<(), Violation> {
    Rule::KeySlot.require_at_most(
        "slot count",
        u64::from(slot) + 1,
        limits.max_slot_count.into(),
    )
}

/// `Reserve`: the share points of all N devices lie on one polynomial, which K honest ones fix.
pub(super) fn reserve_slot(
    cluster: &Cluster,
    limits: &Limits,
    slot: Slot,
    reservation: &Reservation,
) -> Result<(SlotState, Effects), Refusal> {
    check_slot_count(limits, slot)?;
    Rule::KeySlot.require_equal(
        "statement count",
        reservation.share_points.len(),
        cluster.threshold().n().into(),
    )?;
    let mut share_points = Vec::new();
    for (device, attested) in (0..).zip(&reservation.share_points) {
        Rule::KeySlot.require_equal("statement of device", attested.vote.voter, device)?;
        Rule::KeySlot.require_equal("statement for slot", attested.statement.slot, slot)?;
        cluster.verify_attested(attested)?;
        share_points.push(attested.statement.points.clone());
    }
    let mut effects = Effects::default();
    effects.link_checks.push(LinkCheck::SlotCount);
    for (number, proposal) in (0..).zip(&reservation.points) {
        Rule::CommitmentPoint.require_equal("point number", proposal.point.number, number)?;
        effects
            .cryptographic_checks
            .push(CryptographicCheck::Point(proposal.clone()));
    }
    let state = SlotState {
        slot,
        sequence: 0,
        settings_version: 0,
        keys: Arc::new(SlotKeys::from_share_points(
            cluster.threshold(),
            slot,
            &share_points,
        )?),
        nonce_salt: reservation.nonce_salt,
        revoked_count: 0,
        points: reservation
            .points
            .iter()
            .map(|proposal| proposal.point.clone())
            .collect(),
        earlier_point: None,
        budgets: Vec::new(),
        fee_output_plan: None,
        channel: None,
        payments: Default::default(),
    };
    Ok((state, effects))
}

impl Draft<'_> {
    /// `Open`: a slot serves one funding outpoint, ever.
    pub(super) fn open_channel(&mut self, opening: &Opening) -> Result<(), Refusal> {
        let slot = self.state.slot;
        let is_unused = self.state.channel.is_none() && slot != PAYMENT_SLOT;
        Rule::KeySlot.require(
            is_unused,
            "a slot without a channel",
            format_args!("used slot {slot}"),
        )?;
        let format = CommitmentFormat::from_initial_feerate(opening.feerate_per_kw);
        // A stored step from before this limit must still replay.
        self.effects.link_checks.push(LinkCheck::Format(format));
        self.effects.link_checks.push(LinkCheck::RemoteFundingKey);
        let parameters = ChannelParameters {
            format,
            local_keys: get_party_keys(&self.state.keys),
            remote_keys: opening.remote_keys,
            local_config: opening.local_config,
            remote_config: opening.remote_config,
            funder: opening.funder,
            funding_outpoint: opening.funding_outpoint,
            funding_sat: opening.funding_sat,
        };
        let terms = OpeningParameters {
            funder: opening.funder,
            funding_sat: opening.funding_sat,
            push_msat: opening.push_msat,
            feerate_per_kw: opening.feerate_per_kw,
            local_config: opening.local_config,
            remote_config: opening.remote_config,
        };
        terms.check_under(self.limits, self.rules)?;
        if self.rules.has_format_5_checks() {
            (self.effects.link_checks).push(LinkCheck::OpeningTerms(Box::new(terms)));
        }
        let musig = MusigContext::new(
            parameters.local_keys.funding_key,
            parameters.remote_keys.funding_key,
        )?;
        let context = ChannelContext::new(parameters)?;
        let funding_msat = opening.funding_sat * 1000;
        let push_expires_at_s = self.check_push(opening)?;

        self.state.channel = Some(Channel {
            setup: Arc::new(ChannelSetup {
                peer_id: opening.peer_id,
                open_height: opening.open_height,
                context,
                musig,
                push_expires_at_s,
            }),
            phase: Phase::Opening,
            local_balance_msat: opening
                .funder
                .select(funding_msat - opening.push_msat, opening.push_msat),
            feerate_per_kw: opening.feerate_per_kw,
            fee_updates: Vec::new(),
            htlcs: Vec::new(),
            next_local_htlc_id: 0,
            next_remote_htlc_id: 0,
            local_versions: Vec::new(),
            next_remote_number: 0,
            history: Default::default(),
            last_remote_secret: RemoteSecret([0; 32]),
            remote_points: vec![opening.remote_point],
            replaced_numbers: None,
            replaced_htlcs: Vec::new(),
            offer_ids: Default::default(),
            revoked_after_signing: false,
            funding_terms: None,
            extension: ChannelExtension {
                has_funding_timelock: opening.funder == Side::Local
                    && self.rules != RuleSet::Format2,
                ..Default::default()
            },
        });
        Ok(())
    }

    /// Returns the expiry of the approval that a push to the peer needs.
    fn check_push(&self, opening: &Opening) -> Result<Option<u64>, Refusal> {
        if opening.funder == Side::Remote {
            return Ok(None);
        }
        let approval = opening.push_approval.as_ref();
        let approved_msat = match approval
            .map(|approval| self.verify_approval(approval))
            .transpose()?
        {
            Some(&AdminOperation::Push { slot, amount_msat }) if slot == self.state.slot => {
                amount_msat
            }
            _ => 0,
        };
        Rule::OpenPush.require_at_most("push_msat", opening.push_msat, approved_msat)?;
        Ok(approval.map(|approval| approval.proposal.expires_at_s))
    }

    /// `Ready`: both commitments 0 exist.
    pub(super) fn mark_ready(&mut self, remote_point: Point) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        require_phase(channel, Phase::Opening)?;
        require_initial_commitments(channel)?;
        channel.remote_points.push(remote_point);
        channel.phase = Phase::Ready;
        channel.funding_terms = None;
        Ok(())
    }

    pub(super) fn set_funding_terms(&mut self, terms: &Arc<FundingTerms>) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        require_phase(channel, Phase::Opening)?;
        Rule::Funding.require(
            channel.parameters().funder == Side::Local,
            "a channel that we fund",
            "one that the peer funds",
        )?;
        Rule::Funding.require_within(
            "input count",
            terms.inputs.len(),
            1..=MAX_SPEND_INPUT_COUNT,
        )?;
        channel.funding_terms = Some(terms.clone());
        Ok(())
    }
}

/// Requires both commitments 0 of a channel in [`Phase::Opening`].
pub(super) fn require_initial_commitments(channel: &Channel) -> Result<(), Violation> {
    let commitment_count = channel.local_versions.len() as u64 + channel.next_remote_number;
    Rule::CommitmentOrder.require_equal("initial commitments", commitment_count, 2)
}

/// The amounts and limits of `open_channel` and `accept_channel`.
#[derive(Clone, Copy, Debug)]
pub struct OpeningParameters {
    /// Who funds the channel.
    pub funder: Side,
    /// The capacity.
    pub funding_sat: u64,
    /// What the funder gives to the other party.
    pub push_msat: u64,
    /// The feerate of both commitments 0, which also selects the commitment format.
    pub feerate_per_kw: u32,
    /// What we send.
    pub local_config: PartyConfig,
    /// What the peer sends.
    pub remote_config: PartyConfig,
}

impl Limits {
    /// Requires that a new channel may have `format`.
    pub fn check_format(&self, format: CommitmentFormat) -> Result<(), Violation> {
        Rule::OpenParameters.require(
            format == CommitmentFormat::ZeroFee || self.allow_anchor_channels,
            format_args!(
                "{} with feerate_per_kw 0, unless allow_anchor_channels is set",
                CommitmentFormat::ZeroFee
            ),
            format,
        )
    }
}

impl OpeningParameters {
    fn get_format(&self) -> CommitmentFormat {
        CommitmentFormat::from_initial_feerate(self.feerate_per_kw)
    }

    /// Checks the terms against `limits` and BOLT 2.
    pub fn check(&self, limits: &Limits) -> Result<(), Violation> {
        limits.check_format(self.get_format())?;
        self.check_under(limits, RuleSet::Current)
    }

    fn check_under(&self, limits: &Limits, rules: RuleSet) -> Result<(), Violation> {
        let rule = Rule::OpenParameters;
        rule.require_within(
            "funding_sat",
            self.funding_sat,
            1..=Amount::MAX_MONEY.to_sat(),
        )?;
        self.check_config(limits, &self.local_config)?;
        self.check_config(limits, &self.remote_config)?;
        let format = self.get_format();
        if format.has_commitment_fee() {
            check_feerate(limits, self.funder, self.feerate_per_kw)?;
        }

        let funding_msat = self.funding_sat.saturating_mul(1000);
        rule.require_at_most("push_msat", self.push_msat, funding_msat)?;
        let funder_sat = funding_msat.saturating_sub(self.push_msat) / 1000;
        let cost_sat = format.compute_funder_cost_sat(self.feerate_per_kw, 0);
        rule.require_at_least("funder's sat", funder_sat, cost_sat)?;
        if rules == RuleSet::Format2 {
            return Ok(());
        }
        // An output of a party that keeps its reserve is then never trimmed.
        let (local, remote) = (&self.local_config, &self.remote_config);
        rule.require_at_least(
            "channel_reserve_sat",
            local.channel_reserve_sat.min(remote.channel_reserve_sat),
            local.dust_limit_sat.max(remote.dust_limit_sat),
        )?;
        // Each party's reserve is in the other party's configuration.
        let (funder_config, fundee_config) = self.funder.select((local, remote), (remote, local));
        let (funder_sat, fundee_sat) = (funder_sat.saturating_sub(cost_sat), self.push_msat / 1000);
        rule.require(
            funder_sat > fundee_config.channel_reserve_sat
                || fundee_sat > funder_config.channel_reserve_sat,
            "an initial balance above its channel_reserve_sat",
            format_args!("{funder_sat} and {fundee_sat} sat"),
        )
    }

    fn check_config(&self, limits: &Limits, config: &PartyConfig) -> Result<(), Violation> {
        let delays = limits.min_contest_delay_blocks..=limits.max_contest_delay_blocks;
        Rule::OpenContestDelay.require_within("to_self_delay", config.to_self_delay, delays)?;
        let rule = Rule::OpenParameters;
        rule.require_within(
            "dust_limit_sat",
            config.dust_limit_sat,
            MIN_DUST_LIMIT_SAT..=limits.max_dust_limit_sat,
        )?;
        rule.require_at_most(
            "htlc_minimum in sat",
            config.htlc_minimum_msat.div_ceil(1000),
            limits.max_dust_limit_sat,
        )?;
        rule.require_within(
            "max_accepted_htlcs",
            config.max_accepted_htlcs,
            1..=self.get_format().get_max_htlc_count(),
        )?;
        let max_reserve_sat =
            (self.funding_sat / 100).saturating_mul(limits.max_reserve_percent.into());
        let reserves = MIN_DUST_LIMIT_SAT..=max_reserve_sat.max(limits.max_dust_limit_sat);
        rule.require_within("channel_reserve_sat", config.channel_reserve_sat, reserves)
    }
}
