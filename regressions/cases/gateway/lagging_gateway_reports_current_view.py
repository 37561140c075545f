"""GetChannel must report a confirmed close, or set is_ledger_stale, while the gateway's bitcoind lags.

--control: its bitcoind does not lag.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from node_harness import poll_until

REPORT_TIMEOUT_S = 30


def check_view():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        cluster.start_gateway()
        channel = GatewayChannel(cluster, push_msat=400_000_000)
        cluster.call_gateway("ListOutputs")
        if not IS_CONTROL:
            ledger.fix_tip(cluster.get_height())
        cluster.call_ledger("simminetransactions", [channel.peer.signed_commitments[0].hex()])
        cluster.mine_blocks(10)

        def is_close_or_lag_reported():
            reply = channel.call_slot("GetChannel")
            return reply.closing_depth > 0 if IS_CONTROL else reply.is_ledger_stale

        is_reported = poll_until(is_close_or_lag_reported, REPORT_TIMEOUT_S)
        return is_reported, "the close or is_ledger_stale", f"{is_reported=}"


run_check(check_view)
