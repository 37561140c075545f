"""The gateway and the node accept a peer's funding outpoint that is spent, so each process searches for the spend.

--control: the outpoint is confirmed and unspent, and must be accepted.
"""

import os
import struct

from checks import CheckError
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from taproot import encode_output, hash_bytes
from wire_channel import WireChannel


def create_outpoint(cluster):
    script = b"\x00\x20" + hash_bytes(b"\x51")
    txid, index = cluster.fund_script(script, 1_000_000)
    cluster.mine_blocks(1)
    if not IS_CONTROL:
        body = struct.pack("<B32sIBIB", 1, txid, index, 0, 0, 1) + encode_output((999_000, script))
        cluster.broadcast_transaction(struct.pack("<IBB", 2, 0, 1) + body + b"\x01\x01\x51" + bytes(4))
    cluster.mine_blocks(1)
    return txid, index


def check_openings():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        txid, index = create_outpoint(cluster)
        setup = GatewayChannel(cluster).setup | {"funding_outpoint": {"txid": txid, "index": index}}
        setup["counterparty_keys"] = setup["counterparty_keys"] | {"funding_key": setup["counterparty_first_point"]}
        slot = cluster.call_gateway("NewChannel", request_id=os.urandom(32)).slot
        status, response = gateway.call_once("SetupChannel", slot=slot, **setup)
        results = ["accepted" if status == "OK" else f"{status}: {response}"]
        gateway.kill_process()

        cluster.start_node()
        channel = WireChannel(cluster)
        channel.request_channel()
        try:
            channel.create_funding(*create_outpoint(cluster))
            results.append("accepted")
        except CheckError as error:
            results.append(str(error))
        expected = "accepted" if IS_CONTROL else "which is spent"
        return all(expected in result for result in results), f"{expected!r} from the gateway and the node", results


run_check(check_openings)
