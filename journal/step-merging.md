# Merging a channel's work into steps

## Problem

A channel certifies one step at a time, and a step costs a quorum round. With one operation a step,
an update takes four steps, and a forward adds one for its route and more to clean up its ticket.
The busiest channel of the reference workload gets about 50 arrivals/s, so at 30 ms a round it could
not keep up. The goal was at most three rounds for any arrival, plus the step in flight.

## Decision

Each step takes everything that is possible, in wire order: `RevokeLocal`, the peer's
`revoke_and_ack` and `commitment_signed`, routes, ticket operations, and one `SignRemote` with all our
queued updates. Routes and clean-up never start a step for an ordinary forward.

An update on an idle channel takes three steps. A busy channel settles into a cycle of two,
A = [`RevokeLocal`, `SignRemote`] and B = [`StoreRemoteSecret`, `HoldLocal`], so each update's third
step is the next one's first.

**The goal is missed by one round on a busy channel.** An update of ours that arrives during A waits
for the rest of A and for B, and then takes A, B, A: four rounds plus the step in flight. One that
arrives during B meets the goal. The peer's updates mirror this.

## Options

These were compared by counting rounds, not by building them.

| Option | Result | Chosen |
|---|---|---|
| Sign in B too, as soon as the peer's revocation opens the window | Gains nothing. The peer cannot return the update until we revoke in the next step, so it still completes three steps after B. It costs a signature round a cycle. | no |
| Hold and revoke in one step | Would make the cycle one step. It is unsafe: voters could hold different versions of n+1 after all have revoked n. | no |
| Start the next step before the last one's outputs arrive | Helps only on the certificate path and when commitments cross. It needs an ordered outbox, and a commitment that fails its sign checks could then have a later revocation queued behind it. | no |
| Route in the `HoldLocal` step | The same number of rounds, but the ticket holds back the outgoing channel's floor two steps longer. | no |
| Dry-run every step | Doubles the node's transitions and state hashes. Instead the step is submitted, and only a rejected one is bisected with dry runs. | no |

## Waiting for a message that the peer owes

The peer's `commitment_signed` follows its `revoke_and_ack` closely. A step that starts between the two
stores the secret alone, and the hold costs another round. So the task waits up to `merge_timeout_ms`
(5) for the second message, and likewise for a revocation just after it has sent a commitment.

The gain is **not shown**. Twelve channels, 150 arrivals/s for 12 s, 30 ms round trips, certificate
path, development build, three alternating runs; steps include the set-up:

| `merge_timeout_ms` | Steps per update |
|---|---|
| 5 | 2.46, 2.45, 2.45 |
| 0 | 2.47, 2.51, 2.52 |

The machine had a load average of 90 to 130 on 32 cores. Median latency varied from 0.6 to 1.3 s
between runs of either setting, so only the counts mean anything. They differ little, presumably
because a simulated peer on loopback sends both messages before the task wakes. The wait stays for
peers that sign slowly; it costs at most 5 ms, and only when a message is owed.

## Tickets after a restart

A pending step of another channel may name a ticket that no certified state shows. Resuming all slots
before allocating would make every channel wait for the slowest. Instead tickets start at the time in
microseconds, and only the clean-up operations wait until all slots are resumed. A clock that steps
back onto exactly such a ticket would leave that one incoming HTLC to expire on chain.

## Wrong guesses

- The certified state was assumed to suffice for `channel_reestablish`. It had only a running hash of
  the peer's secrets, and the message must repeat the last one, so the state now keeps it.
- The event for a fully resolved channel was assumed to be enough to fail back a forward that is only
  in a split vote. It comes after the contest delay, by when the incoming HTLC can have expired. The
  resolver now also reports the close at depth.
- Intermittent "invalid partial signature on commitment 1" looked like a merging bug. The simulated
  peer had sent `channel_ready`, with the nonce of commitment 0, before it got `funding_signed`.

## Later measurements

`vote-locked-outputs.md` has two more rules, for one write a step and against crossing commitments.
