"""A repeated UpdateChannel that has taken effect must not return FAILED_PRECONDITION on the standby gateway.

The control restarts the first gateway on its own disk instead.
"""

import time

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import build_addition


def check_replay():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=500000")
        channel = GatewayChannel(cluster, push_msat=400_000_000)
        commitment = channel.build_peer_commitment(build_addition(5_000_000, cluster.get_height() + 200))
        request = {"holder_commitment": commitment} | channel.build_answer(build_offer(cluster, 7_000_000))
        # The caller discards this response, as if the gateway had failed before sending it.
        channel.call_slot("UpdateChannel", **request)
        cluster.gateway.kill_process()
        gateway = cluster.start_gateway(None if IS_CONTROL else cluster.copy_node_directory("standby"))

        for _ in range(100):
            status, response = gateway.call_once("UpdateChannel", slot=channel.slot, **request)
            if status != "UNAVAILABLE":
                break
            time.sleep(0.2)
        state = channel.call_slot("GetChannel")
        offer_count = sum(htlc.is_offered for htlc in state.htlcs)
        detail = "" if status == "OK" else f" ({response})"
        actual = (
            f"{status}{detail}, with holder_revoked_count={state.holder_revoked_count} and {offer_count} offered HTLC"
        )
        return status == "OK", "OK for the replay of the channel's last call", actual


run_check(check_replay)
