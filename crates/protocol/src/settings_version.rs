//! The sign check on the version of the settings.
//!
//! A vote is judged under the version that its step names, or an amendment would split it. A hostile
//! node could so keep the limits of an older version. Devices therefore sign nothing that puts
//! funds at risk on the strength of a limit that has been tightened since. What needs no
//! signature is a [link check](crate::Transition::check_links), which voters make under the current version.

use std::sync::Arc;

use lnquorum_channel::Side;

use crate::legacy::dust::check_dust_of_format;
use crate::spend::{Purpose, SpendRequest};
use crate::transition::check_fee_exposure;
use crate::{
    Backing, Channel, Limits, LiveHtlc, Missing, OpeningParameters, Refusal, Rule, Settings,
    SlotState, ValidationContext, Violation,
};

/// Checks the peer's newest commitment in `state`. `get_settings` returns any version.
pub(crate) fn check_settings_versions(
    state: &SlotState,
    validation_context: &ValidationContext,
    earlier_format: Option<u8>,
    get_settings: impl Fn(u32) -> Result<Arc<Settings>, Missing>,
) -> Result<(), Refusal> {
    let (channel, current) = (state.get_channel()?, validation_context.settings);
    if current.version == 0 {
        return Ok(());
    }
    if channel.next_remote_number == 1 {
        check_opening_terms(channel, current, &get_settings)?;
    }
    let check_version = |version: u32| {
        if version != current.version
            && let Some(name) =
                find_tightened_limit(&get_settings(version)?.limits, &current.limits)
        {
            Rule::SettingsVersion.require(
                version > current.version,
                format_args!(
                    "settings version {}, which tightens {name}",
                    current.version
                ),
                version,
            )?;
        }
        Ok::<_, Refusal>(())
    };
    let check_offer = |live: &LiveHtlc| match live.get_backing() {
        Some((_, Backing::Forward(incoming_htlc_id))) => {
            check_version(state.settings_version)?;
            let incoming_state = validation_context.get_state(incoming_htlc_id.slot)?;
            check_version(incoming_state.settings_version)?;
            // A later step under the current version leaves the circuits of earlier ones in place.
            let incoming = incoming_state.get_channel()?;
            if let Err(violation) = check_fee_exposure(incoming, &current.limits) {
                // Under an unchanged limit the circuit has passed this check, and only later HTLCs fail it.
                for version in 0..current.version {
                    if get_settings(version)?.limits.max_dust_exposure_sat
                        > current.limits.max_dust_exposure_sat
                    {
                        return Ok(require_current(Err(violation), current)?);
                    }
                }
            }
            let mut routed = incoming_state.list_circuits().map(|(live, _)| live);
            if routed.any(|live| live.htlc.id == incoming_htlc_id.htlc_id && incoming.is_dust(live))
            {
                require_current(
                    check_dust_of_format(
                        earlier_format,
                        incoming_htlc_id.slot,
                        incoming,
                        Side::Remote,
                        &current.limits,
                    ),
                    current,
                )?;
            }
            Ok(())
        }
        Some((_, Backing::Payment | Backing::DailyLimit)) => check_version(state.settings_version),
        Some((_, Backing::PaddingHtlc)) | None => Ok(()),
    };
    (channel.htlcs.iter().filter(|live| live.is_newly_offered()))
        .try_for_each(|live| check_offer(live).map_err(|refusal| refusal.attribute_to_htlc(live)))
}

/// Checks the channels that `request` funds. A colluding peer asks for no signature on its commitment 0.
pub fn check_funded_terms(
    request: &SpendRequest,
    validation_context: &ValidationContext,
    get_settings: impl Fn(u32) -> Result<Arc<Settings>, Missing>,
) -> Result<(), Refusal> {
    let current = validation_context.settings;
    match &request.purpose {
        Purpose::Funding(slots) if current.version > 0 => slots.iter().try_for_each(|&slot| {
            let state = validation_context.get_state(slot)?;
            check_opening_terms(state.get_channel()?, current, &get_settings)
        }),
        _ => Ok(()),
    }
}

/// Requires that the terms of a channel without updates are within the `current` limits, whichever
/// version its `Open` named.
fn check_opening_terms(
    channel: &Channel,
    current: &Settings,
    get_settings: impl Fn(u32) -> Result<Arc<Settings>, Missing>,
) -> Result<(), Refusal> {
    let parameters = channel.parameters();
    let remote_balance_msat = parameters.funding_sat * 1000 - channel.local_balance_msat;
    let terms = OpeningParameters {
        funder: parameters.funder,
        funding_sat: parameters.funding_sat,
        push_msat: (parameters.funder).select(remote_balance_msat, channel.local_balance_msat),
        feerate_per_kw: channel.feerate_per_kw,
        local_config: parameters.local_config,
        remote_config: parameters.remote_config,
    };
    let mut limits = current.limits.clone();
    if limits.check_format(parameters.format).is_err() {
        // If no version has allowed its format, the channel is older than that limit.
        limits.allow_anchor_channels = true;
        for version in 0..current.version {
            limits.allow_anchor_channels &= !get_settings(version)?.limits.allow_anchor_channels;
        }
    }
    Ok(require_current(terms.check(&limits), current)?)
}

pub(crate) fn require_current(
    result: Result<(), Violation>,
    current: &Settings,
) -> Result<(), Violation> {
    result.or_else(|Violation { limit, actual, .. }| {
        let limit = format_args!("{limit} as in settings version {}", current.version);
        Rule::SettingsVersion.require(false, limit, actual)
    })
}

/// Returns the name of a limit of a vote rule that is stricter in `current` than in `named`.
fn find_tightened_limit(named: &Limits, current: &Limits) -> Option<&'static str> {
    macro_rules! compare_limits {
        ($($field:ident $is_stricter:tt),*) => {
            [$((stringify!($field), current.$field $is_stricter named.$field)),*]
        };
    }
    let comparisons = compare_limits!(
        min_contest_delay_blocks >,
        max_contest_delay_blocks <,
        max_dust_limit_sat <,
        max_reserve_percent <,
        min_feerate_per_kw >,
        max_feerate_per_kw <,
        max_dust_exposure_sat <,
        min_expiry_gap_blocks >,
        confirmation_depth >,
        allow_anchor_channels <,
        small_forward_sat <,
        daily_write_off_limit_sat <
    );
    (comparisons.into_iter()).find_map(|(name, is_stricter)| is_stricter.then_some(name))
}
