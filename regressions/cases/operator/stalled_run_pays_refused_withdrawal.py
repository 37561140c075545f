"""`wallet withdraw` exits with 1, and an interrupted earlier run, which still runs in the node, then pays it.

The first run waits for a slow `estimatesmartfee`, and the operator interrupts it.
The mempool rejects the second run's transaction.
The operator believes exit status 1, and proposes the amount again.
--control: there is no first run.
"""

import signal
import subprocess
import threading
import time

from checks import wait_until
from deployment import DESTINATION, decode_address
from ledger_faults import FaultyLedger
from node_harness import poll_until
from onchain_harness import run_check

AMOUNT_SAT = 700_000


def check_withdrawal(cluster, is_control):
    def start_withdrawal(path):
        command = [cluster.binary, "wallet", "withdraw", "--dir", cluster.node_directory, "--approval", path]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def approve_withdrawal():
        return cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", AMOUNT_SAT)

    def delay_estimate(call, forward_call):
        # The node polls the estimates for other targets.
        if call["method"] == "estimatesmartfee" and call["params"][0] == 6:
            is_waiting.set()
            is_released.wait(25)
            return forward_call(call)

    def reject_broadcast(call, _):
        if call["method"] in ("submitpackage", "sendrawtransaction"):
            return {"id": call["id"], "result": None, "error": {"code": -26, "message": "mempool min fee not met"}}

    ledger, is_waiting, is_released = FaultyLedger(cluster, "node"), threading.Event(), threading.Event()
    cluster.start_node()
    for _ in range(2):
        cluster.fund_script(cluster.get_account_script(), 1_000_000)
    cluster.mine_and_wait(3)
    time.sleep(2)
    path = approve_withdrawal()
    if not is_control:
        ledger.intercept_call = delay_estimate
        first = start_withdrawal(path)
        wait_until(is_waiting.is_set, "the first run's estimate")
        first.send_signal(signal.SIGINT)
        first.wait()
    ledger.intercept_call = reject_broadcast
    second = start_withdrawal(path)
    output = second.communicate(timeout=60)[0].strip()
    ledger.intercept_call = None
    is_released.set()
    poll_until(lambda: cluster.call_ledger("getrawmempool"), 5)
    cluster.mine_and_wait(3)
    if second.returncode == 1:
        start_withdrawal(approve_withdrawal()).communicate(timeout=60)
    else:
        start_withdrawal(path).communicate(timeout=60)
    cluster.mine_and_wait(1)
    paid_sat = cluster.call_ledger("simgetbalance", decode_address(DESTINATION))
    return (
        paid_sat == AMOUNT_SAT,
        f"{AMOUNT_SAT} sat",
        f"{paid_sat} sat after exit status {second.returncode}: {output}",
    )


run_check(check_withdrawal)
