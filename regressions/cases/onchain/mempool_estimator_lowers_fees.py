"""From Bitcoin Core 32 on, `estimatesmartfee` returns the lower of two estimates unless the call selects one.

Blocks have needed 50 sat/vB, and the momentary mempool needs 2. Core 32 also deprecates `vsize`, which is left out.
With --control the server is Core 31, which refuses the option.
"""

from deployment import DESTINATION
from ledger_faults import FaultyLedger
from onchain_harness import run_check


def check_feerate(cluster, is_control):
    def answer_call(call, forward_call):
        if call["method"] == "estimatesmartfee" and is_control and len(call["params"]) > 2:
            return {"id": call["id"], "result": None, "error": {"code": -1, "message": "estimatesmartfee conf_target"}}
        reply = forward_call(call)
        if is_control or not (result := reply.get("result")):
            return reply
        if call["method"] == "getnetworkinfo":
            result["version"] = 320_000
        elif call["method"] == "estimatesmartfee" and call["params"][2:] != [{"fee_rate_estimator": "block_policy"}]:
            result["feerate"] = 0.00002
        elif call["method"] == "getmempoolentry":
            result["vsize_adjusted"] = result.pop("vsize")
        return reply

    FaultyLedger(cluster, "node").intercept_call = answer_call
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    cluster.mine_and_wait(1)
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 100})
    approval = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 700_000)
    feerates = []
    for sat_per_vb in (50, 60):
        cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": sat_per_vb})
        txid = cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
        entry = cluster.call_ledger("getmempoolentry", txid)
        feerates.append(round(entry["fees"]["base"] * 1e8 / entry["vsize"]))
    return 50 <= feerates[0] < 60 <= feerates[1], "at least 50 sat/vB, and then at least 60", feerates


run_check(check_feerate)
