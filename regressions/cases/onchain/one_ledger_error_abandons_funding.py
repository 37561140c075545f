"""One failed RPC call marks a channel `closed` although the mempool has its funding, which then confirms.

The funding has waited in the mempool for 2,016 blocks.
--control: no call fails.
"""

from checks import wait_until
from ledger_faults import FaultyLedger
from node_actions import suspend_confirmations
from node_harness import poll_until
from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_funding(cluster, is_control):
    ledger, failed_calls = FaultyLedger(cluster, "node"), []
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    suspend_confirmations(cluster)
    channel = start_funding(cluster, 1_000_000)
    txid = channel.peer.funding_txid[::-1].hex()
    cluster.mine_and_wait(2020)

    def fail_one_call(call, _):
        if call["method"] == "getmempoolentry" and not failed_calls and not is_control:
            failed_calls.append(call)
            return {"id": call["id"], "result": None, "error": {"code": -28, "message": "Loading block index"}}

    ledger.intercept_call = fail_one_call
    cluster.mine_and_wait(1)
    wait_until(lambda: failed_calls or is_control, "a failed call")
    poll_until(lambda: cluster.show_channel(channel)["phase"] == "closed", 2)
    cluster.call_ledger("simsetbehavior", {})
    (is_confirmed,) = mine_until_confirmed(cluster, [txid], 3)
    cluster.mine_and_wait(6)
    phase = cluster.show_channel(channel)["phase"]
    return is_confirmed and phase != "closed", "a confirmed funding and an open channel", (is_confirmed, phase)


run_check(check_funding)
