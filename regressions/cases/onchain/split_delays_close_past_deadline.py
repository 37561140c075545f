"""Watchtowers return in a paid forward's last blocks, and its close waits instead of paying its cap.

The pool has one output of 10,000,000 sat, and the wallet is empty. Both watchtowers are stopped from the deposit
until 2 blocks before the expiry. Blocks take the estimate of 100 sat/vB, and the close's cap buys about 160.
With `--understated` they return 5 blocks before the expiry, and blocks take 140.
With `--control` the estimate and the blocks are at 70.
"""

import sys
import time

import reserve_scenario
from onchain_harness import WATCHTOWER_NAMES, run_check
from reserve_scenario import Forward, check_all_claimed

RESTART_BLOCKS, MINING_SAT_PER_VB = (5, 140) if "--understated" in sys.argv else (2, 100)


def check_forward(cluster, is_control):
    fund_script, create_forwards = cluster.fund_script, reserve_scenario.create_forwards

    def fund_without_watchtowers(script, amount_sat):
        cluster.fund_script = fund_script
        cluster.mine_and_wait(1)
        for name in WATCHTOWER_NAMES:
            cluster.kill_participant(name)
        # The original also waits for a watchtower's pass.
        cluster.wait_for_voters = lambda: time.sleep(1.5)
        return fund_script(script, amount_sat)

    def create_forwards_and_restart(*arguments):
        incomings, expiries = create_forwards(*arguments)
        cluster.kill_participant("node")
        mining, estimate = (70, 70) if is_control else (MINING_SAT_PER_VB, 100)
        cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": mining, "estimate_sat_per_vb": estimate})
        cluster.call_ledger("simmine", min(expiries) - RESTART_BLOCKS - cluster.get_height())
        for name in WATCHTOWER_NAMES:
            cluster.start_participant(name)
        return incomings, expiries

    cluster.fund_script, reserve_scenario.create_forwards = fund_without_watchtowers, create_forwards_and_restart
    reserve_scenario.START_BLOCKS = RESTART_BLOCKS
    return check_all_claimed(cluster, [Forward(300_000, pending_count=14)], {})


run_check(check_forward)
