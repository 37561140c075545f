//! BOLT 2 updates, and the limits on the commitment that they produce.

use bitcoin::absolute::LOCK_TIME_THRESHOLD;
use lnquorum_channel::{Htlc, Side, compute_payment_hash, is_htlc_trimmed};

use super::fees::{check_broadcastable, check_fee_update, check_feerate, check_funder_balance};
use super::{Draft, LinkCheck, RuleSet, get_channel, refuse_order};
use crate::{
    Backing, Channel, Fulfillment, Generation, HtlcRouting, Limits, LiveHtlc, OfferId, Outcome,
    PADDING_HTLC_PAYMENT_HASH, PaymentCircuit, Rule, Slot, Stage, Update, Violation, needs_budget,
};

/// The most used, released and fulfilled offer ids that a state lists when another one is taken.
const MAX_LISTED_OFFER_ID_COUNT: usize = 4096;

/// The most fee updates that are in flight.
const MAX_FEE_UPDATE_COUNT: usize = 64;

/// The most padding HTLCs that one commitment has.
pub const MAX_PADDING_HTLC_COUNT: usize = 2;

impl Limits {
    /// Returns how many padding HTLCs `channel` can have at once. Trimmed ones must fit `max_dust_exposure_sat`.
    pub fn compute_max_padding_htlc_count(&self, channel: &Channel) -> usize {
        (1..=MAX_PADDING_HTLC_COUNT)
            .take_while(|&count| {
                compute_padding_htlc_exposure_sat(channel, count) <= self.max_dust_exposure_sat
            })
            .count()
    }
}

/// Returns what a close of `channel` loses to `padding_htlc_count` padding HTLCs.
fn compute_padding_htlc_exposure_sat(channel: &Channel, padding_htlc_count: usize) -> u64 {
    let parameters = channel.parameters();
    let (local, remote) = (parameters.local_config, parameters.remote_config);
    match is_htlc_trimmed(
        remote.htlc_minimum_msat,
        local.dust_limit_sat.max(remote.dust_limit_sat),
    ) {
        true => padding_htlc_count as u64 * remote.htlc_minimum_msat / 1000,
        false => 0,
    }
}

impl Draft<'_> {
    /// Adds the new `updates` of `sender` to the other party's newest commitment.
    pub(super) fn apply_updates<F: Copy>(
        &mut self,
        sender: Side,
        updates: &[Update<F>],
        build_link: impl Fn(F) -> HtlcRouting,
    ) -> Result<(), Violation> {
        let previous_htlc_count = get_channel(&mut self.state)?.htlcs.len();
        for update in updates {
            match *update {
                Update::Add {
                    amount_msat,
                    payment_hash,
                    cltv_expiry,
                    funding,
                } => {
                    let channel = get_channel(&mut self.state)?;
                    let next_id = sender.select(
                        &mut channel.next_local_htlc_id,
                        &mut channel.next_remote_htlc_id,
                    );
                    let htlc = Htlc {
                        offerer: sender,
                        id: *next_id,
                        amount_msat,
                        payment_hash,
                        cltv_expiry,
                    };
                    *next_id += 1;
                    self.add_htlc(htlc, build_link(funding))?;
                }
                Update::Fulfill { htlc_id, preimage } => {
                    self.remove_htlc(sender, htlc_id, Outcome::Fulfilled(preimage))?
                }
                Update::Fail { htlc_id } => self.remove_htlc(sender, htlc_id, Outcome::Failed)?,
                Update::Fee { feerate_per_kw } => {
                    let channel = get_channel(&mut self.state)?;
                    Rule::Feerate.require(
                        channel.parameters().format.has_commitment_fee(),
                        "no update_fee with zero-fee commitments",
                        format_args!("feerate_per_kw {feerate_per_kw}"),
                    )?;
                    Rule::Feerate.require(
                        sender == channel.parameters().funder,
                        "update_fee from the funder",
                        "one from the other party",
                    )?;
                    check_feerate(self.limits, sender, feerate_per_kw)?;
                    self.effects.link_checks.push(LinkCheck::Feerate {
                        funder: sender,
                        feerate_per_kw,
                    });
                    channel.fee_updates.push((feerate_per_kw, Stage::Proposed));
                    Rule::Feerate.require_at_most(
                        "fee updates in flight",
                        channel.fee_updates.len(),
                        MAX_FEE_UPDATE_COUNT,
                    )?;
                }
            }
        }
        let channel = get_channel(&mut self.state)?;
        if updates
            .iter()
            .any(|update| matches!(update, Update::Add { .. }))
        {
            check_htlc_limits(channel, sender)?;
            let mut offers = (channel.htlcs[previous_htlc_count..].iter())
                .filter(|live| live.is_newly_offered() && !live.is_padding_htlc());
            if self.rules.has_format_5_checks() && offers.any(|live| channel.is_dust(live)) {
                check_dust_exposure(self.parent.slot, channel, self.limits, |_| false)?;
            }
        }
        if self.rules == RuleSet::Format2 {
            return Ok(());
        }
        if updates
            .iter()
            .any(|update| matches!(update, Update::Fee { .. }))
        {
            check_fee_update(channel)?;
        }
        check_broadcastable(channel, sender.opposite())
    }

    fn add_htlc(&mut self, htlc: Htlc, link: HtlcRouting) -> Result<(), Violation> {
        let slot = self.state.slot;
        let channel = get_channel(&mut self.state)?;
        let parameters = channel.parameters();
        let minimum_msat = parameters
            .get_config(htlc.offerer.opposite())
            .htlc_minimum_msat
            .max(1);
        Rule::HtlcLimits.require_within(
            "amount_msat",
            htlc.amount_msat,
            minimum_msat..=parameters.funding_sat * 1000,
        )?;
        Rule::HtlcLimits.require_at_most(
            "cltv_expiry",
            htlc.cltv_expiry,
            LOCK_TIME_THRESHOLD - 1,
        )?;
        if let HtlcRouting::Offered { offer_id, backing } = link {
            take_offer_id(channel, offer_id)?;
            let circuit = PaymentCircuit {
                slot,
                offer_id,
                amount_msat: htlc.amount_msat,
                cltv_expiry: htlc.cltv_expiry,
            };
            let payment_hash = htlc.payment_hash;
            match backing {
                Backing::Forward(incoming_htlc_id) => {
                    let checks = &mut self.effects.link_checks;
                    checks.push(LinkCheck::Forward {
                        incoming_htlc_id,
                        payment_hash,
                        circuit,
                    });
                    if needs_budget(circuit.amount_msat) {
                        checks.push(LinkCheck::Budgets {
                            incoming_htlc_id,
                            circuit,
                        });
                    }
                }
                Backing::Payment => self.effects.link_checks.push(LinkCheck::Payment {
                    payment_hash,
                    circuit,
                }),
                // The daily limit is a sign check.
                Backing::DailyLimit => {}
                Backing::PaddingHtlc => {
                    Rule::ForwardBacking.require(
                        payment_hash == PADDING_HTLC_PAYMENT_HASH,
                        "the probe hash",
                        "another payment hash",
                    )?;
                    Rule::ForwardBacking.require_equal(
                        "probe amount_msat",
                        htlc.amount_msat,
                        minimum_msat,
                    )?;
                    let padding_htlc_count = channel
                        .htlcs
                        .iter()
                        .filter(|live| {
                            matches!(live.get_backing(), Some((_, Backing::PaddingHtlc)))
                        })
                        .count();
                    Rule::ForwardBacking.require_at_most(
                        "other live probes",
                        padding_htlc_count,
                        MAX_PADDING_HTLC_COUNT - 1,
                    )?;
                    let exposure_sat =
                        compute_padding_htlc_exposure_sat(channel, padding_htlc_count + 1);
                    if exposure_sat > 0 {
                        (self.effects.link_checks)
                            .push(LinkCheck::PaddingHtlcExposure(exposure_sat));
                    }
                    let has_output = [Side::Local, Side::Remote].into_iter().any(|owner| {
                        let dust_limit_sat = channel.parameters().get_config(owner).dust_limit_sat;
                        !is_htlc_trimmed(htlc.amount_msat, dust_limit_sat)
                    });
                    if has_output && self.rules.has_format_5_checks() {
                        (self.effects.link_checks)
                            .push(LinkCheck::PaddingHtlcExpiry(htlc.cltv_expiry));
                    }
                }
            }
        }
        channel.htlcs.push(LiveHtlc {
            htlc,
            stage: Stage::Proposed,
            removal: None,
            first_remote_number: None,
            link,
        });
        Ok(())
    }

    fn remove_htlc(
        &mut self,
        sender: Side,
        htlc_id: u64,
        outcome: Outcome,
    ) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        let live = channel
            .htlcs
            .iter_mut()
            .find(|live| live.htlc.offerer != sender && live.htlc.id == htlc_id)
            .filter(|live| live.stage == Stage::Committed && live.removal.is_none())
            .ok_or_else(|| {
                refuse_order(
                    "the first removal of an irrevocably committed HTLC",
                    format_args!("HTLC {htlc_id}"),
                )
            })?;
        live.removal = Some((outcome, Stage::Proposed));
        match outcome {
            Outcome::Failed => Rule::FailBack.require(
                live.get_circuit().is_none(),
                "no live or fulfilled forward",
                format_args!("a route of HTLC {htlc_id} that is not released"),
            ),
            Outcome::Fulfilled(preimage) => {
                if let Some((offer_id, Backing::Forward(incoming_htlc_id))) = live.get_backing() {
                    channel.offer_ids.fulfilled.push(Fulfillment {
                        offer_id,
                        incoming_htlc_id,
                        preimage,
                    });
                }
                Rule::HtlcPreimage.require(
                    compute_payment_hash(&preimage) == live.htlc.payment_hash,
                    format_args!("the preimage of HTLC {htlc_id}"),
                    "another value",
                )
            }
        }
    }
}

/// Marks `offer_id` as used. Because that succeeds once, a circuit backs one offered HTLC.
pub(super) fn take_offer_id(channel: &mut Channel, offer_id: OfferId) -> Result<(), Violation> {
    let offer_ids = &mut channel.offer_ids;
    Rule::ForwardOnce.require(
        offer_ids.is_unused(offer_id),
        "an unused ticket",
        format_args!("used ticket {offer_id}"),
    )?;
    offer_ids.used.push(offer_id);
    let listed_count = offer_ids.used.len() + offer_ids.released.len() + offer_ids.fulfilled.len();
    Rule::HtlcLimits.require_at_most("listed tickets", listed_count, MAX_LISTED_OFFER_ID_COUNT)
}

/// Bounds what one close loses to HTLCs that have no output on one of the two commitments: those that
/// we offered, and the incoming ones that are routed, fulfilled or selected by `is_selected`. A replaced
/// version can still confirm, so its HTLCs count too. A forward from `slot` to itself counts once.
///
/// The total always includes [`MAX_PADDING_HTLC_COUNT`] padding HTLCs, so that no other HTLC takes their part of it.
pub(crate) fn check_dust_exposure(
    slot: Slot,
    channel: &Channel,
    limits: &Limits,
    is_selected: impl Fn(&LiveHtlc) -> bool,
) -> Result<(), Violation> {
    let trimmed =
        (channel.htlcs.iter().chain(&channel.replaced_htlcs)).filter(|live| channel.is_dust(live));
    let incoming = trimmed.clone().filter(|live| {
        live.htlc.offerer == Side::Remote
            && (live.get_circuit().is_some() || live.is_fulfilled() || is_selected(live))
    });
    let offered = trimmed.filter(|live| match live.get_backing() {
        Some((offer_id, Backing::Forward(incoming_htlc_id))) if incoming_htlc_id.slot == slot => {
            let mut circuits = incoming
                .clone()
                .filter(|live| live.htlc.id == incoming_htlc_id.htlc_id)
                .filter_map(LiveHtlc::get_circuit);
            !circuits.any(|circuit| circuit.slot == slot && circuit.offer_id == offer_id)
        }
        Some((_, backing)) => backing != Backing::PaddingHtlc,
        None => false,
    });
    let exposure_msat: u64 = (offered.chain(incoming.clone()))
        .map(|live| live.htlc.amount_msat)
        .sum();
    Rule::DustExposure.require_at_most(
        "dust exposure in sat",
        exposure_msat.div_ceil(1000)
            + compute_padding_htlc_exposure_sat(channel, MAX_PADDING_HTLC_COUNT),
        limits.max_dust_exposure_sat,
    )
}

/// Checks the receiver's newest commitment after `sender` added HTLCs to it.
fn check_htlc_limits(channel: &Channel, sender: Side) -> Result<(), Violation> {
    let receiver = sender.opposite();
    let config = channel.parameters().get_config(receiver);
    let offered = || {
        channel
            .list_htlcs(receiver, Generation::Newest)
            .filter(|live| live.htlc.offerer == sender)
    };
    Rule::HtlcLimits.require_at_most(
        "HTLC count",
        offered().count(),
        config.max_accepted_htlcs.into(),
    )?;
    let in_flight_msat: u128 = offered()
        .map(|live| u128::from(live.htlc.amount_msat))
        .sum();
    Rule::HtlcLimits.require_at_most(
        "msat in flight",
        in_flight_msat,
        config.max_htlc_value_in_flight_msat.into(),
    )?;

    // The peer cannot know which of our updates cross its own, so its fee is not held against it.
    let is_funder = channel.parameters().funder == sender;
    let required_sat = i128::from(config.channel_reserve_sat)
        + if is_funder {
            i128::from(channel.parameters().format.get_anchor_cost_sat())
        } else {
            0
        };
    let balance_msat = channel
        .compute_balances(receiver, Generation::Newest)
        .get(sender);
    Rule::HtlcLimits.require_at_least(
        "offerer's remaining msat",
        balance_msat,
        required_sat * 1000,
    )?;
    if sender == Side::Local {
        let reserve_sat = if is_funder {
            config.channel_reserve_sat
        } else {
            0
        };
        check_funder_balance(channel, Rule::HtlcLimits, reserve_sat)?;
    }
    Ok(())
}
