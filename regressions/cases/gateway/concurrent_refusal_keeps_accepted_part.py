"""The gateway claims a part of a refused payment if the caller repeats its call concurrently.

One part expires too soon. Two others have offline peers, so the caller cannot fail them. The sender then pays the
whole invoice again, with one HTLC. A first call gets UNAVAILABLE, and two more are in flight when the quorum returns.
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

        parts = [(channel, 0) for channel in (offline, online, repeated)]

        def settle_parts(_):
            return gateway.settle_payment(*parts)

        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            # Without a quorum, neither call has a verdict before the other has arrived.
            cluster.signal_voters(range(3), signal.SIGSTOP)
            if not IS_CONTROL:
                fields = [{"slot": channel.slot, "htlc_id": htlc_id} for channel, htlc_id in parts]
                status, _ = gateway.call_once("SettlePayment", preimage=bytes(32), parts=fields)
                require_true(status == "UNAVAILABLE", f"expected UNAVAILABLE without a quorum, got {status}")
            results = executor.map(settle_parts, range(2))
            time.sleep(2)
            cluster.signal_voters(range(3), signal.SIGCONT)
            statuses = list(results)
        require_true(statuses == ["FAILED_PRECONDITION"] * 2, f"expected two refusals, got {statuses}")
        online.commit_updates(NODE, {"fail": 0})
        online.commit_updates(PEER, build_addition(200_000_000, cluster.get_height() + 200))
        require_true(gateway.settle_payment((online, 1)) == "OK", "the payment was refused")
        online.commit_updates(NODE, build_fulfillment(1))
        is_recorded = any(channel.call_slot("GetChannel").htlcs[0].recorded_preimage for channel in (offline, repeated))
        cluster.mine_blocks(expiry - 20 - cluster.get_height())
        cluster.mine_slowly(19)
        is_closed = any(get_funding_spend(channel) for channel in (offline, repeated))
        actual = f"preimage recorded for the refused payment's part {is_recorded}, its channel closed {is_closed}"
        return not (is_recorded or is_closed), "no record and no close", actual


run_check(check_parts)
