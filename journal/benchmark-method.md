# How the benchmark measures and checks

## Problem

The headline figure is a p99, which is easy to flatter, and a run passes only if no promise broke. Both
need a source of truth other than the node under test.

## Latency

| Question | Options | Choice |
|---|---|---|
| When does a change that the peer began end? | The peer's last `revoke_and_ack`; or the certificate that stores it. | The later of the two. The peer cannot see the certificate, and leaving it out would hide one quorum round. |
| Whose clock stamps that? | The node's, shared through `CLOCK_MONOTONIC`; or the bench's, on receipt of the event. | On receipt. The delay lengthens the incoming add and shortens the outgoing add by the same amount, and the node needs no code for measurement. |
| When does the incoming fulfillment start? | When the outgoing fulfillment is committed; or when the preimage may be sent. | The earlier: BOLT 2 lets the node pass a preimage on at once, so waiting is the node's cost. |
| What about faults that last "until the end"? | End them with the load; or after the drain. | After the drain, or once it stalls for 5 s. Otherwise the last arrivals run on a healthy cluster. |

Tokio's timers round up to 1 ms in each direction, which could double the hardware signer's 2 ms round
trip. The link proxy and the arrival schedule therefore sleep on threads: a 2 ms link measures 2.28 ms
at the median on a busy machine, loopback included.

## A full channel

`busiest_pending_htlcs = 966` leaves no slot for a forward. Holding fewer from the start would need a
guess at the concurrency, which depends on the latency being measured. Instead set-up commits all 966,
and the generator settles held forwards only to keep four slots free in each direction.

## What the checker reads

The node's own channel list would be the cheapest source, and proves nothing. The checker instead kills
the node and the voters, restarts the voters alone so that nothing can refresh them, and compares their
reports with the peers and the ledger. Its unit tests falsify one value for each check, and an
end-to-end test erases every voter's disk and expects lost updates.

## Wrong guesses and findings

- **The faucet broadcasts before `funding_signed`.** That was harmless with 20 channels. With 2,000 the
  funding confirmed first, and the peers' early `channel_ready` failed almost every opening.
- **Choosing a forward's direction from offered HTLCs alone** ignored queued ones. In a unit test, 32
  of a burst of 500 forwards waited for liquidity forever. The choice now counts every started forward.
- **Auditing with every colluder set while a device lies about points** reported 1,456 unrevoked
  secrets. The audit was right, and the question was wrong: disputed terms drop out, so the liar and
  K-1 others are K compromised devices. The liars are now part of the colluder set.
- **One wrong-point liar stalled 20 of 2,000 channels** in `lying_devices.toml` on an overloaded host.
  The term lists had an undisputed wrong entry, so the liar was a group's only reporter, which requires
  the two other members to be marked slow. The voters refused those steps for good. The client now waits
  up to 2 s for slow devices once it has any evidence of a liar, and no later run stalled. A first lie
  while both other members are slow or down still costs the channel, as the design accepts.
- **Dividing updates by `duration_s`** reported 1,727 updates/s for an overloaded run whose backlog
  took half a minute to drain. Rates now run to the last completion.
- **Latencies of seconds on the development machine were its load**, not the product: `peak.toml` had a
  median of 390 to 1,090 ms beside compilers, and 125 ms on an idle machine at nearly the same commit.
