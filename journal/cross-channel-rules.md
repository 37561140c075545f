# Rules that span channels: routes and tickets

## Problem

Three rules involve two channels: an offered HTLC needs an incoming one, one incoming HTLC backs one
forward, and an incoming HTLC is failed only if its forward can never be paid. Each channel has its
own sequence of steps, and a hostile node can show the two sequences to different quorums, starve a
voter of certificates, or feed an empty voter old ones. Two conflicting steps must still meet at an
honest voter, and honest voters must never disagree on a valid step.

## Options

None of the rejected options was built; the costs below are counted, not measured.

| Option | Extra rounds for a forward | Extra state | Why not |
|---|---|---|---|
| Each voter looks at its own copy of the other channel | 0 | none | Unsafe: {A, B, C, X, Y} certifies the forward while {C, D, E, X, Y} certifies a second one, and C has only a pending step for the first, which it forgets once that HTLC is settled. |
| Versioned records that a step locks together with its channel (the starting design) | 0 | a record table with its own locks, proofs, restart reports and garbage collection | A second consensus object. An empty voter needs a certificate for every live record, and an uncertified step's locks must lapse by looking at the ledger. |
| The incoming channel names the outgoing HTLC id | 0 | none | BOLT 2 ids have no gaps, so a slow incoming channel blocks every later forward on the outgoing one. |
| The incoming channel names a ticket of the outgoing channel (chosen) | 0 | a route per incoming HTLC, and three short lists per channel | |

## Decision

`RouteHtlc` writes (outgoing slot, ticket, amount, expiry) into the incoming HTLC, in a step that the
incoming channel makes anyway. The outgoing channel uses or cancels each ticket once, and lists it
as released only when no commitment that can still confirm pays it. `UnrouteHtlc` needs that
release, and a routed HTLC cannot be failed.

Both conflicts are now inside one sequence, where the lock on a sequence number already decides
them: two routes for one HTLC compete in the incoming channel, and offering against cancelling in
the outgoing one. Evidence from the other channel stays true once true, so an old certificate
proves nothing false, and restart and catch-up need no new mechanism. Approved payments are the same
thing on slot 0, which is never opened.

The node picks tickets freely, so they may be used out of order. A floor, which only rises, keeps
the list of used tickets short.

## What the first drafts got wrong

- **Absence from the confirmed commitment is not enough.** A commitment also lacks an HTLC that was
  fulfilled earlier. The outgoing channel therefore keeps each preimage until the incoming HTLC is
  settled, and a release by the ledger is refused if a certified or pending state has one. Payments
  keep no such record, so the ledger never releases a part of a payment.
- **Matching the HTLC output by amount** stalls on any other output of equal value. The voter derives
  the script instead, from a point that the node supplies.
- **One anchor does not authenticate that point.** The peer picks its basepoints after it has seen
  ours, so it can make its static anchor equal the owner's anchor for a false point, under which
  the HTLC looks absent. Both anchors must match, as different outputs, and both owners are tried.
- **A replacement is not only the old version less some HTLCs.** It must also take in the peer's
  updates that were acknowledged meanwhile. The first version may have been signed, so an incoming
  HTLC that only the second has is not irrevocable, and an outgoing one that only the first has is
  not failed, until the peer revokes that number. `replaced_numbers` delays both.
- **A replacement that could drop a failure** would let the node fail an HTLC in one version and
  forward it from the other. A replacement keeps every update except the HTLCs that it names.
- **A return with the same hash** credited the daily limit even if that incoming HTLC had also paid
  for a forward, or sat in a channel without a funding output. Neither counts.

## Cost

A forward that cannot be offered takes one more step (`CancelTicket`) before it is failed back. A
part of a payment that is stuck in a force-closed channel needs a new approval.
