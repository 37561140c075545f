"""Withdraw must not say that nothing changed for an expired approval whose evicted transaction can still confirm.

In the control the transaction stays in the mempool.
"""

import time

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster

ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
LIFETIME_S = 20


def check_withdrawal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 1_000_000)
        cluster.mine_blocks(3)
        act = ("withdrawal", "--address", ADDRESS, "--amount-sat", 100_000)
        path = cluster.approve_admin_operation("--expires-in-s", LIFETIME_S, *act)
        approval, expiry_s = path.read_bytes(), time.time() + LIFETIME_S + 1
        (txid,) = cluster.call_gateway("Withdraw", approval=approval).txids
        if not IS_CONTROL:
            cluster.call_ledger("simevict", txid[::-1].hex())
        time.sleep(max(0, expiry_s - time.time()))
        # A call also returns UNAVAILABLE while the gateway's ledger view lags.
        for _ in range(100):
            status, response = gateway.call_once("Withdraw", approval=approval)
            if status != "UNAVAILABLE" or "the approval has expired" in response:
                break
            time.sleep(0.2)
        if IS_CONTROL:
            return status == "OK", "OK", status
        is_correct = status == "UNAVAILABLE" and "can still confirm" in response
        return is_correct, "UNAVAILABLE, because the transaction can still confirm", f"{status} ({response})"


run_check(check_withdrawal)
