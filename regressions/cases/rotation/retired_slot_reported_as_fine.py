"""The gateway must tell its caller to close a funded channel on a retired slot, and GetChannel must describe it.

Without witnesses, device4 is lost during ActivateChannel, and is replaced. In the control, it is lost after that call.
"""

import signal

from deployment import retry_until
from gateway_channel import GatewayChannel
from gateway_rotation_harness import attach_gateway
from peer import NODE, PEER
from rotation_harness import Rotation, run_scenario


def check_statuses(cluster, is_control):
    cluster.set_up(witness_count=0)
    with attach_gateway(cluster):
        channel = GatewayChannel(cluster, NODE, is_activated=is_control)
        activation = {"counterparty_second_point": channel.peer.parties[PEER].points[1]}
        cluster.processes["device4"].send_signal(signal.SIGSTOP)
        cluster.gateway.call_once("ActivateChannel", slot=channel.slot, **activation)
        cluster.gateway.kill_process()
        Rotation(cluster, ["device4"]).run_all_steps()
        gateway = cluster.start_gateway()

        def get_final_status(method, **fields):
            status = gateway.call_once(method, slot=channel.slot, **fields)[0]
            return None if status == "UNAVAILABLE" else status

        activation_status = retry_until(lambda: get_final_status("ActivateChannel", **activation))
        read_status = retry_until(lambda: get_final_status("GetChannel"))
        return (
            activation_status in ("OK", "ABORTED") and read_status == "OK",
            "ActivateChannel OK or ABORTED, GetChannel OK",
            f"ActivateChannel {activation_status}, GetChannel {read_status}",
        )


run_scenario(check_statuses)
