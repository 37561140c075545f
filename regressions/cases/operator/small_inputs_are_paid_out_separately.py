"""`recover sweep` must pay small outputs separately, and not replace that payout at more than their value.

The wallet has one output of 20,000,000 sat and 20 of 14,000 sat, which cost 5,750 sat each. While those are in the
mempool, the estimate rises from 100 to 400 sat/vB, and falls again. With --control it stays at 100 sat/vB.
"""

import signal

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sweep_harness import wait_for_payouts

DEVICE_INDEXES = (0, 1, 2)


def set_feerate(cluster, sat_per_vb):
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": sat_per_vb, "mining_sat_per_vb": sat_per_vb})


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4, is_funded=False)
    cluster.fund_address(cluster.wallet_address, 20_000_000, 1)
    cluster.fund_address(cluster.wallet_address, 14_000, 20)
    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    set_feerate(cluster, 100)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    _, small_txid = wait_for_payouts(cluster, 2)
    # Only the payout of the large output confirms.
    cluster.processes["sweep"].send_signal(signal.SIGSTOP)
    cluster.call_ledger("simevict", small_txid)
    cluster.generate_blocks(1)
    cluster.processes["sweep"].send_signal(signal.SIGCONT)
    if (wallet_sat := cluster.get_balance(cluster.wallet_address)) != 280_000:
        return False, "280,000 sat in the wallet after the first payout", f"{wallet_sat=}"
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool"), 60), "the mempool has no second payout")
    if not is_control:
        set_feerate(cluster, 400)
        require_true(retry_until(lambda: "no fee within the caps" in cluster.read_log("sweep"), 60), "no warning")
        set_feerate(cluster, 100)
    status = cluster.mine_until_exit("sweep", 300)
    paid_sat, wallet_sat = map(cluster.get_balance, (DESTINATION, cluster.wallet_address))
    return (
        (status, wallet_sat) == (0, 0) and paid_sat >= 20_145_000,
        "exit status 0, an empty wallet and payouts of at least 20,145,000 sat",
        f"{status=} after at most 300 blocks, {paid_sat=}, {wallet_sat=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout)
