"""A running cluster is upgraded by the steps of CHANGELOG.md with HTLCs in flight, and must lose none.

With --upgrade it starts under LNQUORUM_OLD_BIN, a release without fee outputs; otherwise it only restarts. One forward
is then fulfilled off chain and one failed. The node stops for good, and the new budgets must pay for the others.
"""

import sys

from budget_scenario import LIMITS, Forwards, check_claims
from checks import require_true
from deployment import Deployment, retry_until
from operator_harness import restart_cluster, select_old_release
from rotation_harness import run_scenario
from sim_peers import FAIL, FULFILL


def has_all_budgets(cluster):
    reserve = cluster.get_status()["fee_reserve"]
    return reserve["free_sat"] > 0 and reserve["missing_budget_count"] == 0


def check_upgrade(cluster, _is_control):
    set_up = select_old_release if "--upgrade" in sys.argv else Deployment.set_up
    set_up(cluster, limits=LIMITS, is_funded=False, slot_pool_size=8)
    cluster.start_funded(wallet_outputs=(), reserve_outputs=(11_000_000,))
    forwards = Forwards(cluster)
    peers, channels = forwards.peers, forwards.channels[2:]
    payment_ids = {resolution: peers.hold_forward(*channels, 50_000) for resolution in (FULFILL, FAIL)}
    restart_cluster(cluster)

    peers.wait_until_usable(channels)
    for resolution, payment_id in payment_ids.items():
        peers.resolve_htlc(channels[1], payment_id, resolution)
    outcomes = [peers.wait_for_outcome(payment_id) for payment_id in payment_ids.values()]
    if outcomes != ["fulfilled", "failed"]:
        return False, "a fulfilled and a failed forward", outcomes

    def mine_and_check():
        cluster.mine_blocks(1)
        return retry_until(lambda: has_all_budgets(cluster), 3)

    require_true(any(mine_and_check() for _ in range(30)), f"a budget is missing: {cluster.get_status()['problems']}")
    # The old release's peers build no onions.
    if "--upgrade" not in sys.argv:
        forwards.hold_forward(200_000)
    cluster.stop_process("node")
    return check_claims(forwards)


run_scenario(check_upgrade)
