"""While the look-up of a peer's funding outpoint fails, the gateway and the node must refuse its channel for now.

The outpoint could be spent long ago, so that each process would search the blocks. --control: the look-up works.
"""

import os

from checks import CheckError
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from wire_channel import WireChannel


def check_openings():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        setup = GatewayChannel(cluster).setup | {"funding_outpoint": {"txid": os.urandom(32), "index": 0}}
        setup["counterparty_keys"] = setup["counterparty_keys"] | {"funding_key": setup["counterparty_first_point"]}
        slot = cluster.call_gateway("NewChannel", request_id=os.urandom(32)).slot
        behavior = {"errors": {} if IS_CONTROL else {"getrawtransaction": {"code": -32603, "message": "injected"}}}
        statuses = []
        for current_behavior in (behavior, {}):
            cluster.call_ledger("simsetbehavior", current_behavior)
            statuses.append(gateway.call_once("SetupChannel", slot=slot, **setup)[0])
        gateway.kill_process()

        cluster.start_node()
        cluster.call_ledger("simsetbehavior", behavior)
        channel = WireChannel(cluster)
        channel.request_channel()
        try:
            channel.create_funding(os.urandom(32), 0)
            statuses.append("OK")
        except CheckError as error:
            statuses.append("UNAVAILABLE" if "ledger" in str(error) else str(error))
        expected = ["OK"] * 3 if IS_CONTROL else ["UNAVAILABLE", "OK", "UNAVAILABLE"]
        return statuses == expected, expected, statuses


run_check(check_openings)
