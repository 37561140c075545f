"""BroadcastFunding funds a channel 2,016 blocks after its opening, when the peer may have forgotten it.

--control: after 100 blocks.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE


def check_funding():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        cluster.mine_blocks(100 if IS_CONTROL else 2016)
        for _ in range(20):
            status, _ = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
            if status != "UNAVAILABLE":
                break
        expected = ("OK", 1) if IS_CONTROL else ("FAILED_PRECONDITION", 0)
        actual = (status, cluster.call_ledger("getmempoolinfo")["size"])
        return actual == expected, f"status and mempool size {expected}", actual


run_check(check_funding)
