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
        start_s = time.monotonic()
        status, _ = cluster.gateway.call_once("ListChannels", timeout_s=15)
        duration_s = time.monotonic() - start_s
        return (
            status == "UNAVAILABLE" and duration_s < 5,
            "UNAVAILABLE within 5 s",
            f"{status} after {duration_s:.1f} s",
        )


run_check(check_latency)
