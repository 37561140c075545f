"""A maintenance that stalls at an understated estimate pays more than a small forward's cap, and that forward is lost.

The wallet is empty, and the pool has one output. The estimate is 11 sat/vB, and blocks take 25.
With `--control` the estimate is 25 until the maintenance has confirmed.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed, start_maintenance


def check_forward(cluster, is_control):
    fund_script = cluster.fund_script

    def fund_after_fee_rise(script, amount_sat):
        cluster.fund_script = fund_script
        cluster.mine_and_wait(1)
        cluster.call_ledger(
            "simsetbehavior", {"mining_sat_per_vb": 25, "estimate_sat_per_vb": 25 if is_control else 11}
        )
        fund_script(script, amount_sat)
        cluster.mine_and_wait(1)
        start_maintenance(cluster)

    def kill_after_blocks(name):
        kill_participant(name)
        for _ in range(8):
            cluster.mine_blocks(1)

    kill_participant = cluster.kill_participant
    cluster.fund_script, cluster.kill_participant = fund_after_fee_rise, kill_after_blocks
    try:
        return check_all_claimed(cluster, [Forward(40_000)], {14: (25, 11)})
    finally:
        cluster.kill_participant = kill_participant


run_check(check_forward)
