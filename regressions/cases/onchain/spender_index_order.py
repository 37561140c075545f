"""With -txospenderindex, gettxspendingprevout can list the mempool's spends first. The client pairs replies by
index."""

import json

from checks import CheckError
from onchain_harness import route_through_proxy, run_check, start_funding


def check_second_funding(cluster, is_control):
    def handle_call(call, forward_call):
        reply = forward_call(call)
        if call["method"] == "gettxspendingprevout" and reply.get("result") and not is_control:
            options = (call["params"] + [{}])[1] or {}
            if not options.get("mempool_only"):
                reply["result"].sort(key=lambda entry: "spendingtxid" not in entry or "blockhash" in entry)
        return reply

    cluster.call_ledger("simsetbehavior", {"spender_index": "Synced"})
    route_through_proxy(cluster, handle_call)
    cluster.start_node()
    for amount_sat in (2_000_000, 5_000_000):
        cluster.fund_script(cluster.get_account_script(), amount_sat)
    cluster.mine_and_wait(1)

    def list_outputs():
        return json.loads(cluster.run_command("wallet", "outputs", "--json", "--dir", cluster.node_directory))

    # The funding spends the last output of the request, whose entry the proxy moves to index 0.
    _, spent = (output for output in list_outputs() if output["account"] == "wallet")
    first = start_funding(cluster, spent["value_sat"] - 1_000_000)
    expected = {spent["outpoint"]: first.peer.funding_txid[::-1].hex()}
    spenders = {output["outpoint"]: output["spending_txid"] for output in list_outputs() if output["spending_txid"]}
    try:
        start_funding(cluster, 1_000_000)
    except CheckError as error:
        return False, "a second channel is funded from the other output", " ".join(str(error).split())
    return spenders == expected, expected, spenders


run_check(check_second_funding)
