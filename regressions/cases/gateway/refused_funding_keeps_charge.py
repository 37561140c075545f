"""SignFunding must not say that nothing changed if the devices refuse it, because its charge is certified by then.

The gateway is paused during an amendment, so its own checks pass. In the control it is not paused.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from unfunded_channel import UnfundedChannel

MAX_ATTEMPT_COUNT = 40
LIMIT = "max_funding_fee_sat=500"


def sign_during_amendment(cluster, request):
    """Returns the status and details of a SignFunding call that is sent while the gateway is paused."""
    proposal = cluster.approve_admin_operation("limits", LIMIT)
    with ThreadPoolExecutor(1) as executor:
        cluster.gateway.process.send_signal(signal.SIGSTOP)
        call = executor.submit(cluster.gateway.call_once, "SignFunding", 60, **request)
        cluster.run_command("approval", "submit", "--dir", cluster.directory / "device0", proposal)
        cluster.gateway.process.send_signal(signal.SIGCONT)
    cluster.settings_version += 1
    cluster.wait_for_settings()
    return call.result()


def check_refusal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        channel = UnfundedChannel(cluster)
        request, results = channel.funding_terms | {"slot": channel.slot}, []
        # The gateway can receive the amendment before the call, which then does not reach the devices.
        for _ in range(0 if IS_CONTROL else MAX_ATTEMPT_COUNT):
            results.append(sign_during_amendment(cluster, request))
            if "voters refused" in str(results[-1][1]):
                break
            cluster.amend_limits("max_funding_fee_sat=50000")
        else:
            cluster.amend_limits(LIMIT)
        cluster.call_gateway("GetChannel", slot=channel.slot)
        results.append(gateway.call_once("SignFunding", **request))
        device_statuses = [status for status, detail in results if "voters refused" in str(detail)]
        expected_statuses = [] if IS_CONTROL else ["UNAVAILABLE"]
        is_correct = results[-1][0] == "FAILED_PRECONDITION" and device_statuses == expected_statuses
        expected = f"{expected_statuses} from the devices, then FAILED_PRECONDITION from the gateway's own checks"
        return is_correct, expected, results


run_check(check_refusal)
