# The reconnect storm

`reconnect_storm.toml` took 649 ms at `93e430c` and 1,100 ms at `386e0c8`. All runs here are on an idle machine with 32 AMD EPYC vCPUs.

## The cause

Temporary log lines timed each phase of each channel's start. In a run of 1,064 ms, all channels but one were usable after 647 ms.
For that one, two voters' promises listed a step and four were empty, and the tally waited 508 ms: `DEFERRAL_TIMEOUT`.
Since `b96e6da` a node prefers a quorum of five empty promises, which lets it abandon an invalid step. The fifth had to come from the device that is 300 ms slow.

So the result is bimodal, and depends on whether the kill leaves a step at exactly two voters. With `e96d8ab`'s behaviour, two of seven runs took over 1,000 ms,
and the others 629 to 689. All three runs of `386e0c8` were that slow, but they were not traced. The commits were not bisected.

Wrong guesses: signer selection (`99bc3cf`), and the refetching of points. A reconnection needs no new point. Six runs with `duration_s = 14` did not show the wait (641 to 704 ms).

## Changes

| Change | Gain by itself |
|---|---|
| Send `CheckStep` during the wait, and take the step once an update quorum finds it valid. An empty quorum would have led to the same check. A step that fails it waits as before. | that wait: 508 ms before, 37 to 99 ms after |
| Preallocate the file descriptor table. Linux doubles it on demand, and waits for an RCU grace period each time. | the last handshake after the listener opens: 259 to 299 ms before, 91 to 94 ms after |
| Sign a missed commitment while the peer's claimed secret is checked. | one round of about 37 ms; not timed alone |

The first two together gave 639, 619 and 673 ms, against 1,064, 629 and 689 without them. So faster handshakes alone hardly change `reconnect_ms`:
the median channel is usable about 45 ms earlier, but the last ones are those with a pending step.

Rejected without a build: a shorter `DEFERRAL_TIMEOUT`, or no wait for voters that are marked slow. Both would bind a slot to an invalid step more often.

| Four alternating runs | `reconnect_ms` | Median |
|---|---|---|
| `058acfe` | 938, 949, 997, 917 | 944 |
| `e96d8ab` | 1,045, 670, 652, 666 | 668 |
| `86117aa`, with all three changes | 591, 582, 592, 624 | 592 |

The p99 of all arrivals was 166 to 178 ms, against 161 to 176 at `e96d8ab`, and 2 to 9 ms higher in each pair.

## What remains

Opening the client and its log takes 150 to 190 ms, probably for SQLite's recovery of about 80 MB of write-ahead logs; that was not profiled.
The epoch and the reports take about 120 ms. A channel with a pending step then needs up to six serial rounds of about 37 ms:
promise, accept, vote, the next promise, the recorded preimages, and the claimed secret.
