# Onions: the library, what is stored, and replays

The node read a plain field where BOLT 4 has an onion, so it could talk only to test peers. Real onions had to cost under 3% of the p99 of `backed_forwards.toml`, and nothing on the voters.

## The library

| Option | Result |
|---|---|
| `lightning` 0.2.9 | Builds and peels, but fixes an expiry gap of 48 and a maximum of 2,016 blocks, and hides the wrapping of failures. |
| `fiber-sphinx` 3.0 | **Chosen.** Only Sphinx: it builds, peels, wraps and decodes, and leaves every rule to us. Its `secp256k1` 0.30 shares the C library with `bitcoin`. |

Its source was compared with BOLT 4, and the public vectors pass. It differs in three ways. `OnionErrorPacket::split` panics below 32 bytes, so it is not called. Decoding stops at the erring hop, where
BOLT 4 recommends 27 rounds. And `peel` does not return its shared secret. The note therefore keeps the sender's 33-byte key, and a failure repeats the ECDH. That also keeps secrets out of the log.

`pyln-proto` 26.12, which the Python peer uses, needed two corrections in `interop/onion.py`: its stream cipher fails with current `cryptography`, and its filler is wrong if the first and the last payload differ in size.
The second looked like our bug, because only the hop after the node saw a wrong HMAC.

## Aliases

| Option | Result |
|---|---|
| the real short channel id | The ledger view has no transaction index, and the id reveals the funding output. |
| random, stored | Lost with the disk, or it grows the voters' state. |
| a hash of the channel id | Anybody with a route hint can find the funding output, and a funder can search for a collision. |
| a hash of our revocation basepoint | **Chosen.** Only the two parties know it, and the peer cannot influence it. |

Sending `channel_ready` again would tell the peers of older channels their alias. It needs point 1, which the state drops, so that was left out.

## Replays

| Option | Result |
|---|---|
| on the voters | Survives everything, but grows with each forward for up to 4,032 blocks. |
| a look-up in `data/payments` | No memory, but a read waits while the store retires a segment. |
| memory, and rows of the history | **Chosen.** The history already commits each second, reaches the standby, and has the notes of steps for the time between. A forward waits for no further sync. |

The check runs when a step is planned, so that its result is in the same note as the HTLC. A check at the dispatch could not tell a replay from the same HTLC after a restart.
A tag whose step was never certified is removed, because the peer may send that onion again.

## One failure for each key

A failure's key stream depends only on the onion's ephemeral key. BOLT 4 makes a reader abort on a wrong or a repeated HMAC, and the note now gets a failure key only after both checks.

| Path to a second ciphertext | Now |
|---|---|
| An overload refused any packet without peeling it. | It is peeled and tagged first, which raises a refusal from 47 to 127 µs. An unencrypted refusal would be free, but the sender would blame the previous hop's channel. |
| An expiry that was too far got no tag. | It gets one up to 4,032 blocks beyond the limit. Further ones are failed unencrypted, because tags that never expire would displace all others. |
| A replay came after its tag had expired. | Tags stay 144 blocks longer, and older payloads are failed unencrypted. |
| A restart lost a failure's reason, and the retransmission had another. | The start drops that key. |
| An invalid payload has no expiry for a tag. | Unchanged: its failure depends only on the authenticated payload, so the ciphertexts are identical. |

A replay whose tag was lost with a disk, or dropped from a full log, still gets a second failure. Refusing all onions below the dropped expiries would stop honest forwards: 1,000 a second fill the log in 2.3 hours.
The overload's path has a unit test only.

## Cost

Idle 32-core AMD EPYC, five alternating runs of `backed_forwards.toml`, `e5ce48f7` against `c797b635`. A forward is four arrivals.

| | Plain field | Onions |
|---|---|---|
| p99, median and range | 138.3 ms (136.6 to 143.4) | 139.9 ms (139.3 to 141.2) |
| p99 of a forward, median | 360.8 ms | 362.6 ms |
| node's CPU for an arrival, median and range | 2.94 ms (2.83 to 3.29) | 2.98 ms (2.88 to 3.32) |
| voter's writes for an arrival, median | 20.4 KB | 20.2 KB |
| node's writes for an arrival, median | 12.0 KB | 16.4 KB |

`cargo run --release -p lnquorum-channel --example time_onion` on that machine: peeling takes 80 µs, a failure 47 µs, signing a `channel_update` 33 µs, and building two hops 172 µs.
So a forward costs the node 80 µs, and a failed or refused one 127 to 160 µs. Peeling on another task was not timed by itself: it can hide at most those 80 µs for each HTLC of a commitment.

The node's writes were underestimated: three copies of a packet would be 1 KB for an arrival, and the rise is 4.4 KB. Each step logs its whole note, so a packet is in at least two steps of each channel,
and the store writes whole pages. [A later count](node-bottlenecks.md#the-onions-writes) explains half of it. One needless copy was in the step that fulfills the incoming HTLC. Dropping it saved only 1.5% (12.54 to 12.36 KB, one run with 300 channels).
A record of its own for each packet would write it once, but the standby's stream and the log's recovery would need a new kind of record.
