"""After a rotation has retired a ready channel without a funding, the next rotation must complete.

Without witnesses, device4 is lost during an update of that channel, and is replaced. A routine rotation follows.
With --control device4 is lost after the update, so no slot is retired.
"""

import signal

from checks import CheckError, require_true
from gateway_rotation_harness import attach_gateway, open_unfunded_channel
from rotation_harness import Rotation, run_scenario


def check_second_rotation(cluster, is_control):
    cluster.set_up(0, slot_pool_size=4)
    with attach_gateway(cluster):
        channel, _ = open_unfunded_channel(cluster)
        request = channel.build_peer_commitment(cluster.build_peer_update())
        if is_control:
            channel.call_slot("ValidateHolderCommitment", **request)
        cluster.processes["device4"].send_signal(signal.SIGSTOP)
        cluster.gateway.call_once("ValidateHolderCommitment", 3, slot=channel.slot, **request)
        cluster.stop_process("device4")
        channel.call_slot("ForceClose")
        cluster.gateway.kill_process()
        Rotation(cluster, ["device4"]).run_all_steps()
        require_true(("Retired slots" in cluster.read_log("next1-switch-device0")) != is_control, "wrong retired slots")
        cluster.wait_for_catch_up("device4")
        try:
            Rotation(cluster).run_all_steps()
        except CheckError as error:
            return False, "a complete second rotation", error
        return True, "a complete second rotation", "a complete second rotation"


run_scenario(check_second_rotation)
