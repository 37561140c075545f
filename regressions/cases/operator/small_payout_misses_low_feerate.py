"""`recover sweep` must pay out small outputs at the first estimate, without waiting for the payout of large ones.

The wallet has one output of 20,000,000 sat and 200 of 5,000 sat. With the first block, the feerate rises from 10 to
45 sat/vB, at which the latter exceed the cap. With --control it stays.
"""

from deployment import DESTINATION, retry_until
from rotation_harness import run_scenario
from sweep_harness import set_feerates, start_sweep


def check_payout(cluster, is_control):
    start_sweep(cluster, [(20_000_000, 1), (5_000, 200)], 10)
    retry_until(lambda: len(cluster.call_ledger("getrawmempool")) == 2, 60)
    cluster.stop_process("sweep")
    cluster.generate_blocks(1)
    set_feerates(cluster, 10 if is_control else 45)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    status = cluster.mine_until_exit("sweep", 600)
    paid_sat, wallet_sat = map(cluster.get_balance, (DESTINATION, cluster.wallet_address))
    return (
        (status, wallet_sat) == (0, 0) and paid_sat >= 20_880_000,
        "exit status 0, an empty wallet and payouts of at least 20,880,000 sat",
        f"{status=}, {paid_sat=}, {wallet_sat=}",
    )


run_scenario(check_payout)
