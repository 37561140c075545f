# A ledger that fails, old channels, and the index on disk

## Problem

Three faults of issue 12 had one cause: all ledger work shared one outcome.

- **Fault 7.** The follower ran the tip, the look-ups and the wallet scan as one pass, and marked the
  view fresh only if all of it succeeded. A peer that named the genesis coinbase as its funding
  transaction made `getrawtransaction` fail for good, and so stopped every penalty, close and
  recovery. An incomplete `txindex` and a busy `scantxoutset` did the same. `status` still counted 7
  healthy voters.
- **Fault 8.** Recovery waited 600 s for all rescans, and lost them when it gave up.
- **Fault 9.** After a restart the resolver asked the voters for the history of each old breach. They
  had deleted it, so each query failed after 1.8 s and was repeated every 5 s. 1,200 of these filled
  all 256 concurrent passes. A breach had no deadline in the queue, so the higher slot never ran.

## Why the checks missed them

- The simulated ledger had only the replies that the follower expected, because one author wrote
  both. It had no error for the genesis coinbase, and no way to fail one method. The simulated peers
  always named a real funding output. (Fault 7)
- The seeded simulation gave voters the ledger itself as their view, so it never ran the follower.
- The recovery tests had chains of a few hundred blocks, which the simulated ledger serves in
  milliseconds. (Fault 8)
- History deletion was tested in the voter and restarts in the resolver, but no test restarted a
  resolver after a deletion. One such breach only logs a warning; starvation needs about 1,000. (Fault 9)

## Decisions

| Question | Chosen | Rejected, and why (by reasoning; none was built) |
|---|---|---|
| What a failed look-up means | The outpoint is unknown, which `LedgerView::is_history_known` shows. Blocks are searched while the call is retried. | Matching the genesis error alone: the next error reply does the same. Treating an error as "unconfirmed": it hides a breach. |
| How far to search without `txindex` | To the genesis block, in windows of 16, 256, 4,096, 65,536 and all blocks. An answer of the index ends it early. | Stopping at the channel's `open_height`: the node chooses that value. |
| What waits for the wallet scan | Nothing, after 2 s. Its result is replayed to the tip in a separate index. | A stale view until it ends: minutes on mainnet, and for good if another process keeps the scan busy. |
| The stored form | One checksummed SQLite row with the whole index and the rescans in progress, rewritten at most every 2 s and in at most 2% of the time. | A row for each outpoint: it needs undo records for reorganizations, and the data changes once per block. The voter's `Store`: it locks its directory, and `recover wait` runs beside `recover plan`. |
| A process on the wrong network | It keeps running with a stale view and logs an error; commands exit. | Exiting: a voter without a ledger can still vote for a close. |
| What recovery waits for | The last 256 blocks. Older closes are found while the sweep runs. | All rescans, without a timeout: an HTLC on an open channel would expire behind a close from years ago. |
| When a resolver stops asking for a history | By the rule by which voters delete it, `FinalView::is_breach_settled` at 100 blocks, in one function. | Believing voters that say "deleted": liars could end a live penalty. |
| The order of passes | Unsettled before settled, then fewer failures, then the deadline, which includes the contest delay. 64 of 256 passes are reserved for live channels that have not failed. | The deadline alone: an old breach has the earliest deadline of all. |

## Siblings found by searching the code

- `check_unclaimed` took "no spend in the view" as "not claimed on the ledger", also during a rescan.
  A voter now answers "not yet".
- The check of HTLC deadlines needed a confirmed unspent funding output, so a failing `gettxout`
  disabled it. The node's funding timeout waited for the look-ups of all channels.
- A peer that named another's output, spent or not, kept `recover sweep` from ever paying out: the
  channel counted as open or resolving. Recovery now compares the output with the channel's.
- The resolver stopped watching the outpoint of a finished channel. A peer can name the outpoint of
  another channel, whose watch would have ended too. Outpoints now stay watched, which also keeps
  their spends in the stored index.
- The watchtower kept the fee reserve's balance for a whole block even if the wallet scan had not
  ended, and a failed mempool call stopped its anchor spends.
- An immature coinbase output counted as a funding output and as a wallet coin.

## Checked against Bitcoin Core's source text

`getrawtransaction` has code -5 for all of: an unknown transaction, a disabled index, an incomplete
index and the genesis coinbase. Only the message tells them apart, so two messages count as "in no
block" and every other one is an error. `scantxoutset` answers -8 while another scan runs.
`pruneheight` is the lowest block that is present, and `getblock` answers -1 below it. The messages
for the index and `pruneheight` were read in Core's files, and the others in forks and in reports that
quote them. Nothing ran against a real bitcoind.

## Results

The 13 system tests in `ledger_faults.rs`, `old_breaches.rs` and `recovery_ledger.rs` that were written
first all failed on the commit before the fix. With 1,200 resolved breaches the new one had no penalty
after 90 s. A restart in the middle of a 3,000-block rescan reads only the remaining blocks, and a
restart after it reads only the 5 new ones.

## Wrong guesses

- A test expected an incomplete `txindex` to leave a transaction in the mempool unknown. Core finds
  it there first, which proves that it is unconfirmed.
- `failed_calls_block_no_penalty` first expected every penalty without a further block. With
  `gettxspendingprevout` failing, a claim of four HTLCs does not replace the earlier claim of two, so
  the other two wait for the next block. The test now mines; the resolver is unchanged.
- That test also expected the force close to return a txid, and coin selection was suspected when it did
  not. The peer's commitment had reached the mempool first, where the node could not see it. The test
  now waits for either commitment, and checks the final balance.
- Unwatching a wrong funding outpoint removed it even if it was an output of another channel's
  commitment. A reread found that, and a test failed before the fix.
- Not waiting for a failing `scantxoutset` seemed enough. Seed 143 of the simulation then lost a forward:
  the watchtower knew no output to pay a fee with. The blocks are now searched for the wallet too.
- The fix was written before its tests, which were then run on the earlier commit.

## Not solved

- While the first wallet scan fails, a process finds old outputs only by reading blocks, which takes
  hours on mainnet. Until then it may be unable to pay for an anchor spend or an HTLC transaction.
- A peer can still make each process read every block since an outpoint of its choice, once.
- While `gettxspendingprevout` fails, a process cannot raise the fee of the peer's commitment, price a
  replacement or read a preimage from the mempool.
- Signets share one genesis block, so a wrong signet is not detected.
