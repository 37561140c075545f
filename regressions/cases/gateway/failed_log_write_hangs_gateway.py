"""After a failed write of its log, the gateway must exit, or work again once the disk does.

RLIMIT_FSIZE makes its writes fail during one call, like a full disk. The control sets no limit.
"""

import resource
import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_gateway():
    with run_gateway_cluster() as cluster:
        gateway, channel = cluster.start_gateway(), GatewayChannel(cluster)
        request, pid = channel.build_peer_commitment(cluster.build_peer_update()), gateway.process.pid
        if not IS_CONTROL:
            limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, limits[1]))
            gateway.call_once("ValidateHolderCommitment", slot=channel.slot, **request)
            resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)

        expected = "an exit of the gateway, or OK, within 60 s after the disk works again"
        for _ in range(60):
            if gateway.process.poll() is not None:
                return True, expected, f"exit status {gateway.process.returncode}"
            status, response = gateway.call_once("ValidateHolderCommitment", slot=channel.slot, **request)
            if status == "OK":
                return True, expected, status
            time.sleep(1)
        is_available = cluster.call_gateway("GetInfo").is_available
        summary = cluster.run_command("status", "--dir", cluster.directory / "operator").splitlines()[0]
        return False, expected, f"{status} ({response[:19]}), is_available={is_available}, status line {summary!r}"


run_check(check_gateway)
