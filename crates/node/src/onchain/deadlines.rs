//! When an HTLC forces an open channel onto the ledger.

use std::collections::HashMap;

use lnquorum_channel::{Side, is_htlc_trimmed};
use lnquorum_protocol::{Backing, Limits, LiveHtlc, Outcome, Stage};

use super::outputs::compute_timeout_deadline;
use super::{ChannelRecord, OnChainConfig};

/// The earliest heights that the HTLCs of one channel impose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Deadline {
    /// The height at which the channel is closed.
    pub close_height: u32,
    /// The height by which the HTLC's claim should confirm.
    pub claim_height: u32,
}

/// Returns the deadline of the channel, if an HTLC can lose funds. `preimages` has those of the
/// incoming HTLCs, by payment hash.
pub(super) fn compute_deadline(
    record: &ChannelRecord,
    preimages: &HashMap<[u8; 32], [u8; 32]>,
    limits: &Limits,
    config: &OnChainConfig,
) -> Option<Deadline> {
    let parameters = record.state.channel.as_ref()?.parameters();
    let dust_limit_sat = parameters
        .local_config
        .dust_limit_sat
        .min(parameters.remote_config.dust_limit_sat);
    let compute_htlc_deadline = |live: &LiveHtlc| {
        let expiry = live.htlc.cltv_expiry;
        if live.htlc.offerer == Side::Local {
            let is_harmless = matches!(live.removal, Some((Outcome::Fulfilled(_), _)))
                || matches!(live.get_backing(), Some((_, Backing::Probe)));
            (!is_harmless).then(|| Deadline {
                close_height: expiry.saturating_add(config.timeout_grace_blocks),
                claim_height: compute_timeout_deadline(expiry, limits),
            })
        } else {
            // From `Returned` on, our newest commitment and all of the peer's have the settlement.
            let is_settled = live
                .removal
                .is_some_and(|(_, stage)| stage >= Stage::Returned);
            let is_claimable = preimages.contains_key(&live.htlc.payment_hash)
                && !is_htlc_trimmed(live.htlc.amount_msat, dust_limit_sat);
            (is_claimable && !is_settled).then(|| Deadline {
                close_height: expiry.saturating_sub(
                    limits
                        .min_expiry_gap_blocks
                        .saturating_mul(config.fulfill_margin_percent)
                        / 100,
                ),
                claim_height: expiry,
            })
        }
    };
    record
        .list_live_htlcs()
        .filter_map(compute_htlc_deadline)
        .reduce(|left, right| Deadline {
            close_height: left.close_height.min(right.close_height),
            claim_height: left.claim_height.min(right.claim_height),
        })
}
