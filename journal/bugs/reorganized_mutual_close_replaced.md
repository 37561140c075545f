# A reorganization turned a mutual close into a force close

A model-run test of on-chain resolution found it. One block was replaced while the estimate was 5% above the close's feerate. Our commitment replaced the
close, and our balance waited for the contest delay.

**Cause.** A confirmed spend starts a resolver task. Without the spend, each task forced a close, whatever had started it.

**Fix.** A task that only a mutual close started now broadcasts that close again. A close request or an HTLC deadline ends this. The resolver also shares
the rule of `--force`, and keeps a mutual close at 90% of the 144-block estimate. That rule alone would have passed the finder's script, but not a larger rise or an eviction.

**Cost.** After a reorganization an underpaying close waits, as it did before its first confirmation. See `reorganized_mutual_close_stalls.md`.

**Tests.** `reorganized_mutual_close_replaced.py` and `reorganized_mutual_close_evicted.py` in `regressions/cases/onchain`.
