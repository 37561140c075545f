"""bitcoind relays a funding, but its reply is lost, and it rejects the fallback call after an eviction.

BroadcastFunding returns FAILED_PRECONDITION, which says that nothing has changed.
--control: bitcoind rejects the first call too, so that status is right.
"""

import threading

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from onchain_harness import CallProxy
from peer import NODE


def check_funding():
    def handle_call(call, forward_call):
        if not is_faulty.is_set():
            return forward_call(call)
        if call["method"] == "submitpackage" and call["params"][0] and not relayed and not IS_CONTROL:
            forward_call(call)
            relayed.extend(cluster.call_ledger("getrawmempool"))
            cluster.call_ledger("simevict", *relayed)
            raise ConnectionResetError
        if call["method"] in ("submitpackage", "sendrawtransaction"):
            return {"id": call["id"], "result": None, "error": {"code": -26, "message": "mempool min fee not met"}}
        return forward_call(call)

    with run_gateway_cluster() as cluster:
        is_faulty, relayed, path = threading.Event(), [], cluster.node_directory / "config.toml"
        path.write_text(path.read_text().replace(cluster.config["ledger"]["url"], CallProxy(cluster, handle_call).url))
        gateway = cluster.start_gateway()
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        is_faulty.set()
        for _ in range(20):
            status, _ = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
            if relayed or status != "UNAVAILABLE":
                break
        expected = ("FAILED_PRECONDITION", 0) if IS_CONTROL else ("UNAVAILABLE", 1)
        actual = (status, len(relayed))
        return actual == expected, f"status and relayed count {expected}", actual


run_check(check_funding)
