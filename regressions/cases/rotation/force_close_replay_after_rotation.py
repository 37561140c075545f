"""ForceClose on a channel that was resolved before a rotation must not return UNAVAILABLE without end.

The control restarts the gateway without a rotation.
"""

from checks import require_true
from deployment import retry_until
from gateway_channel import GatewayChannel
from gateway_rotation_harness import attach_gateway
from peer import PEER
from rotation_harness import Rotation, run_scenario

RETRY_TIMEOUT_S = 15


def check_replay(cluster, is_control):
    cluster.set_up()
    with attach_gateway(cluster):
        channel = GatewayChannel(cluster, push_msat=400_000_000)
        channel.commit_updates(PEER, cluster.build_peer_update())
        channel.force_close()
        cluster.generate_blocks(110, 25)
        require_true(cluster.wait_until_resolved(cluster.voters), "the voters did not resolve the channel")
        cluster.gateway.kill_process()
        if not is_control:
            Rotation(cluster).run_all_steps()
        gateway = cluster.start_gateway()

        def repeat_call():
            return gateway.call_once("ForceClose", slot=channel.slot)

        retry_until(lambda: repeat_call()[0] != "UNAVAILABLE", RETRY_TIMEOUT_S, 0.5)
        status, response = repeat_call()
        actual = status if status == "OK" else f"{status} ({response})"
        return status in ("OK", "FAILED_PRECONDITION"), "OK or FAILED_PRECONDITION", actual


run_scenario(check_replay)
