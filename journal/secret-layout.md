# The layout of peer secrets

## Problem

2,000 channels of a million secrets are 64 GB at 32 bytes each. The targets are 34 bytes a secret,
two disk reads for a cold lookup, a restart under 1 s and 128 MiB of memory. Appends arrive
interleaved, must be durable with the vote, and skip numbers on a lagging voter.

## Layouts

2,000 channels, written round-robin, with the page cache emptied before each lookup. The machine
was busy, so the latencies are only indicative. The first four rows are from a scratch program.

| Layout | Secrets | Bytes a secret | Reads, p50 / p99 | Lookup p99 | Peak RSS |
|---|---|---|---|---|---|
| SQLite, a row for each secret | 2 million | 51.2 | 1 / 2 | 0.3 ms | 7 MiB |
| `fjall`, a key for each secret | 2 million | 40.0 after a major compaction, without its journals | 2 / 3 | 1.3 ms | 83 MiB |
| SQLite, a row for 125 secrets | 20 million | 37.1 | 2 / 3 | 0.7 ms | 7 MiB |
| `fjall`, a key for 125 secrets | 20 million | 33.0 after a major compaction, without its journals | 2 / 3 | 1.1 ms | 94 MiB |
| A file for each channel, 125 secrets a page | 40 million | 33.1 | 1 / 1 | 0.2 ms | 49 MiB |

Per-secret keys miss the space target. With pages, both stores already need three reads at a
hundredth of the full size, and `fjall` rewrites immutable data as it compacts. Secrets are dense by
number, so an offset replaces the index: the files won.

## Decisions

**Only complete pages go to the file.** Rewriting a partial page in place could tear secrets that
were already acknowledged, and a lagging voter has several runs within one page. Incomplete pages
are therefore SQLite rows, and a page of the file is written once.

**Two databases.** A commit only journals its history operations, in one row. A background thread
applies them to a second database. Applying them in the commit would write a scattered page for
each append, and a long deletion would block votes. At first every read flushed the whole queue;
a background copy would have made that many small flushes, so a read now applies only its own slot.

**125 secrets a page.** Two running hashes and a CRC leave room for 125, or 32.77 bytes a secret.
With both hashes a page verifies alone, together with its HTLC row, and gives the trusted hash for
the gap before it.

**Shachains keep at most 32 running hashes.** One for each page would not be constant space. A
chunk read rehashes the interval between two of them, which is slow for a long chain but rare. A
copy runs backward while a shachain grows forward, so a wiped voter first stores full pages, and
folds them into the chain when the gap closes.

**Deletion waits for 100 confirmations**, not the manifest's 3: after a deeper reorganization the
peer could breach a channel whose secrets are gone. A deleted channel keeps a tombstone, or the
voter's next start would turn its certified state into a gap again.

**Pruning is off by default** because it weakens P7. A voter that prunes never vouches for a range;
otherwise voters could drop it in turn, each relying on the next.

## Failures

- The first measurement at 2 million secrets gave 39.4 bytes a secret. The journal's freed pages,
  12 MB, stayed in the record database. A clean stop now vacuums a mostly free file: 33.2.
- A lookup in an incomplete page took up to three reads, through a table that also held the HTLC
  records. Those pages now have their own table, whose root is read at the start: two reads.
- Runs with 1.7 and 1.5 billion secrets were stopped when other jobs filled the shared disk. The
  full 2 billion then ran on an idle machine: 32.77 bytes a secret, one read, a lookup p99 of
  0.17 ms, a restart in 6 ms and 90 MiB.
