# Choosing signers, and what is fetched ahead

## Problem

Votes need any quorum, so a slow voter costs nothing there. Two things do wait for particular devices.
FROST fixes its K signers before they sign, and a list of term points should hear from every device
that responds. The hard moment is the onset, when the fastest device stalls and nothing has yet timed out.

## Decision

- A device's latency is the larger of a moving average (weight 1/4) of its votes and status replies,
  and the age of its oldest unanswered request. The age needs no timeout and no penalty timer: it grows
  during a stall, covers a device that withholds only its shares, and clears when the answer arrives.
- The K fastest sign. Devices within an eighth of the K-th, plus 1 ms, take turns. That spreads the CPU
  cost; its gain was not measured.
- A session is late after twice its signers' latency, 10 ms, and 0.3 ms a job. A second set then
  signs with fresh nonces, and the first stays in the race.
- Sessions with 64 jobs or more are left out of the latency. Otherwise one large commitment would make
  its signers look slow for all channels.
- Term points are fetched ahead. A list waits for each device that is not over twice as slow as the
  K-th fastest plus 100 ms, a limit that the phone (90 ms) is meant to stay under.

## What each part gains

Each part was removed alone by a temporary patch. The first three columns are update latencies in
simulated time, which are exact: votes take 7, 9, 13, 31, 90, 13 and 13 ms, there are 400 updates/s on 200
channels, and device 0 turns 300 ms slower (`cargo test -p lnquorum-client measure_latency -- --ignored
--nocapture`). The last is one run of the scaled `slow_device` workload of `vote-locked-outputs.md`, in
which equal runs had a p99 of 230 and 310 ms.

| Variant | Healthy p50 | Onset p50 / max | Afterward p50 / max | Whole cluster p50 / p99 / max |
|---|---|---|---|---|
| all parts | 39 | 93 / 174 | 93 / 93 | 118 / 230 / 254 |
| no ranking: all devices take turns | 52 | 124 / 165 | 124 / 166 | 186 / 391 / 486 |
| no age, only the average | 39 | 130 / 130 | 93 / 93 | 147 / 286 / 342 |
| no second set | 39 | 93 / 369 | 93 / 93 | 122 / 239 / 385 |
| neither age nor second set | 39 | 369 / 369 | 93 / 93 | not run |
| no points fetched ahead | 39 | 183 / 264 | 183 / 183 | 234 / 503 / 554 |

The age spares most updates at the onset a second session, and the second set bounds the few that had
already chosen the stalled device. Unexpectedly, the age raises the worst update from 130 to 174 ms.
The likely cause is that it also inflates the latency from which that session's timeout is computed;
this was not pursued. In the healthy row without prefetching, the point came with the reservation.

## Wrong guesses

- **One point ahead on an idle channel.** Rarely used channels had a p90 of 134 ms against a median of
  62. An HTLC takes two updates in quick succession, and the second reached its revocation before the
  phone had reported the point that the first had used up. The first step of an update now tops the
  queue up to three, which leaves two. That p90 fell to 64 ms, for 700 more bytes a used channel.
- **Two seconds of silence mean that a voter is gone.** On an overloaded host, a burst of 2,000 opens lost
  the quorum that way, and the node disconnected every peer. The limit is now 5 s, and time in which the
  client's own process was stalled does not count.
- **Reading the whole log, then decoding it in parallel.** At 100,000 channels (7.8 KB each) that took
  5.4 to 6.7 s on 8 cores in a development build, about half of it in page faults for the buffer. Decoding
  chunks during the read takes 1.9 to 2.0 s (`measure_loading`; the page cache was emptied before only these runs).

## Start-up

Only a step and its note are synced before a proposal. Certified states follow a second later, so that
the three steps of an update share one write; the voters' reports supply what a crash loses. Before the
change above, and on the 8-core machine, all channels were usable 0.33 to 0.36 s after the node's launch
with 600 channels, 0.76 s with 2,000 (one run, CPU-bound) and 3.0 s with 20,000 (one run).
A whole restart with 100,000 channels was not measured here.

## Waiting for a slow device's terms

A point normally does not wait for a slow device. It still waits up to 2 s if a device is distrusted or disputed, or 1 s if a second
one is absent. Otherwise one liar and one slow device could insert a wrong term. Once a disconnected device returns, the unused points
that lack its terms are fetched again.
