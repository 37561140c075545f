"""With -txospenderindex, gettxspendingprevout can list the mempool's spends first. The client pairs replies by
index."""

from checks import CheckError
from onchain_harness import run_check, start_funding

EXPECTED_FAILURE = r"the wallet has no usable outputs"


def check_second_funding(cluster, is_control):
    def handle_call(call, forward_call):
        reply = forward_call(call)
        if call["method"] == "gettxspendingprevout" and reply.get("result") and not is_control:
            options = (call["params"] + [{}])[1] or {}
            if not options.get("mempool_only"):
                reply["result"].sort(key=lambda entry: "spendingtxid" not in entry or "blockhash" in entry)
        return reply

    cluster.call_ledger("simsetbehavior", {"spender_index": "Synced"})
    cluster.route_through_proxy(handle_call)
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 5_000_000)
    cluster.mine_and_wait(1)
    start_funding(cluster, 1_000_000)
    expected = "a second channel of 1,000,000 sat is funded from the 4,000,000 sat of change"
    try:
        start_funding(cluster, 1_000_000)
    except CheckError as error:
        return False, expected, " ".join(str(error).split())
    return True, expected, "it is funded"


run_check(check_second_funding)
