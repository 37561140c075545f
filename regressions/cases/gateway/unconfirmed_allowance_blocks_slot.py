"""While RequestAllowance waits for its budget, other calls on its slot must not wait for it.

Three voters restart without a ledger view, and in the control two.
"""

from concurrent.futures import ThreadPoolExecutor

import grpc

from gateway_channel import GatewayChannel
from ledger_faults import FaultyLedger
from onchain_harness import run_check
from peer import PEER, build_addition

CALL_COUNT = 8


def check_calls(cluster, is_control):
    names = ["witness0", "witness1", "device4"][: 2 if is_control else 3]
    ledgers = {name: FaultyLedger(cluster, name) for name in names}
    cluster.start_gateway()
    channel = GatewayChannel(cluster)
    for name, ledger in ledgers.items():
        cluster.kill_participant(name)
        ledger.is_warming_up = True
        cluster.start_participant(name)
    channel.commit_updates(PEER, build_addition(50_000_000, cluster.get_height() + 200))
    request = cluster.build_request("RequestAllowance", slot=channel.slot, htlc_id=0)

    def request_allowance(_):
        # Each call waits 10 s, so calls that exclude each other exceed the timeout.
        try:
            cluster.stub.RequestAllowance(request, timeout=45)
        except grpc.RpcError as error:
            return error.code().name
        return "OK"

    with ThreadPoolExecutor(CALL_COUNT) as executor:
        statuses = set(executor.map(request_allowance, range(CALL_COUNT)))
    expected = {"OK"} if is_control else {"UNAVAILABLE"}
    return statuses == expected, expected, statuses


run_check(check_calls)
