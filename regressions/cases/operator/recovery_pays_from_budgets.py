"""A recovery that pays out the fee reserve at once must keep the budgets, and claim each HTLC in flight with them.

The wallet and the pool are empty, and only three devices remain. With --control it pays out nothing early.
"""

from budget_scenario import LIMITS, Forwards, check_claims
from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario

DEVICE_INDEXES = (0, 2, 4)


def check_recovery(cluster, is_control):
    cluster.set_up(limits=LIMITS, is_funded=False, slot_pool_size=8)
    cluster.start_funded(wallet_outputs=(), reserve_outputs=())
    forwards = Forwards(cluster)
    cluster.wait_until_idle()
    cluster.stop_processes(["node", "watchtower", "device1", "device3", "witness0", "witness1"])
    forwards.peers.process.kill()
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    options = "" if is_control else "--drain-early --drain-reserve"
    cluster.spawn_process("sweep", f"recover sweep --slot-count 0 --dir rescue --plan plan.proposal {options}")

    def is_paid_out():
        cluster.generate_blocks(1)
        return retry_until(lambda: cluster.get_balance(DESTINATION) > 8_000_000, 3)

    require_true(is_control or any(is_paid_out() for _ in range(30)), "the free fee outputs are not paid out")
    return check_claims(forwards)


run_scenario(check_recovery)
