//! The replacement of a commitment that fails a sign check. BOLT 2 forbids a commitment without a
//! change, so a replacement that drops every change needs a padding HTLC.

use lnquorum_channel::Side;
use lnquorum_protocol::{Channel, Limits, LiveHtlc, OfferId, Rule, Stage, Violation};

/// Lists the HTLCs that a sign check can refuse in the peer's newest commitment.
pub fn iter_droppable_htlcs(channel: &Channel) -> impl Iterator<Item = &LiveHtlc> {
    (channel.htlcs.iter()).filter(|live| live.is_newly_offered() && !live.is_padding_htlc())
}

/// Tells whether a replacement that drops `dropped_count` HTLCs has no other change.
pub fn needs_padding_htlc(channel: &Channel, dropped_count: usize) -> bool {
    let changes = channel.list_updates().filter(|update| {
        matches!(
            update,
            (Side::Local, Stage::Proposed) | (Side::Remote, Stage::Acknowledged | Stage::Returned)
        )
    });
    changes.count() == dropped_count
}

/// Tells whether the voters refuse another padding HTLC on `channel`.
pub fn is_at_padding_htlc_limit(channel: &Channel, limits: &Limits) -> bool {
    channel
        .htlcs
        .iter()
        .filter(|live| live.is_padding_htlc())
        .count()
        >= limits.compute_max_padding_htlc_count(channel)
}

/// Requires that all droppable HTLCs can be dropped from the peer's newest commitment now. The error
/// has the offer id of the first.
pub fn check_replaceable(channel: &Channel, limits: &Limits) -> Result<(), (OfferId, Violation)> {
    let Some((offer_id, _)) = iter_droppable_htlcs(channel).find_map(LiveHtlc::get_backing) else {
        return Ok(());
    };
    let dropped_count = iter_droppable_htlcs(channel).count();
    let result = Rule::ForwardBacking.require(
        !(is_at_padding_htlc_limit(channel, limits) && needs_padding_htlc(channel, dropped_count)),
        format_args!(
            "fewer than {} live probes, or a change other than new HTLCs",
            limits.compute_max_padding_htlc_count(channel)
        ),
        "neither",
    );
    result.map_err(|violation| (offer_id, violation))
}
