"""After a cancelled SetupChannel has taken effect, NewChannel must not return its slot for the same request_id.

In the control the call is not cancelled.
"""

import os
import signal

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster

MAX_ATTEMPT_COUNT = 10


def check_reservation():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        terms, request_id = GatewayChannel(cluster).setup, os.urandom(32)
        txid, index = cluster.fund_script(b"\x51\x20" + os.urandom(32), terms["funding_sat"])
        slot = cluster.call_gateway("NewChannel", request_id=request_id).slot
        terms |= {"slot": slot, "funding_outpoint": {"txid": txid, "index": index}}
        paused_indexes = range(0 if IS_CONTROL else 3)
        # A call that is cancelled before its step has begun has no effect, so each attempt has a longer timeout.
        for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
            cluster.signal_voters(paused_indexes, signal.SIGSTOP)
            gateway.call_once("SetupChannel", timeout_s=20 if IS_CONTROL else 0.3 * attempt_number, **terms)
            cluster.signal_voters(paused_indexes, signal.SIGCONT)
            cluster.wait_for_voters()
            if gateway.call_once("GetChannel", slot=slot)[0] == "OK":
                break
        cluster.call_gateway("GetChannel", slot=slot)
        slots = [cluster.call_gateway("NewChannel", request_id=request_id).slot for _ in range(2)]
        return slots[0] == slots[1] != slot, f"twice the same slot, other than {slot}", slots


run_check(check_reservation)
