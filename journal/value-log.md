# A voter's writes with many channels

## The problem

With 100,000 channels a voter wrote 30 to 33 KB an arrival, for 4 KB of new data, and with `backed_forwards.toml` 20 KB. The writes of each thread, from `/proc/PID/task/TID/io`, show where:

| KB an arrival, one device | Commits | Retirement | History | Ledger index | All |
|---|---|---|---|---|---|
| `backed_forwards.toml`, before | 12.4 | 3.7 | 1.1 | 2.2 | 19.4 |
| the same, after | 11.9 | 1.4 | 1.1 | 0 | 14.6 |
| `capacity.toml` with 30,000 channels at 800/s, before | | | | | 29.3 |
| the same, after | 9.1 | 3.2 | 1.9 | 0 | 15.9 |

These are single runs of 20 s on a busy machine. The last one was overloaded, so its commits were larger and fewer; its total is over completed arrivals, and its parts over all.
The node's writes there fell from 29.8 to 11.2 KB. No run had 100,000 channels.

## What changed, and what each change gains

**The value log.** A retirement put each surviving record into a B-tree, which cost an 8 KiB page in its log and again in its file. It now appends the values to an immutable file, and one row with their locations to `records.db`.

| Option | Outcome |
|---|---|
| Smaller pages | Not built. A state still costs twice its size, and the kernel writes 4 KiB for each page of a checkpoint. |
| Only large values in files | Rejected. Each slot's offers and forwards are small records, whose scattered pages would cost about 4 KB an arrival. |
| Locations in a B-tree | Rejected. One retirement would touch nearly each of its 400 pages, an estimated 3.5 KB a state. |
| A state only every 16 steps | Rejected. A forward leaves a cold channel about five steps, which have more bytes than its state, and a start would have to replay them. |
| `fjall` or `raft-engine` | Rejected in `record-store.md`. They would also replace the checks for rollback and the erasure. |
| **Files, and an index in memory** | Kept. SQLite still makes every commit and every retirement atomic. It costs about 70 bytes of memory a key, and up to twice the disk space. |

`data/payments` keeps the B-tree, because its keys grow with the history. The node's step log uses the value log too.
Once the files have twice the live bytes, a retirement also copies the sparsest ones. A run of 30 s does not get there. By a model of uniform updates, it adds about a quarter to a retirement's writes.

**The history's flush.** Each flush rewrites two pages of every active channel, and with 100,000 channels hardly any were shared in 5 s. The interval now grows with the channels, to 50 s, and the flush runs throughout it. The journal has the entries meanwhile.
New heads are still applied within seconds, because they reveal gaps.

**Appends to the history.** An append also rewrote its channel's whole incomplete page, which grows to 124 entries. No benchmark shows that, because its channels are new. From the 16th entry of a page on, an append now gets a row of its own.
With 100 channels of 62 entries and three HTLCs each, one append to each wrote 30.2 KB a channel before, and 6.9 after. A shorter page is still rewritten, because a row repeats 80 bytes of heads.

**The ledger index** was rewritten whole after every block. A small change of a large index now waits for 20 ms an entry, or 72 blocks. A benchmark mines much faster than Bitcoin, so this gains less in production.

## Not built

- A step's operations are written twice, with the vote and with the certificate. Writing them once would save 1.2 to 2.8 KB an arrival, but every reader of a vote record would have to join two records.
- A state is written to the journal and again to the value log. Bypassing the journal would save 2.6 KB, but an older state in a segment could then replace a newer one.

## Power loss

`scripts/check-power-loss` records a workload with `strace`: commits, retirements, the conversion, a relocation, an erasure and two restarts. It builds four images after each call, which keep none, half, nine tenths or all of the unsynced sectors and directory changes.
All 3,696 images had exactly the records and secrets of some commit from the last acknowledged one on. Without the sync of the directory 379 were damaged, and without that of the value file 1,840.

## A wrong guess

`unprune_history` first skipped the queued operations, to start faster after a crash. The model test found an append to a pruned range that then came back. It now skips them only if nothing is pruned.
