"""A standby that starts without an update quorum never learns that an approved part was claimed on the ledger.

--control: all voters run.
"""

import time

from deployment import retry_until
from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import FULFILL


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0], witness_count=0)
    approval = payer.approve_payment(1, 50_000)
    payer.hold_payment(1, 50_000, approval)
    time.sleep(1)
    cluster.stop_process("node")
    for action in (bytes([4, 0]), b"\x05"):
        payer.peers.send_action(payer.channels[0], action)
        time.sleep(1)
        cluster.generate_blocks(3, 1)
    if not is_control:
        cluster.stop_process("device4")
    cluster.start_participant("node2")
    time.sleep(6)
    if not is_control:
        cluster.start_participant("device4")
    cluster.wait_until_ready(20)

    def repeat_payment():
        cluster.generate_blocks(20)
        return payer.run_payment(1, 50_000, FULFILL, approval)[0] == 0

    is_paid = retry_until(repeat_payment, 16, 2)
    return is_paid, "exit status 0", payer.run_payment(1, 50_000, FULFILL, approval)


run_scenario(check_payment)
