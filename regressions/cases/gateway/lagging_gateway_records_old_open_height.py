"""`open_height` must be the voters' height while the gateway's bitcoind lags, or the funding times out early.

--control: its bitcoind does not lag.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from node_harness import poll_until


def check_open_height():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        cluster.start_gateway()
        cluster.call_gateway("ListOutputs")
        if not IS_CONTROL:
            ledger.fix_tip(cluster.get_height())
        cluster.mine_blocks(20)
        height, open_heights = cluster.get_height(), []

        def open_channel():
            open_heights.append(GatewayChannel(cluster, is_activated=False).call_slot("GetChannel").open_height)
            return open_heights[-1] >= height

        # The gateway learns the voters' height from their periodic statuses.
        return poll_until(open_channel, 15), f"an open_height of at least {height}", open_heights[-1]


run_check(check_open_height)
