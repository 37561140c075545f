"""A failed `estimatesmartfee` raises the fees of a pending funding and a pending withdrawal to 20 sat/vB.

--control: no call fails.
"""

from ledger_faults import FaultyLedger
from node_actions import suspend_confirmations
from node_harness import poll_until
from onchain_harness import run_check, start_funding

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_fees(cluster, is_control):
    def fail_estimate(call, _):
        if call["method"] == "estimatesmartfee" and not is_control:
            return {"id": call["id"], "result": None, "error": {"code": -28, "message": "Loading block index"}}

    def read_mempool():
        return set(cluster.call_ledger("getrawmempool"))

    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    for _ in range(2):
        cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    suspend_confirmations(cluster)
    path = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000)
    command = ("wallet", "withdraw", "--approval", path, "--dir", cluster.node_directory)
    cluster.run_command(*command)
    start_funding(cluster, 1_000_000)
    txids = read_mempool()
    ledger.intercept_call = fail_estimate
    cluster.mine_and_wait(1)
    cluster.run_command(*command)
    poll_until(lambda: len(read_mempool()) > len(txids), 5)
    new_count = len(read_mempool() - txids)
    return (len(txids), new_count) == (2, 0), "2 transactions and 0 bumps", f"{len(txids)} and {new_count}"


run_check(check_fees)
