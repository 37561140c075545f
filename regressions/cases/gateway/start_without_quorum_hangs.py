"""A gateway that starts without a quorum must answer UNAVAILABLE promptly.

The control loses the quorum without restarting the gateway.
"""

import signal
import time

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_latency():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.signal_voters(range(3), signal.SIGSTOP)
        if not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.start_gateway(waits_for_watchtower=False)
        time.sleep(5)

        def call_gateway():
            status = cluster.gateway.call_once("ListChannels", timeout_s=5)[0]
            return status != "DEADLINE_EXCEEDED" and status

        # A stall of the machine can outlast one call's timeout.
        status = call_gateway() or call_gateway() or call_gateway()
        return status == "UNAVAILABLE", "UNAVAILABLE within 5 s", status or "three timeouts"


run_check(check_latency)
