//! Combinations of draws that a known kind of loss needs, and that independent draws rarely give.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use self::Scenario::*;
use crate::Mode;

/// The probability that a run has a scenario of a given group.
const SCENARIO_PROBABILITY: f64 = 0.6;

/// Fixes a few draws of a run; all others stay random. It is part of the plan, so a seed keeps its
/// scenarios when the product's messages change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scenario {
    /// An oversized step fills a whole frame.
    FullFrame,
    /// The first K-1 devices lie only with a wrong template that verifies.
    WrongTemplate,
    /// The first K-1 devices lie only with the same wrong sums of terms.
    WrongTermSums,
    /// A peer sends an invalid signature while forwards are queued on its channel.
    InvalidSignature,

    /// The payer of an invoice goes offline with the preimage, and its channel has no other HTLC.
    /// The wallet is empty, the ledger has no estimate, and miners require more than the fallback.
    InvoiceWithoutEstimate,
    /// After the same payment, the watchtower restarts and cannot look up a false funding outpoint.
    InvoiceWithFailingLookup,
    /// The sender of the largest burst of small forwards goes offline.
    SmallForwards,
    /// A peer that holds a forward pins its commitment through its keyed anchor.
    PinnedCommitment,
    /// A peer that holds a forward closes, and reveals the preimage only in the mempool.
    PinnedPreimage,
    /// A replaced recovery plan is replayed.
    ReplacedRecoveryPlan,

    /// The hostile node breaks one policy rule after another, in otherwise honest exchanges.
    PolicyViolations,
    /// It forwards an HTLC that the confirmed commitment of the incoming channel lacks.
    ForwardFromClosedChannel,
    /// It certifies a signed forward only after the incoming HTLC has timed out.
    LateForward,
    /// K-1 byzantine devices and one with a stalled ledger view sign the forward of an expired HTLC.
    ForwardOnOldTip,
    /// Our older commitment, with a forward, is pinned at a high feerate.
    PinnedOlderCommitment,
    /// The wallet has only small deposits when an HTLC transaction is due at a high feerate.
    SmallDeposits,
    /// One channel gets a hidden merged step and a close with the commitment that it revokes. The
    /// other gets a split vote on merged steps, and many ballots.
    ContestedMergedSteps,
}

/// These need both channels of a forward to stay open, so their runs have no invalid signature.
pub(super) const PIN_SCENARIOS: &[Scenario] = &[PinnedCommitment, PinnedPreimage];

const OPEN_CHANNEL_SCENARIOS: &[Scenario] =
    &[FullFrame, WrongTemplate, WrongTermSums, InvalidSignature];
const CLOSING_SCENARIOS: &[Scenario] = &[
    InvoiceWithoutEstimate,
    InvoiceWithFailingLookup,
    SmallForwards,
    PinnedCommitment,
    PinnedPreimage,
    ReplacedRecoveryPlan,
];
const HOSTILE_SCENARIOS: &[Scenario] = &[
    PolicyViolations,
    ForwardFromClosedChannel,
    LateForward,
    ForwardOnOldTip,
    PinnedOlderCommitment,
    SmallDeposits,
    ContestedMergedSteps,
];

/// Draws at most one scenario from each group that applies to `mode`.
pub(super) fn draw_scenarios(mode: Mode, rng: &mut StdRng) -> Vec<Scenario> {
    let groups: &[_] = match mode {
        Mode::Minority | Mode::Chaos => &[OPEN_CHANNEL_SCENARIOS, CLOSING_SCENARIOS],
        Mode::Hostile => &[HOSTILE_SCENARIOS],
    };
    let mut scenarios = Vec::from_iter(groups.iter().filter_map(|group| {
        (group.choose(rng).copied()).filter(|_| rng.random_bool(SCENARIO_PROBABILITY))
    }));
    if scenarios
        .iter()
        .any(|scenario| PIN_SCENARIOS.contains(scenario))
    {
        scenarios.retain(|&scenario| scenario != InvalidSignature);
    }
    scenarios
}
