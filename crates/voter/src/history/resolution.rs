//! Decides from the voter's own ledger view when a channel needs its history no longer.

use bitcoin::{OutPoint, Script, Transaction};
use lnquorum_channel::{OutputKind, Side};
use lnquorum_ledger::FinalView;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Channel, LocalCommitment, SlotState};

/// BOLT 5's depth for an irrevocable resolution. A deletion cannot be undone after a
/// reorganization, so it does not rely on the manifest's smaller `confirmation_depth`.
pub const IRREVOCABLE_DEPTH: u32 = 100;

/// Tells whether the funding output is spent at depth, and nothing is left to punish.
/// `closing_commitments` are versions of our commitment that `state` may lack.
pub(super) fn is_resolved(
    state: &SlotState,
    closing_commitments: &[LocalCommitment],
    ledger: &dyn LedgerView,
    confirmation_depth: u32,
    wallet_script: &Script,
) -> bool {
    let Some(channel) = &state.channel else {
        return false;
    };
    let view = FinalView {
        ledger,
        depth: confirmation_depth.max(IRREVOCABLE_DEPTH),
        wallet_script,
    };
    let Some(closing) = view.get_spend(channel.parameters().funding_outpoint) else {
        return false;
    };
    let context = &channel.setup.context;
    let is_ours = |number| {
        let local = state.get_local_commitment(number);
        (local.iter().chain(closing_commitments))
            .filter_map(|local| context.build_commitment(&local.content).ok())
            .any(|commitment| commitment.txid == closing.compute_txid())
    };
    match context.extract_commitment_number(&closing) {
        None => true,
        Some(number) if is_ours(number) => true,
        Some(number) if number < channel.history.count => view.is_breach_settled(&closing),
        Some(number) => is_beyond_penalty(view, channel, &closing, number),
    }
}

/// Tells whether a later revocation of the peer's unrevoked `commitment` would leave nothing to
/// punish. Steps go on after a commitment has confirmed, and one that revokes it releases its
/// HTLCs. So the contest delay must have passed for the commitment and the spend of each HTLC.
fn is_beyond_penalty(
    view: FinalView,
    channel: &Channel,
    commitment: &Transaction,
    number: u64,
) -> bool {
    let delay_blocks = channel.parameters().get_contest_delay(Side::Remote);
    let view = FinalView {
        depth: view.depth.max(delay_blocks.into()),
        ..view
    };
    if (view.get_spend(channel.parameters().funding_outpoint)).is_none() {
        return false;
    }
    let point = (channel.get_remote_commitment(number)).map(|content| content.per_commitment_point);
    let txid = commitment.compute_txid();
    // Without candidates, every HTLC output is unknown.
    (channel.setup.context)
        .classify_outputs(commitment, Side::Remote, point, &[])
        .is_ok_and(|kinds| {
            (0..)
                .zip(kinds)
                .filter(|(_, kind)| *kind == OutputKind::Unknown)
                .all(|(vout, _)| view.get_spend(OutPoint { txid, vout }).is_some())
        })
}
