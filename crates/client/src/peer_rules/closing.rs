//! `shutdown` and the terms of a mutual close.

use bitcoin::Script;
use lnquorum_channel::{ClosingProposal, Side, is_valid_shutdown_script};
use lnquorum_protocol::{Backing, Channel, LocalUpdate, Rule, Update, Violation};

/// Checks that we can send our first `shutdown`. Getting a replaced commitment revoked may take a
/// padding HTLC, which must precede it.
pub fn check_shutdown(channel: &Channel) -> Result<(), Violation> {
    Rule::MutualClose.require(
        channel.replaced_numbers.is_none(),
        "the peer's revocation of each replaced commitment before shutdown",
        "an unrevoked one; sign another update, or a probe",
    )
}

/// After our `shutdown` we add no HTLC, and change the feerate only while an HTLC remains.
pub fn check_update_after_shutdown(
    channel: &Channel,
    update: &LocalUpdate,
) -> Result<(), Violation> {
    let name = match update {
        _ if !channel.extension.has_sent_shutdown => return Ok(()),
        Update::Add {
            funding: (_, backing),
            ..
        } if *backing != Backing::PaddingHtlc => "update_add_htlc",
        Update::Fee { .. } if channel.htlcs.is_empty() => "update_fee",
        _ => return Ok(()),
    };
    Err(Rule::MutualClose.build_violation("only the settlement of HTLCs after our shutdown", name))
}

/// Returns a proposal with the balances of `channel`, if the peer's script is valid in `shutdown`.
pub fn build_closing_proposal(
    channel: &Channel,
    closer: Side,
    [closer_script, closee_script]: [&Script; 2],
    fee_sat: u64,
    lock_time: u32,
) -> Result<ClosingProposal, Violation> {
    Rule::MutualClose.require(
        is_valid_shutdown_script(closer.select(closee_script, closer_script)),
        "a witness program or OP_RETURN as the peer's scriptpubkey",
        "another script",
    )?;
    Ok(ClosingProposal {
        closer,
        local_balance_msat: channel.local_balance_msat,
        remote_balance_msat: channel.parameters().funding_sat * 1000 - channel.local_balance_msat,
        closer_script: closer_script.into(),
        closee_script: closee_script.into(),
        fee_sat,
        lock_time,
    })
}
