# Three refused payments stalled a channel

## How it showed

A model-run test of the node started three overlapping payments above the remaining daily limit. The node logged `expected other live probes at most 1, got 2`,
dropped the peer on every reconnection, and force closed at the HTLCs' deadline.

## Cause

A refused HTLC is dropped by replacing its commitment. BOLT 2 forbids a commitment without a change, so the node adds a probe, and voters admit two.
The third commitment was certified, but could be neither signed nor replaced. `channel_reestablish` had to send it first, so the node never
processed the peer's failures of the earlier probes. A probe could also be refused by `dust_exposure`, which no longer applies to probes.

## Fix

The node withholds such a commitment, and keeps processing the peer's messages. Once it has acknowledged an update of the peer, that update is the
replacement's change. The peer then expects the update in the commitment, so the first version must not be sent even if its check passes again. The node
derives that from the certified state, so it also holds after a restart, and for a channel that an earlier release stalled.

A node behind the gateway may be unable to withhold a commitment. The gateway therefore refuses an offer that could not be dropped, before it is certified.
`peer_rules/replacement.rs` has the rule for both.

| Rejected | Why |
|---|---|
| More probes in a replacement | Probes skip the sign checks, and a hostile node can always make a replacement. |
| Only refusing the third offer | It does not release a channel that is stalled already. |
| Checking the daily limit before the offer | Every other sign check takes the same path. |

## Cost

While the peer holds two probes and sends no update, a withheld commitment delays our other updates on that channel. A commitment that the peer missed
while two probes are live can lose its new HTLCs although they pass the checks.

## Tests

`third_probe_stall` and `withheld_commitment_after_restart` in `regressions/`, and `refuse_irreplaceable_offer` in `interop/`.
