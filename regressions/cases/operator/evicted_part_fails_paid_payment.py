"""A standby exits with 1 for a fully paid payment of two parts, if the voters have evicted one of its records.

A generated history file of format 1 stands in for 8,191 later payments.
--control: 8,190 later parts, which evict neither record.
"""

import hashlib
import shutil
import struct
import time

from checks import require_true
from payout_harness import Payer
from rotation_harness import run_scenario


def encode_paid_part(index):
    preimage = hashlib.sha256(str(index).encode()).digest()
    return hashlib.sha256(preimage).digest() + struct.pack("<IQQIBB", 30, index, 1000, 100, 0, 2) + preimage


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0, 0])
    require_true(payer.run_payment(1, 10_000)[0] == 0 and payer.run_payment(2, 700_000)[0] == 0, "a payment failed")
    cluster.stop_process("node")
    parts = map(encode_paid_part, range(8190 if is_control else 8191))
    # Only a store that has never had the data log publishes the file, which trims the first two payments.
    shutil.rmtree(cluster.directory / "node/data/payments")
    (cluster.directory / "node/data/payments-v1").write_bytes(b"".join(parts))
    payer.switch_host("node")
    time.sleep(15)
    payer.switch_host("node2")
    _, text = payer.run_payment(1, 10_000, approval=payer.approve_payment(1, 10_000))
    require_true("lacks old payments" in text, "no record is evicted")
    status, text = payer.run_payment(2, 700_000)
    return status in (0, 3), "exit status 0 or 3", f"exit status {status}: {text}"


run_scenario(check_payment)
