"""`wallet withdraw` on a stopped node's directory spends the input of that node's evicted funding.

--control: without the eviction.
"""

from contextlib import suppress

from checks import CheckError, wait_until
from onchain_harness import mine_until_confirmed, route_through_proxy, run_check, start_funding

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_funding(cluster, is_control):
    queried_txids = set()

    def handle_call(call, forward_call):
        reply = forward_call(call)
        if call["method"] == "getmempoolentry":
            queried_txids.add(call["params"][0])
        return reply

    route_through_proxy(cluster, handle_call)
    cluster.start_node()
    for amount_sat in (500_000, 3_000_000):
        cluster.fund_script(cluster.get_account_script(), amount_sat)
    cluster.mine_and_wait(1)
    channel = start_funding(cluster, 1_000_000)
    txid = channel.peer.funding_txid[::-1].hex()
    wait_until(lambda: txid in queried_txids, "the node's last check of the funding at this height")
    if not is_control:
        cluster.call_ledger("simevict", txid)
    cluster.kill_participant("node")
    # A refusal of the proposal or of the withdrawal is correct.
    withdrawal_txid = None
    with suppress(CheckError):
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
        arguments = ("--dir", cluster.node_directory, "--approval", approval)
        withdrawal_txid = cluster.run_command("wallet", "withdraw", *arguments).split()
    cluster.start_node()
    are_confirmed = mine_until_confirmed(cluster, [txid], 4)
    phase = cluster.show_channel(channel)["phase"]
    actual = f"confirmed {are_confirmed}, phase {phase}, withdrawal {withdrawal_txid}"
    return all(are_confirmed), "the funding confirms, as `channel open` exited with 0", actual


run_check(check_funding)
