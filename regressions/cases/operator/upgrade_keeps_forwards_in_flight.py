"""Forwards that are in flight during an upgrade must be claimed, also if the node then turns hostile.

With --upgrade the cluster starts under LNQUORUM_OLD_BIN, a release without fee outputs; otherwise it only restarts.
The wallet is empty. The node stops for good once each forward has its budgets, or with --at-once before it has
started. The next peer then claims the forwards on the ledger, and the feerate rises to 50 sat/vB.
"""

import sys

from case_result import print_log
from deployment import BINARY_DIRECTORY, VOTERS, retry_until, run_check
from sim_peers import Peers

IS_UPGRADE = "--upgrade" in sys.argv
FORWARDS_SAT = [400_000, 900_000]
PUSH_SAT = 2_000_000
# Below the smallest forward, so that no loss of one passes for fees.
MAX_FEE_SAT = 300_000


def sum_balances_sat(cluster):
    return sum(int(cluster.run_command(f"wallet balance --dir operator {option}")) for option in ("", "--fee-reserve"))


def check_upgrade(cluster, is_control):
    cluster.start_funded(wallet_outputs=())
    initial_sat = sum_balances_sat(cluster)
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(0, 5_000_000, 0), (1, 5_000_000, PUSH_SAT)])
    payment_ids = [
        peers.hold_forward(incoming, outgoing, sat, expiry_height=cluster.get_height() + 40) for sat in FORWARDS_SAT
    ]
    incoming_expiry = cluster.get_height() + 90
    assert retry_until(lambda: all(peers.get_snapshot(channel)["is_idle"] for channel in (incoming, outgoing)))

    cluster.stop_processes(["node", *cluster.watchtowers, *VOTERS])
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.start_participants(VOTERS + cluster.watchtowers)
    if "--at-once" not in sys.argv:
        cluster.start_participants(["node"])
        for _ in range(12):
            if retry_until(lambda: cluster.get_status()["fee_reserve"]["missing_budget_count"] == 0, 2):
                break
            cluster.generate_blocks(1)
        else:
            return False, "each forward gets its budgets", cluster.get_status()["problems"]
        print_log(cluster.run_command("status --dir node"))
    if not is_control:
        cluster.stop_processes(["node"])
    peers.set_offline(1)
    for payment_id in payment_ids:
        peers.resolve_htlc(outgoing, payment_id)
    peers.broadcast_commitment(outgoing)
    mine_claims(cluster, peers, outgoing, cluster.get_height() + 6)
    cluster.generate_blocks(incoming_expiry - 20 - cluster.get_height())
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 50, "estimate_sat_per_vb": 50})
    mine_claims(cluster, peers, incoming, incoming_expiry + 3)
    if is_control:
        cluster.run_logged("channel close --dir node --all --force")
    expected_sat = initial_sat + PUSH_SAT
    for _ in range(12):
        cluster.call_ledger("simmine", 30)
        if retry_until(lambda: sum_balances_sat(cluster) >= expected_sat - MAX_FEE_SAT, 1):
            break
    missing_sat = expected_sat - sum_balances_sat(cluster)
    # A gain means that the next peer has not claimed a forward, which could hide the loss of the other.
    return 0 <= missing_sat <= MAX_FEE_SAT, "only fees are lost", f"{missing_sat} sat are missing"


def mine_claims(cluster, peers, channel, last_height):
    """Mines to `last_height`. At each block the peer of `channel` claims what it can, and a watchtower acts."""
    while cluster.get_height() < last_height:
        peers.claim_htlcs(channel)
        cluster.generate_blocks(1, 1, 0.1)
        retry_until(lambda: is_watchtower_current(cluster), 10)


def is_watchtower_current(cluster):
    passes = [watchtower["last_pass"] for watchtower in cluster.get_status("operator")["watchtowers"]]
    return any(last_pass and last_pass["height"] == cluster.get_height() for last_pass in passes)


run_check(check_upgrade, binary_variable="LNQUORUM_OLD_BIN" if IS_UPGRADE else "LNQUORUM_BIN")
