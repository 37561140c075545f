# A recovery did not combine its devices' histories

A model-run test of recovery found this.

## How it showed

Each of three surviving devices had missed another part of a channel's history. After a breach, the recovery claimed 699,770 of 1,000,000 sat. It left
the revoked HTLC unpunished, and then the peer's HTLC transaction too.

## Cause

- Gaps were copied only to a voter that had finished its start, which a restarted survivor never does.
- The scan for HTLCs needed one voter with all of them, ended at that voter's first gap, and discarded its matches on failure.
- The second-level output of an unexplained output was ignored.

## Fix

- Frozen devices get their gaps copied too.
- A voter answers `ReadHtlcs` across its gaps and its missing newest entries. The matches of all voters add up, and are punished even if other outputs stay unexplained.
- A second-level output is punished with the secret alone.

One position shared by all voters' scans was rejected by reasoning: a lying voter could move it past the HTLC. Copying alone would not help below an entry that every survivor lacks.

## Cost

None in updates. A penalty that no history completes reads all stored entries at each retry, as it did on a voter without gaps.

## Tests

`regressions/cases/onchain/penalty_with_split_history.py`, `onchain::partial_history`, and `htlc_scan_resumes_below_a_gap_or_a_missing_tail`.

The case races with the copy of the first gap, so on a busy machine the earlier binary lost the HTLC in only 2 of 3 runs. It also requires that no gap is left, which
failed in every run without the fix. `partial_history` has no race.
