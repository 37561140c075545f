"""A funding with a push must return to the mempool if it is evicted while the node is down.

Only the devices can sign it again, and its approval has expired. With --control the node keeps running.
"""

import threading
import time

from onchain_harness import ClaimingChannel, accept_channel_ignoring_errors, mine_until_confirmed, run_check

APPROVAL_LIFETIME_S = 20


def check_restoration(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    channel = ClaimingChannel(cluster)
    channel.check_connection()
    acceptance = threading.Thread(target=accept_channel_ignoring_errors, args=(channel,), daemon=True)
    slot = cluster.run_command("channel", "reserve", "--dir", cluster.node_directory)
    approval = cluster.approve_admin_operation(
        "--expires-in-s", APPROVAL_LIFETIME_S, "push", "--slot", slot, "--amount-msat", 1000
    )
    expires_at_s = time.time() + APPROVAL_LIFETIME_S
    acceptance.start()
    options = ("--peer-id", channel.node_id.hex(), "--amount-sat", 1_000_000, "--push-approval", approval)
    cluster.run_command("channel", "open", "--dir", cluster.node_directory, *options)
    acceptance.join()
    txid = channel.peer.funding_txid[::-1].hex()
    time.sleep(max(0, expires_at_s - time.time()))
    if not is_control:
        cluster.kill_participant("node")
    cluster.call_ledger("simevict", txid)
    if not is_control:
        cluster.start_node()
    (is_confirmed,) = mine_until_confirmed(cluster, [txid], 2)
    reasons = [problem["reason"] for problem in cluster.get_status()["problems"]]
    return is_confirmed, "the funding confirms", f"{is_confirmed=}, {reasons=}"


run_check(check_restoration)
