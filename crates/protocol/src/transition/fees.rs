//! The rules on the commitment fee. `journal/commitment-fees.md` has the reasons for them.
//!
//! HTLC transactions pay no fee, so the feerate trims no HTLC. The peer's fee can cost us only in a
//! revoked commitment, where no penalty recovers it; [`check_fee_exposure`] bounds that.

use lnquorum_channel::{ANCHOR_SAT, Htlc, Side, is_htlc_trimmed};

use super::updates::check_dust_exposure;
use crate::{Channel, Generation, Limits, LiveHtlc, Rule, RuleSet, Slot, Stage, Violation};

/// The minimum relay feerate of 1 sat/vB, rounded up.
const MIN_RELAY_FEERATE_PER_KW: u32 = 253;

/// Checks a feerate that `funder` sets. `max_feerate_per_kw` bounds only what we pay.
pub(super) fn check_feerate(
    limits: &Limits,
    funder: Side,
    feerate_per_kw: u32,
) -> Result<(), Violation> {
    let (name, minimum) = ("feerate_per_kw", limits.min_feerate_per_kw);
    match funder {
        Side::Local => {
            Rule::Feerate.require_within(name, feerate_per_kw, minimum..=limits.max_feerate_per_kw)
        }
        Side::Remote => Rule::Feerate.require_at_least(name, feerate_per_kw, minimum),
    }
}

/// Checks the receiver's newest commitment after the funder has put a new feerate into it.
pub(super) fn check_fee_update(channel: &Channel) -> Result<(), Violation> {
    let parameters = channel.parameters();
    let receiver = parameters.funder.opposite();
    let feerate_per_kw = channel.get_feerate(receiver, Generation::Newest);
    // A lower feerate only helps a funder that crossing HTLCs have taken below its reserve.
    let mut earlier_updates = channel.fee_updates.iter().rev();
    let previous_feerate_per_kw = earlier_updates
        .find(|(_, stage)| *stage != Stage::Proposed)
        .map_or(channel.feerate_per_kw, |&(previous, _)| previous);
    if feerate_per_kw <= previous_feerate_per_kw {
        return Ok(());
    }
    if parameters.funder == Side::Local {
        let reserve_sat = parameters.remote_config.channel_reserve_sat;
        return check_funder_balance(channel, Rule::Feerate, reserve_sat);
    }
    // Our HTLCs may have crossed the peer's `update_fee`, so only its own are held against it.
    let output_count = list_htlc_outputs(channel, receiver)
        .filter(|live| live.htlc.offerer == Side::Remote)
        .count();
    Rule::Feerate.require_at_least(
        "funder's sat",
        get_balance_sat(channel, receiver, Side::Remote),
        parameters
            .format
            .compute_funder_cost_sat(feerate_per_kw, output_count)
            .into(),
    )?;
    // The update must enter the peer's commitment too, whose dust limit may be higher.
    check_outputs(channel, receiver, parameters.remote_config.dust_limit_sat)
}

/// Requires that the funder can pay for the peer's newest commitment and keep `reserve_sat`.
pub(super) fn check_funder_balance(
    channel: &Channel,
    rule: Rule,
    reserve_sat: u64,
) -> Result<(), Violation> {
    rule.require_at_least(
        "funder's sat",
        get_balance_sat(channel, Side::Remote, channel.parameters().funder),
        compute_cost_sat(channel, Side::Remote) + i128::from(reserve_sat),
    )
}

/// Requires that the newest commitment of `owner` is a valid transaction whose fee relays.
///
/// A funder that cannot afford the feerate pays its whole balance, which must still cover the
/// anchors and the minimum relay fee.
pub(super) fn check_broadcastable(channel: &Channel, owner: Side) -> Result<(), Violation> {
    let parameters = channel.parameters();
    let feerate_per_kw = channel.get_feerate(owner, Generation::Newest);
    let output_count = list_htlc_outputs(channel, owner).count();
    Rule::Feerate.require_at_least(
        "funder's sat for the anchors and the relay fee",
        get_balance_sat(channel, owner, parameters.funder),
        parameters
            .format
            .compute_funder_cost_sat(feerate_per_kw.min(MIN_RELAY_FEERATE_PER_KW), output_count)
            .into(),
    )?;
    check_outputs(channel, owner, parameters.get_config(owner).dust_limit_sat)
}

/// Records how much of the peer's funds has no output in its newest commitment.
pub(super) fn record_fee_exposure(
    channel: &mut Channel,
    limits: &Limits,
    rules: RuleSet,
) -> Result<(), Violation> {
    let parameters = channel.parameters();
    let dust_limit_sat = parameters.remote_config.dust_limit_sat;
    let trimmed_msat: u64 = (channel.list_htlcs(Side::Remote, Generation::Newest))
        .filter(|live| live.htlc.offerer == Side::Remote)
        .map(|live| live.htlc.amount_msat)
        .filter(|&amount_msat| is_htlc_trimmed(amount_msat, dust_limit_sat))
        .sum();
    let paid_sat = compute_cost_sat(channel, Side::Remote)
        .min(get_balance_sat(channel, Side::Remote, Side::Remote))
        .try_into()
        .unwrap_or(0);
    let exposure_sat = trimmed_msat / 1000 + parameters.funder.select(0, paid_sat);
    // An amount within this step's limit can exceed a later version's, or the current one's.
    let unrecorded_sat = match rules {
        RuleSet::Current | RuleSet::Format5 => 0,
        _ => limits.max_dust_exposure_sat,
    };
    if exposure_sat > unrecorded_sat.max(2 * ANCHOR_SAT) {
        let peak_sat = &mut channel.extension.peak_fee_exposure_sat;
        *peak_sat = exposure_sat.max(*peak_sat);
    }
    // An HTLC that was routed before it entered this commitment was checked against a lower peak.
    let has_early_circuit = (channel.htlcs.iter())
        .any(|live| live.get_circuit().is_some() && live.stage < Stage::Returned);
    if has_early_circuit {
        check_fee_exposure(channel, limits)?;
    }
    Ok(())
}

/// Requires that a penalty on any commitment of the peer would recover our balance with all of
/// the peer's pending HTLCs, less at most `max_dust_exposure_sat`.
pub(crate) fn check_fee_exposure(channel: &Channel, limits: &Limits) -> Result<(), Violation> {
    if channel.extension.peak_fee_exposure_sat == 0 {
        return Ok(());
    }
    Rule::FeeExposure.require_at_least(
        "peer's remaining sat",
        get_balance_sat(channel, Side::Local, Side::Remote),
        i128::from(channel.extension.peak_fee_exposure_sat)
            - i128::from(limits.max_dust_exposure_sat),
    )
}

impl Channel {
    /// Bounds what a close can leave to the miners if we accept the incoming `htlc` as a payment, which
    /// has no circuit and so no vote.
    pub fn check_incoming_exposure(
        &self,
        slot: Slot,
        limits: &Limits,
        htlc: &Htlc,
    ) -> Result<(), Violation> {
        if (self.find_htlc(Side::Remote, htlc.id)).is_some_and(|live| self.is_dust(live)) {
            // Later HTLCs do not count, so that the first ones of a batch are accepted.
            check_dust_exposure(slot, self, limits, |live| {
                live.htlc.id <= htlc.id && live.removal.is_none()
            })?;
        }
        check_fee_exposure(self, limits)
    }
}

/// Requires an HTLC or a balance of at least `dust_limit_sat` in the newest commitment of `owner`.
fn check_outputs(channel: &Channel, owner: Side, dust_limit_sat: u64) -> Result<(), Violation> {
    let funder = channel.parameters().funder;
    let largest_balance_sat = i128::max(
        get_balance_sat(channel, owner, funder) - compute_cost_sat(channel, owner),
        get_balance_sat(channel, owner, funder.opposite()),
    );
    let has_output = largest_balance_sat >= dust_limit_sat.into()
        || (channel.list_htlcs(owner, Generation::Newest))
            .any(|live| !is_htlc_trimmed(live.htlc.amount_msat, dust_limit_sat));
    Rule::Feerate.require(
        has_output,
        format_args!("a commitment with an output of at least {dust_limit_sat} sat"),
        "one without outputs",
    )
}

fn list_htlc_outputs(channel: &Channel, owner: Side) -> impl Iterator<Item = &LiveHtlc> {
    let dust_limit_sat = channel.parameters().get_config(owner).dust_limit_sat;
    (channel.list_htlcs(owner, Generation::Newest))
        .filter(move |live| !is_htlc_trimmed(live.htlc.amount_msat, dust_limit_sat))
}

/// Returns the fee and the anchors of the newest commitment of `owner`.
fn compute_cost_sat(channel: &Channel, owner: Side) -> i128 {
    let feerate_per_kw = channel.get_feerate(owner, Generation::Newest);
    (channel.parameters().format)
        .compute_funder_cost_sat(feerate_per_kw, list_htlc_outputs(channel, owner).count())
        .into()
}

/// Returns the balance of `side` in the newest commitment of `owner`, before the fee.
fn get_balance_sat(channel: &Channel, owner: Side, side: Side) -> i128 {
    let balances = channel.compute_balances(owner, Generation::Newest);
    balances.get(side).div_euclid(1000)
}
