"""At a feerate near their caps, the reserve's only output does not multiply in time for 28 paid forwards.

The wallet is empty, and the forwards of 100,000 sat are due together. The estimate is 177 sat/vB, and blocks take 150,
which a close pays only without an extra output. With `--control` they take 100 sat/vB.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    cluster.call_ledger("simsetsplitrejection", False)
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (100 if is_control else 150, 177)})


run_check(check_forwards)
