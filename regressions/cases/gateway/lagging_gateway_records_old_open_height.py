"""`open_height` must be the voters' height while the gateway's bitcoind lags, or the funding times out early.

--control: its bitcoind does not lag.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from node_harness import poll_until
from onchain_harness import RestartableCluster


def check_open_height():
    with run_gateway_cluster() as cluster:
        cluster.set_ledger_url = lambda name, url: RestartableCluster.set_ledger_url(cluster, name, url)
        ledger = FaultyLedger(cluster, "node")
        cluster.start_gateway()
        first = GatewayChannel(cluster, is_activated=False)
        if not IS_CONTROL:
            ledger.fix_tip(cluster.get_height())
            time.sleep(1)
        cluster.mine_blocks(20)
        # The flag shows that the gateway has the voters' height.
        poll_until(lambda: first.call_slot("GetChannel").is_ledger_stale != IS_CONTROL, 30)
        height = cluster.get_height()
        open_height = GatewayChannel(cluster, is_activated=False).call_slot("GetChannel").open_height
        return open_height >= height, f"an open_height of at least {height}", f"{open_height=}"


run_check(check_open_height)
