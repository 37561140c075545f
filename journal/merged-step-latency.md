# Waiting for the peer's messages, with merged steps

## Problem

The first timing of merged steps gave a p99 of 138 to 142 ms on `slow_device.toml` and 292 ms on `distant_peers.toml`.
With a round R of 40 ms and a peer round trip P of 43, a busy channel should take at most 3R + 2.5P, or 228 ms.

A trace of the distant run had 273 steps that store, hold, revoke and sign, but 472 that only hold and revoke and 483 that only
store and sign. Once commitments cross, each side answers the other half a cycle late, and they keep crossing until the
channel is idle. The node waited 5 ms for the missing message, which was 40 ms away.

## Options

A scratch discrete-event simulation of BOLT 2 on 2,000 channels compared the rules. For the fixed wait it gave 285 ms, against
the measured 292. It has three waits: (a) with the peer's commitment, for its revocation; (b) with its revocation or
unsigned updates, for its commitment; (c) after a lone revocation that completes our HTLC, for the payee's removal.

| p99 in ms at R, P | 40, 0 | 40, 15 | 40, 40 | 22, 40 | 20, 150 | 40, 40; payee takes 300 ms |
|---|---|---|---|---|---|---|
| fixed 5 ms | 129 | 281 | 285 | 215 | 564 | 291 |
| only for a message that is due at once | 129 | 250 | 264 | 211 | 562 | 271 |
| (a) until the predicted arrival | 129 | 189 | 252 | 193 | 516 | 261 |
| (b) | 129 | 190 | 250 | 190 | 503 | 255 |
| (a) and (b) | 129 | 186 | 249 | 193 | 515 | 258 |
| **all three** | 129 | 171 | 245 | 191 | 514 | 257 |
| all three, for at most one round | 129 | 171 | 245 | 191 | 536 | 257 |

## Decision

`PeerTiming` smooths the time from our commitment to the peer's revocation, up to 500 ms. A step waits until the message that it
answers was sent, plus 1.25 times that time, plus `merge_timeout_ms`. Wait (c) applies only while the peer's last removal was that
prompt, since a peer that forwards the HTLC does not answer at once. Preimages go upstream on receipt, so no wait delays them.

| Measured p99, ms | Fixed 5 ms | Predicted arrival |
|---|---|---|
| peers 15 ms away; one build, one pair of 12 s runs | 283 | 186 |
| the same, whole forwards | 694 | 482 |
| peers 40 ms away; different builds and run lengths | 292 | 243, 246, 253 |

Steps that only hold and revoke fell from 472 to none. Near peers are unaffected. Other policies pass, in one run each:
`two_of_three.toml` with a p99 of 160 ms, and `three_of_seven.toml` with 48.

## Wrong guesses

- **A short wait is harmless for a distant peer.** It was worse than none: 281 against 250 ms at P = 15.
- **The fourth round makes the p99 with near peers.** In the simulation the p99 is 129 ms with it, which is three cycles of 43.
  The measured 140 is those cycles and their variance (`round-latency.md`). The fourth round remains: the peer's commitment arrives
  during a step, and its next update queues behind both. Removing it needs a vote on an uncertified parent.
- **A wait longer than a round cannot pay.** It does on a busy channel, because it ends the crossing.

## Left open

Without witnesses the p99 is 2 to 5% above that of `5090ac4` (1,633 and 1,709 against 1,594 and 1,621 ms), at an equal median. The cause was not traced.
