//! When an HTLC forces an open channel onto the ledger.

use lnquorum_channel::{Htlc, Side, is_htlc_trimmed};
use lnquorum_protocol::{Backing, Limits, PaymentCircuit};

use crate::outputs::compute_timeout_deadline;
use crate::preimages::IncomingPreimages;
use crate::{ChannelRecord, OnChainConfig};

/// The earliest heights that the HTLCs of one channel impose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Deadline {
    /// The height at which the channel is closed.
    pub close_height: u32,
    /// The height by which the HTLC's claim should confirm.
    pub claim_height: u32,
}

/// Returns the deadline of the channel, if an HTLC can lose funds. `circuits` lead into the
/// channel, and their offer ids are unused.
pub(super) fn compute_deadline(
    record: &ChannelRecord,
    preimages: &IncomingPreimages,
    circuits: impl Iterator<Item = PaymentCircuit>,
    limits: &Limits,
    config: &OnChainConfig,
) -> Option<Deadline> {
    let parameters = record.state.channel.as_ref()?.parameters();
    let dust_limit_sat = parameters
        .local_config
        .dust_limit_sat
        .min(parameters.remote_config.dust_limit_sat);
    // Pending steps count: the peer may hold a commitment whose certificate the node hides.
    let offered = (record.list_offered_htlcs())
        .filter(|offered| !offered.is_fulfilled && offered.backing != Backing::PaddingHtlc)
        .map(|offered| offered.cltv_expiry)
        .chain(circuits.map(|circuit| circuit.cltv_expiry))
        .map(|cltv_expiry| Deadline {
            close_height: cltv_expiry.saturating_add(config.timeout_grace_blocks),
            claim_height: compute_timeout_deadline(cltv_expiry, limits),
        });
    // A settlement ends no deadline: while the state lists the HTLC, an unrevoked commitment or a
    // replaced version may have it.
    let is_claimable = |htlc: &Htlc| {
        htlc.offerer == Side::Remote
            && preimages.find_preimage(htlc).is_some()
            && !is_htlc_trimmed(htlc.amount_msat, dust_limit_sat)
    };
    let margin_blocks =
        (limits.min_expiry_gap_blocks).saturating_mul(config.fulfill_margin_percent) / 100;
    let incoming = (record.list_live_htlcs())
        .filter(|live| is_claimable(&live.htlc))
        .map(|live| Deadline {
            close_height: live.htlc.cltv_expiry.saturating_sub(margin_blocks),
            claim_height: live.htlc.cltv_expiry,
        });
    offered.chain(incoming).reduce(|left, right| Deadline {
        close_height: left.close_height.min(right.close_height),
        claim_height: left.claim_height.min(right.claim_height),
    })
}

/// Returns the height by which a commitment should confirm, so that the claim of its HTLC, which
/// cannot enter the mempool before, has a quarter of the expiry gap until `claim_height`.
pub(super) fn compute_commitment_deadline(claim_height: u32, limits: &Limits) -> u32 {
    claim_height.saturating_sub(limits.min_expiry_gap_blocks / 4)
}

/// Returns the number of blocks in which a claim with a budget rises to its cap. An HTLC's claim reaches
/// it as many before its deadline.
pub(super) fn count_escalation_blocks(limits: &Limits) -> u32 {
    (limits.min_expiry_gap_blocks / 8).max(1)
}

/// Inverts [`compute_commitment_deadline`].
pub(super) fn compute_claim_height(commitment_deadline: u32, limits: &Limits) -> u32 {
    commitment_deadline.saturating_add(limits.min_expiry_gap_blocks / 4)
}
