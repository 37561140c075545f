"""As `unsplit_reserve_delays_capped_claims`, under the mempool policy of Bitcoin Core 29.

There a close that splits the pool must also exceed the feerate of the child that it replaces.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    cluster.call_ledger("simsetpolicy", "core29")
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (100 if is_control else 150, 177)})


run_check(check_forwards)
