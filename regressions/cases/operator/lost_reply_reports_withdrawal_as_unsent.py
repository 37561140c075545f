"""bitcoind accepts and relays a withdrawal, but its reply is lost, and it rejects the fallback call after an eviction.

`wallet withdraw` exits with 1, and a miner confirms the transaction.
--control: the reply arrives.
"""

import subprocess
import time

from deployment import DESTINATION, decode_address
from ledger_faults import FaultyLedger
from onchain_harness import run_check


def check_withdrawal(cluster, is_control):
    def intercept_call(call, forward_call):
        if call["method"] == "submitpackage" and call["params"][0] and not relayed:
            reply = forward_call(call)
            relayed.extend(call["params"][0])
            (txid,) = cluster.call_ledger("getrawmempool")
            cluster.call_ledger("simevict", txid)
            error = {"code": -26, "message": "mempool min fee not met"}
            cluster.call_ledger("simsetbehavior", {"errors": {"submitpackage": error, "sendrawtransaction": error}})
            if not is_control:
                raise ConnectionResetError
            return reply

    ledger, relayed = FaultyLedger(cluster, "node"), []
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    cluster.mine_and_wait(3)
    time.sleep(2)
    path = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 700_000)
    ledger.intercept_call = intercept_call
    command = [cluster.binary, "wallet", "withdraw", "--dir", cluster.node_directory, "--approval", path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    cluster.call_ledger("simminetransactions", relayed)
    paid_sat = cluster.call_ledger("simgetbalance", decode_address(DESTINATION))
    got = f"exit status {result.returncode}, and {paid_sat} sat paid: {result.stderr.strip()}"
    return result.returncode in (0, 3), "exit status 0 or 3", got


run_check(check_withdrawal)
