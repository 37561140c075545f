"""A slot that a rotation has retired must take no step after the next rotation either.

Without witnesses, device4 is lost during ActivateChannel, and is replaced. A routine rotation follows.
With --control that second rotation is left out.
"""

import signal

from checks import require_true
from deployment import retry_until
from gateway_channel import GatewayChannel
from gateway_rotation_harness import attach_gateway
from peer import NODE, PEER
from rotation_harness import Rotation, run_scenario


def check_slot_stays_retired(cluster, is_control):
    cluster.set_up(0, slot_pool_size=4)
    with attach_gateway(cluster):
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        request = {"slot": channel.slot, "counterparty_second_point": channel.peer.parties[PEER].points[1]}
        cluster.processes["device4"].send_signal(signal.SIGSTOP)
        cluster.gateway.call_once("ActivateChannel", **request)
        cluster.gateway.kill_process()
        Rotation(cluster, ["device4"]).run_all_steps()
        require_true("Retired slots" in cluster.read_log("next1-switch-device0"), "no slot is retired")
        cluster.wait_for_catch_up("device4")
        if not is_control:
            Rotation(cluster).run_all_steps()
        gateway = cluster.start_gateway()

        def get_final_status():
            status = gateway.call_once("ActivateChannel", **request)[0]
            return status != "UNAVAILABLE" and status

        status = retry_until(get_final_status)
        is_listed = b"retd" in (cluster.directory / "device0/manifest.bin").read_bytes()
        return status == "ABORTED", "ABORTED", f"{status}; the manifest has retired slots: {is_listed}"


run_scenario(check_slot_stays_retired)
