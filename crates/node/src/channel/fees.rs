//! The feerate of the commitments that we fund.

use lnquorum_channel::Side;
use lnquorum_client::peer_rules::FeeBudget;
pub(crate) use lnquorum_client::peer_rules::{compute_affordable_feerate, compute_spendable_msat};
use lnquorum_protocol::Channel;

/// Returns the feerate to send if we fund the channel, and the `target` feerate has halved or has
/// risen by a quarter that we can afford.
pub(super) fn select_feerate(channel: &Channel, target: u32) -> Option<u32> {
    let parameters = channel.parameters();
    if parameters.funder == Side::Remote
        || !parameters.format.has_commitment_fee()
        || !channel.fee_updates.is_empty()
    {
        return None;
    }
    let current = channel.feerate_per_kw;
    let has_risen = |feerate_per_kw: &u32| *feerate_per_kw > current.saturating_add(current / 4);
    if has_risen(&target) {
        Some(target.min(FeeBudget::new(channel, None).compute_max_feerate()?)).filter(has_risen)
    } else {
        (1..current / 2).contains(&target).then_some(target)
    }
}
