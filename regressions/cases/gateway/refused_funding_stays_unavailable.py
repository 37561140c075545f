"""SignFunding and BroadcastFunding must return FAILED_PRECONDITION if an amendment forbids the funding.

One amendment forbids a channel's terms, and another lowers `daily_fee_limit_sat` below a certified charge.
The gateway has each before the calls. In the control both permit the funding.
"""

import time

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from unfunded_channel import UnfundedChannel

MAX_CALL_COUNT = 5


def call_funding_method(channel, method):
    """Returns the first status other than UNAVAILABLE within MAX_CALL_COUNT calls."""
    for _ in range(MAX_CALL_COUNT):
        status, detail = channel.cluster.gateway.call_once(method, slot=channel.slot, **channel.funding_terms)
        if status != "UNAVAILABLE":
            break
        time.sleep(1)
    return status if status == "OK" else f"{status} ({detail})"


def check_refusal():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        channel = UnfundedChannel(cluster, dust_limit_sat=900)
        cluster.amend_limits(f"max_dust_limit_sat={950 if IS_CONTROL else 600}")
        results = [call_funding_method(channel, method) for method in ("SignFunding", "BroadcastFunding")]
        cluster.amend_limits("max_dust_limit_sat=900")
        cluster.call_gateway("SignFunding", slot=channel.slot, **channel.funding_terms)
        cluster.amend_limits(f"daily_fee_limit_sat={1_000_000 if IS_CONTROL else 100_000}")
        results.append(call_funding_method(channel, "SignFunding"))
        expected = "OK" if IS_CONTROL else "FAILED_PRECONDITION"
        return all(result.startswith(expected) for result in results), expected, results


run_check(check_refusal)
