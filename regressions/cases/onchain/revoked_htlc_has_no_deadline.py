"""The penalty on a forward's output has no deadline, so the incoming HTLC expires before it can be failed back.

Blocks take 20 sat/vB. The proxy changes only `estimatesmartfee`, which is 5 sat/vB for 64 blocks. The downstream peer
confirms a revoked commitment with the forward, or with `--control` its latest one.
"""

from onchain_harness import open_channels, route_through_proxy, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward


def handle_call(call, forward_call):
    reply = forward_call(call)
    if call["method"] == "estimatesmartfee" and call["params"][0] >= 64:
        reply["result"]["feerate"] = min(reply["result"]["feerate"], 0.00005)
    return reply


def check_fail_back(cluster, is_control):
    route_through_proxy(cluster, handle_call)
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 400_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 200_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 400, b"\1" * 32)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20})
    cluster.mine_and_wait(24)
    outgoing.mine_commitment(2 if is_control else 1)

    while not get_removal(incoming, 0) and cluster.get_height() < incoming_expiry:
        process_messages(incoming, 0.5)
        cluster.mine_and_wait(1)
    process_messages(incoming, 5)
    removal = get_removal(incoming, 0)
    expected = f"update_fail_htlc before the incoming HTLC expires at height {incoming_expiry}"
    return removal == "fail", expected, f"removal {removal} at height {cluster.get_height()}"


run_check(check_fail_back)
