"""A new approval pays a hash again whose approved part has an unknown outcome, if the voters have no record of it.

A generated history file of format 1 stands in for a part whose record the voters have evicted.
--control: that part has failed, so the hash is paid.
"""

import struct

from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import derive_hash

FAILED, UNKNOWN = 1, 3


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0])
    cluster.stop_process("node")
    fields = struct.pack("<IQQIBB", 30, 0, 10_000_000, 100, True, FAILED if is_control else UNKNOWN)
    (cluster.directory / "node/data/payments-v1").write_bytes(bytes.fromhex(derive_hash(1)) + fields + bytes(32))
    payer.switch_host("node")
    status, text = payer.run_payment(1, 10_000, approval=payer.approve_payment(1, 10_000))
    actual = (status, "an approved part" in text, bool(payer.peers.changes[1]))
    expected = (0, False, True) if is_control else (3, True, False)
    return actual == expected, f"exit status, refusal and offer {expected}", f"{actual}: {text}"


run_scenario(check_payment)
