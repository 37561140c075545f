"""A part that has passed RequestAllowance must have a budget after a restart, without a further call.

With --upgrade the cluster starts under LNQUORUM_OLD_BIN, a release without fee outputs.
--control: the cluster does not restart.
"""

import os
import sys

from deployment import BINARY_DIRECTORY, VOTERS
from gateway_channel import GatewayChannel
from node_harness import poll_until
from onchain_harness import WATCHTOWER_NAMES, run_check
from peer import NODE, PEER, build_addition, build_fulfillment

IS_UPGRADE = "--upgrade" in sys.argv
# The smallest default output that suffices for half of the part.
BUDGET_SAT = 256_000


def check_budget(cluster, is_control):
    cluster.start_gateway()
    channel = GatewayChannel(cluster)
    channel.commit_updates(PEER, build_addition(300_000_000, cluster.get_height() + 200))
    channel.call_slot("RequestAllowance", htlc_id=0)
    if not is_control:
        cluster.stop_last_process()
        for name in [*WATCHTOWER_NAMES, *VOTERS]:
            cluster.kill_participant(name)
        cluster.binary_directory = BINARY_DIRECTORY
        for name in [*VOTERS, *WATCHTOWER_NAMES]:
            cluster.start_participant(name)
        cluster.start_gateway()

    def get_bound_sat():
        reserve = cluster.get_status()["fee_reserve"] or {}
        return reserve.get("fee_output_sat", 0) - reserve.get("free_sat", 0)

    def mine_until_bound(expected_sat, block_count):
        for _ in range(block_count):
            if poll_until(lambda: get_bound_sat() == expected_sat, 2):
                return expected_sat
            cluster.call_ledger("simmine", 1)
        return expected_sat if poll_until(lambda: get_bound_sat() == expected_sat, 30) else get_bound_sat()

    # After an upgrade, a refused budget can retire an output, which is bound until a maintenance confirms.
    bound_sat = mine_until_bound(BUDGET_SAT, 24 if IS_UPGRADE else 12)
    channel.commit_updates(NODE, build_fulfillment(0))
    got = [bound_sat, mine_until_bound(0, 24 if IS_UPGRADE else 0)]
    return got == [BUDGET_SAT, 0], f"{BUDGET_SAT} sat bound, and 0 after the fulfillment", got


if IS_UPGRADE:
    os.environ["LNQUORUM_BIN"] = os.environ["LNQUORUM_OLD_BIN"]
run_check(check_budget)
