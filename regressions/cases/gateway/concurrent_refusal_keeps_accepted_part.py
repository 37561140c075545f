"""The gateway claims a part of a refused payment if the caller checks the parts concurrently.

One part is refused while the acceptance of the other is in flight. That part's peer is offline, so the caller cannot
fail it. The sender then pays the whole invoice again, with one HTLC. A third part gets UNAVAILABLE before the refusal
and is repeated after it, so one part lacks a verdict whichever concurrent call ends first.
--control: the calls are sequential.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        offline, online, repeated = (GatewayChannel(cluster) for _ in range(3))
        expiry = cluster.get_height() + 40
        for channel in (offline, repeated):
            channel.commit_updates(PEER, build_addition(50_000_000, expiry))
        online.commit_updates(PEER, build_addition(100_000_000, cluster.get_height() + 15))

        def request_allowance(channel):
            return gateway.wait_for_verdict("RequestAllowance", slot=channel.slot, htlc_id=0)

        if IS_CONTROL:
            require_true(request_allowance(repeated) == "OK", "expected OK before the refusal")
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            # Without a quorum, neither call has a verdict before the other has arrived.
            cluster.signal_voters(range(3), signal.SIGSTOP)
            if not IS_CONTROL:
                status, _ = gateway.call_once("RequestAllowance", slot=repeated.slot, htlc_id=0)
                require_true(status == "UNAVAILABLE", f"expected UNAVAILABLE without a quorum, got {status}")
            results = executor.map(request_allowance, (offline, online))
            time.sleep(2)
            cluster.signal_voters(range(3), signal.SIGCONT)
            statuses = list(results)
        statuses.append(request_allowance(repeated))
        print(f"statuses: {statuses}")
        require_true(statuses[1] == "FAILED_PRECONDITION", f"expected a refusal, got {statuses}")
        online.commit_updates(NODE, {"fail": 0})
        online.commit_updates(PEER, build_addition(200_000_000, cluster.get_height() + 200))
        online.call_slot("RequestAllowance", htlc_id=1)
        online.commit_updates(NODE, build_fulfillment(1))
        is_recorded = any(channel.call_slot("GetChannel").htlcs[0].recorded_preimage for channel in (offline, repeated))
        cluster.mine_blocks(expiry - 20 - cluster.get_height())
        cluster.mine_slowly(19)
        is_closed = any(get_funding_spend(channel) for channel in (offline, repeated))
        actual = f"preimage recorded for the refused payment's part {is_recorded}, its channel closed {is_closed}"
        return not (is_recorded or is_closed), "no record and no close", actual


run_check(check_parts)
