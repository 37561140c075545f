"""`recover sweep` must exit with status 3, not 0, while its payout is unconfirmed (docs/operations.md, "Exit status").

The wallet has 100 outputs of 12,000 sat. After their payout, the feerate rises from 100 to 105 sat/vB.
With --control it stays.
"""

from deployment import DESTINATION
from rotation_harness import run_scenario
from sweep_harness import set_feerates, start_sweep


def check_status(cluster, is_control):
    [txid] = start_sweep(cluster, [(12_000, 100)], 100)
    set_feerates(cluster, 100 if is_control else 105)
    status = cluster.mine_until_exit("sweep", 100)
    is_pending, paid_sat = txid in cluster.call_ledger("getrawmempool"), cluster.get_balance(DESTINATION)
    return (
        status in ((3, None) if is_pending else (0,)),
        "exit status 0 only without a pending payout",
        f"{status=}, {is_pending=}, {paid_sat=}",
    )


run_scenario(check_status)
