"""A channel with an old, spent funding outpoint must not block the calls on the wallet and on other channels.

The ledger has 2,000 blocks after that spend, and `getblock` takes 100 ms. In the control, the outpoint is unspent.
"""

import os
import struct
import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition
from taproot import encode_output, hash_bytes

ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"


def check_calls():
    with run_gateway_cluster() as cluster:
        gateway, script = cluster.start_gateway(), b"\x00\x20" + hash_bytes(b"\x51")
        txid, index = cluster.fund_script(script, 1_000_000)
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 200_000)
        cluster.mine_blocks(1)
        if not IS_CONTROL:
            body = struct.pack("<B32sIBIB", 1, txid, index, 0, 0, 1) + encode_output((999_000, script))
            cluster.broadcast_transaction(struct.pack("<IBB", 2, 0, 1) + body + b"\x01\x01\x51" + bytes(4))
        for _ in range(10):
            cluster.mine_blocks(200)
        approval = cluster.approve_admin_operation(
            "withdrawal", "--address", ADDRESS, "--amount-sat", 100_000
        ).read_bytes()
        receiving = GatewayChannel(cluster)
        receiving.commit_updates(PEER, build_addition(50_000_000, cluster.get_height() + 200))
        # Leaves the broadcast of this channel's funding transaction to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        funded = GatewayChannel(cluster, NODE, is_activated=False)
        cluster.call_gateway("ListOutputs")
        cluster.call_ledger("simsetbehavior", {"delays_ms": {"getblock": 100}})

        # The gateway looks up only the outpoint of a channel that the peer funds.
        slot = cluster.call_gateway("NewChannel", request_id=os.urandom(32)).slot
        cluster.call_gateway(
            "SetupChannel", slot=slot, **funded.setup | {"funding_outpoint": {"txid": txid, "index": index}}
        )
        calls = {
            "ListOutputs": {},
            "Withdraw": {"approval": approval},
            "BroadcastFunding": {"slot": funded.slot, **funded.funding_terms},
            "RequestAllowance": {"slot": receiving.slot, "htlc_id": 0},
        }
        results, deadline_s = {}, time.monotonic() + 60
        while calls and time.monotonic() < deadline_s:
            for method, fields in list(calls.items()):
                start_s = time.monotonic()
                status, _ = gateway.call_once(method, **fields)
                results[method] = f"{status} in {time.monotonic() - start_s:.1f} s"
                if status == "OK":
                    del calls[method]
            time.sleep(0.2)
        return not calls, "OK for each call within 60 s", results


run_check(check_calls)
