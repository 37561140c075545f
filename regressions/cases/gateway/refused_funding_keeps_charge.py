"""SignFunding must not say that nothing changed if the devices refuse it, because its charge is certified by then.

The gateway is paused during an amendment, so its own checks pass. In the control it is not paused.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE


class UnfundedChannel(GatewayChannel):
    """Stops before SignFunding."""

    def __init__(self, cluster):
        try:
            super().__init__(cluster, NODE)
        except StopIteration:
            pass

    def call_slot(self, method, **fields):
        if method == "SignFunding":
            raise StopIteration
        return super().call_slot(method, **fields)


def check_refusal():
    with run_gateway_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        gateway = cluster.start_gateway()
        channel = UnfundedChannel(cluster)
        request, limit = channel.funding_terms | {"slot": channel.slot}, "max_funding_fee_sat=500"
        if IS_CONTROL:
            cluster.amend_limits(limit)
            results = []
        else:
            proposal = cluster.approve_act("limits", limit)
            gateway.process.send_signal(signal.SIGSTOP)
            call = executor.submit(gateway.call_once, "SignFunding", 60, **request)
            cluster.run_command("approval", "submit", "--dir", cluster.directory / "device0", proposal)
            gateway.process.send_signal(signal.SIGCONT)
            results = [call.result()]
            cluster.settings_version += 1
            cluster.wait_for_settings()
        cluster.call_gateway("GetChannel", slot=channel.slot)
        results.append(gateway.call_once("SignFunding", **request))
        refusals = [detail for status, detail in results if status == "FAILED_PRECONDITION"]
        is_correct = results[-1][0] == "FAILED_PRECONDITION" and not any("voters refused" in text for text in refusals)
        return is_correct, "FAILED_PRECONDITION only from the gateway's own checks", results


run_check(check_refusal)
