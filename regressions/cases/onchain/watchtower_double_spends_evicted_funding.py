"""With an empty reserve, a watchtower pays for an urgent close with the input of a stopped node's evicted funding.

The wallet has another output. --control: the mempool keeps the funding.
"""

from checks import wait_until
from node_actions import get_funding_spend
from onchain_harness import mine_until_confirmed, open_channels, run_check, start_funding
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_funding(cluster, is_control):
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    approval_path = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval_path)
    for amount_sat in (1_100_000, 3_000_000):
        cluster.fund_script(cluster.get_account_script(), amount_sat)
    cluster.mine_and_wait(incoming_expiry - 20 - cluster.get_height())
    txid = start_funding(cluster, 1_000_000).peer.funding_txid[::-1].hex()
    cluster.kill_participant("node")
    if not is_control:
        cluster.call_ledger("simevict", txid)
    cluster.mine_blocks(8)
    wait_until(lambda: get_funding_spend(incoming), "the watchtower's close")
    cluster.mine_blocks(1)
    cluster.start_node()
    are_confirmed = mine_until_confirmed(cluster, [txid], 2)
    return all(are_confirmed), "the funding confirms, as `channel open` exited with 0", f"confirmed {are_confirmed}"


run_check(check_funding)
