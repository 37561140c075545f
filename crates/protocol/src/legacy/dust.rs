//! The dust limit of a commitment that was pending at an upgrade.

use lnquorum_channel::Side;

use crate::transition::check_dust_exposure;
use crate::{Channel, Limits, Rule, Slot, Violation};

/// Makes the sign check on a trimmed HTLC of `offerer`. A commitment from an `earlier_format` may have
/// been signed without a stored statement, so it keeps that format's total for each direction.
pub(crate) fn check_dust_of_format(
    earlier_format: Option<u8>,
    slot: Slot,
    channel: &Channel,
    offerer: Side,
    limits: &Limits,
) -> Result<(), Violation> {
    if earlier_format.is_none() {
        return check_dust_exposure(slot, channel, limits, |_| false);
    }
    let exposure_msat: u64 = (channel.htlcs.iter())
        .filter(|live| live.htlc.offerer == offerer && channel.is_dust(live))
        .filter(|live| offerer == Side::Local || live.get_circuit().is_some())
        .map(|live| live.htlc.amount_msat)
        .sum();
    Rule::DustExposure.require_at_most(
        "dust exposure in sat",
        exposure_msat.div_ceil(1000),
        limits.max_dust_exposure_sat,
    )
}
