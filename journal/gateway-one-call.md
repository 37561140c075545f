# One gateway call for a step

## Problem

Each gateway call was a step, so an update took four quorum rounds where the library takes two.

## Options

| Option | Outcome |
|---|---|
| Merge concurrent single calls inside the gateway | Not built. A hold would have to wait for a revocation that may never come, and the contract says one call at a time. |
| A list of operations in any order | Not built. The caller would have to know the merge rules, and most orders are invalid. |
| One request with the five existing requests as optional parts, in a fixed order | chosen |

The single calls became requests with one part, so there is one replay check for each kind of message. One
flag covers the only order that changes the result: a commitment of the peer that crossed ours. Our
revocation and the peer's commute.

## Keeping the contract

- **Whose fault.** A step is rejected as a whole, but a violation by the peer is `ABORTED` and one of ours
  `FAILED_PRECONDITION`. After a rejection the gateway dry-runs the peer's operations alone, so the
  successful path pays nothing.
- **Two steps.** Without merged steps, the second step is dry-run on the result of the first before either
  is submitted. Otherwise a refused update of ours would follow a certified hold.
- **Route changes** are compared with the state after the earlier parts. On the state before them,
  forgetting a ticket that the same call releases would pass for a replay.
- **A mistake that a test found.** At first a step's note listed only the parts that it carried. With an
  empty log, a hold was recognized from the state, the revocation in the same call then erased that
  evidence, and the call's own replay was refused. The note now lists replayed parts too.
- **Left.** A call whose step was certified just before the gateway lost its disk is refused as a whole,
  because the revocation has erased the hold's updates. The caller resumes from `GetChannel`, and that
  retransmission is a replay. [Fixed later](bugs/update_replay_after_failover.md).

## Numbers

32 channels, 20 ms to each voter, release build, load average 100 to 160 from other builds. The three
interfaces run one after the other in each run.

| Interface | Steps | p50 of each run, ms | p99, ms | CPU in the node's process, ms | CPU of the voters, ms |
|---|---|---|---|---|---|
| library | 2.00 | 96, 78, 59 | 141, 117, 108 | 4.9, 5.7, 7.1 | 9.1, 10.1, 12.1 |
| `UpdateChannel` | 2.00 | 100, 53, 68 | 169, 116, 123 | 6.1, 9.1, 7.4 | 10.2, 13.9, 11.8 |
| four calls | 4.00 | 171, 120, 141 | 232, 190, 257 | 8.0, 9.7, 9.0 | 13.8, 16.5, 15.5 |

The floor is 40 ms for two steps. The load hides the gateway's own cost; an earlier measurement on an idle
machine had 1.1 ms for four calls. One run without witnesses gave 3, 3 and 4 steps, with a p50 of 104,
150 and 160 ms. `UpdateChannel` had a p99 of 736 ms in it, which was not explained.
