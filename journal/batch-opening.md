# Many channels in one funding transaction

## Problem

A funding spends only confirmed outputs, because an evicted parent takes its children with it ([the bug](bugs/evicted_funding_chain.md)). So one deposit opened one channel a block, and 2,000 channels took
2,000 blocks. The default `daily_fee_limit_sat` then stopped at 331 channels of 20,000 sat. The devices could already sign a funding of up to 1,024 channels, and required each one's first commitment.

## Options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| How to open many | one transaction | A tree of wallet outputs first costs 101 vB more a channel, and a block. Merging concurrent single requests needs a waiting time, and lets one peer fail a stranger's request. So single requests from one output still take a block each. |
| Size | 2,048 channels: 88,064 vB of outputs, and under 96,000 vB with 128 inputs and a child | 1,024 would need two transactions and a block between them for the reference deployment. |
| Which channels belong together | derived from the funding outpoints, with one scan of the states for each restored batch | A list of slots in each state needs a new encoding, and 16 MB for 2,048 channels. |
| A peer fails after the txid is fixed | start again without that peer, three times at most | All or nothing rarely succeeds with hundreds of peers. Keeping its output would lock funds without a commitment. Dropping only its channel lets one peer fail every attempt. |
| A crash between the first and the last commitment | abandon the batch, unless all steps were logged | Finishing needs the peers' signatures on disk, and peers that have reconnected have already been told that some channels are unknown. |
| Repetition | the file is the target state, matched by peer and capacity | A request id would have to survive the loss of the host, and an edited file would open everything twice. |
| Broadcasts | one for each block, shared by the channels | Each channel's own call would sign the same transaction 2,000 times. |

The node verifies every `funding_signed` before it certifies any. Otherwise one false signature would leave 1,999 certified channels that can never be funded.

## The daily limit

The first idea was to charge a batch less for its closes. That weakens the bound: a hostile node can burn a channel of 20,000 sat entirely in a mutual close (`max_closing_fee_sat` is 25,000), whether or not
it came from a batch. So the charge for each close is unchanged, and 2,000 such channels need an amendment. What was unfair is fixed:

- The node checked each opening at `max_funding_fee_sat`, which would be 100,000,000 sat for 2,000 channels. It now checks the real fee: 86,115 sat at 1 sat/vB.
- A child could pay `max_funding_fee_sat` in all, which raises 86,000 vB by 0.6 sat/vB. Its cap is now that much for each channel. Charging the cap would exceed any limit, so the charge is the limit times
  the least power of two that covers the fee. Each signed child is covered by a charge, so the daily bound stands. A single channel's charge is unchanged.

## Results

Single runs of a development build, on a machine that was shared with other builds. 2,000 channels of 20,000 sat with 200 peers, from one deposit:

| Run | Result |
|---|---|
| `CHANNEL_COUNT=2000 PEER_COUNT=200`, `regressions/cases/node/one_deposit_opens_many_channels.py`, with 64 pooled slots | broadcast after 7.6 s; all usable 3 blocks and 0.7 s later; charge 60,086,115 sat |
| 2,100 pooled slots, one device down | broadcast after 3.4 s |
| then evicted, with the node's disk lost, and another device down in place of the first | restored 0.5 s after the start; at 10 sat/vB a child paid 776,165 sat, and the next block had both |
| node killed 0.5 to 9 s into eight runs of the command, three times with its disk lost | one crash left 1,261 channels `closed` and unfunded; in the end exactly 2,000 were usable |
| 50 channels, recovered by three devices | all 50 resolved, nothing abandoned |

Of 61 variants of a batch file, 23 gave the same channels, and the other 38 an error. None was misread. Thousands separators, decimals and extra columns are refused on purpose.
