# A model of a forward's whole life

## Problem

Three losses of a forward needed time, two channels or a lagging view, and no model had any of those: an offer
that is certified after the incoming HTLC has timed out, a fulfillment that a concurrent commit hides, and a
device that signs on an old tip.

## Abstractions

| Real | Model | Why it hides no attack |
|---|---|---|
| heights | five times: an offer can be signed; it can on a tip of three hours; the forward is resolved; the incoming HTLC is claimed; it has expired | No rule tells the heights of one interval apart. |
| a ledger view | whether it has a close, and whether it has the peer's claim | A view gets a block only when a vote needs it, which is the largest lag. |
| a voter's copy of the other channel | an index into that channel's history | It is the oldest with which the voter votes, and can advance later. |
| the watchtower | time stops at a deadline while a duty is open | It knows only steps with a quorum of votes, which every close quorum has. |
| statements | one flag for each ticket, which never expires | Binding a statement to its step would only refuse more. |
| witnesses | every honest voter can sign | That gives the adversary more signers. |

Left out: fees, dust and write-offs, reorganizations, rolled-back voters, ballots, a second outgoing channel, and two
uncertified steps of one channel at once. A penalty appears only where it returns the HTLC itself.

## Size

| Instance | States | Time |
|---|---|---|
| 4 voters, one route | 409,812 | 0.9 s on 6 threads |
| 4 voters, two routes, no timeouts | 1,213,230 | 1.3 s on 6 threads |
| 7 voters, one route | 8,419,692 | 22 s on 2 threads |
| 4 voters, two routes | 69,278,720 | 197 s on 2 threads |

The first version passed 3 million states in the first row. Collecting the votes on a step that no voter can refuse
without other actions between them gave 1,369,601. Superseding only signed offers gave the figure above.

## Counterexamples

| Weakened rule | Actions | Trace |
|---|---|---|
| no deadline for an unused route; or only for a certified one | 13 | One voter signs the offer. The incoming HTLC times out, and then the offer is certified. |
| no limit on the tip's age | 13 | The incoming HTLC expires before its route exists. |
| two reads of the other slot | 14 | A hidden fulfillment, a close with it, and a fail-back on the ledger's evidence. |
| a preimage is forgotten early | 15 | The ticket then looks released. |
| a claim on the ledger is ignored | 16 | The peer claims, outwaits the contest delay, and fails the HTLC off the ledger. |
| a second route without a listed release | 24 | The incoming HTLC is claimed on the ledger, its preimage is forgotten, and a voter that has not seen the close signs again. |

The last needs a voter outside a quorum: with three voters the weakened rule has no violation.

**With every rule, one loss remains.** If the views of K honest voters all lack the peer's claim for a whole contest
delay, the fifth trace works. The tip's age does not stop a fail-back, so the threat model excludes this lag.

## A wrong first result

The first run reported a loss with all rules: the incoming channel closes, its HTLC is fulfilled off the ledger, and
so the route disappears. But that removal revokes the confirmed commitment, and a penalty takes the output. Three
counterexample tests had passed on that false trace. Each now has an exhaustive check of the same instance.
