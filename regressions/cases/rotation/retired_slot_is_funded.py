"""BroadcastFunding must refuse the funding of a retired slot, whose channel can take no update.

Without witnesses, device4 is lost during ActivateChannel of an unfunded channel, and is replaced.
In the control, it is lost between calls, and the rotation retires no slot.
"""

import os
import signal

from gateway_channel import GatewayChannel
from gateway_rotation_harness import attach_gateway
from peer import NODE, PEER
from rotation_harness import Rotation, run_scenario


def check_funding(cluster, is_control):
    cluster.set_up(witness_count=0)
    with attach_gateway(cluster):
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        second_point = channel.peer.parties[PEER].points[1]
        cluster.processes["device4"].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.processes["device4"].pid, os.WUNTRACED)
        if not is_control:
            cluster.gateway.call_once("ActivateChannel", slot=channel.slot, counterparty_second_point=second_point)
        cluster.gateway.kill_process()
        Rotation(cluster, ["device4"]).run_all_steps()
        gateway = cluster.start_gateway()
        cluster.wait_for_catch_up("device4")
        request = channel.funding_terms | {"slot": channel.slot}
        status = gateway.wait_for_verdict("BroadcastFunding", **request)
        detail = "" if status == "OK" else gateway.call_once("BroadcastFunding", **request)[1]
        is_broadcast = channel.peer.funding_txid[::-1].hex() in cluster.call_ledger("getrawmempool")
        expected, actual = ("OK", True) if is_control else ("FAILED_PRECONDITION", False), (status, is_broadcast)
        is_correct = actual == expected and (is_control or "retired" in detail)
        return is_correct, f"status and broadcast {expected}", f"{actual} {detail}"


run_scenario(check_funding)
