"""After one failed `gettxspendingprevout`, an evicted claim waits until the process has read the whole mempool.

The proxy adds 50,000 transactions to the node's mempool, and answers each of their reads after 2 ms.
--control: `getrawmempool` fails too, so the one failed read counts as an empty mempool.
"""

import os
import time

from checks import wait_until
from ledger_faults import FaultyLedger
from onchain_harness import PEER, WATCHTOWER_NAMES, open_channels, run_check

TXIDS = {os.urandom(32).hex() for _ in range(50_000)}


def check_delay(cluster, is_control):
    ledger, failed_calls, read_txids = FaultyLedger(cluster, "node"), [], []

    def handle_call(call, forward_call):
        method, reply = call["method"], {"id": call["id"], "result": None, "error": None}
        if (method == "gettxspendingprevout" and not failed_calls) or (method == "getrawmempool" and is_control):
            failed_calls.append(call)
            return reply | {"error": {"code": -32603, "message": "Internal error"}}
        if method == "getrawmempool":
            return reply | {"result": [*forward_call(call)["result"], *TXIDS]}
        if method == "getrawtransaction" and (txid := call["params"][0]) in TXIDS:
            read_txids.append(txid)
            time.sleep(0.002)
            return reply | {"result": f"0200000001{txid}0000000000ffffffff01{'00' * 8}015100000000"}

    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    for name in WATCHTOWER_NAMES:
        cluster.kill_participant(name)
    channel.mine_commitment()
    txid = channel.list_htlc_outputs(PEER, 0)[0]

    def find_sweep():
        return cluster.get_spend(txid, 1) or cluster.get_spend(txid, 2)

    wait_until(find_sweep, "a sweep")
    time.sleep(1)
    ledger.intercept_call = handle_call
    cluster.call_ledger("simevict", find_sweep()["txid"])
    start_s = time.monotonic()
    wait_until(find_sweep, "the sweep's return", 300)
    actual = f"{len(read_txids)} reads, and a return after {time.monotonic() - start_s:.0f} s"
    return len(read_txids) < len(TXIDS), "a return that does not wait for the whole mempool", actual


run_check(check_delay)
