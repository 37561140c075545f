# The history of the balances

## Problem

The history must match the balances after a crash, and an update must not wait for it. A step's effects are not a
sufficient source: a process can die between a certificate and a write, and its successor gets only the resulting state.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Write `finished_htlcs` in the background. | A crash loses the last batch. |
| Sync an entry before the step. | One more sync for each settlement. |
| Derive entries from the voters' history. | It has no outcomes, routes or trimmed HTLCs. |
| Carry the entry in the step's note until a background commit has it. | A fulfilled HTLC is in a certified state before the step that removes it, and that step's note is synced anyway. |

The entry's time is fixed in the note and is part of its key, so a repeated write changes nothing, and a date range is a
key range. On-chain entries come from blocks and not from the resolver's events, because watchtowers also spend, and the
ledger index has no transaction history of the wallet.

## A wrong guess

A channel's first entry had the time at which it was queued. In the crash test no process lived for a second, so that entry
was lost and queued again, and it was dated after the HTLCs that followed it. The totals were right, and the balance at a date
was not. It now has the earliest time in the note.

With the entries left out of the note, the crash test fails: one channel's history is 67,675,327 msat short.

## Cost

`workloads/peak.toml` for 8 s, three alternating runs on a busy machine with 32 cores. The ranges overlap.

| For each arrival | Without the history | With it |
|---|---|---|
| bytes that the node writes | 10,080; 10,163; 9,000 | 10,041; 9,595; 9,909 |
| the node's CPU, in µs | 2,634; 3,092; 2,880 | 3,148; 2,927; 3,155 |
| median latency, in ms | 40.3; 41.5; 41.1 | 42.0; 41.1; 44.4 |
