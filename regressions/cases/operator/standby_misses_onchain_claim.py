"""A standby that starts without an update quorum never learns that an approved part was claimed on the ledger.

--control: all voters run.
"""

import time

from checks import require_true
from deployment import retry_until
from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import FULFILL


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0], witness_count=0)
    approval = payer.approve_payment(1, 50_000)
    payer.hold_payment(1, 50_000, approval)
    payer.peers.wait_until_idle(*payer.channels)
    cluster.stop_process("node")
    peers, (channel,) = payer.peers, payer.channels
    peers.broadcast_commitment(channel)
    peers.wait_for_close(channel)
    cluster.generate_blocks(3, 1)
    transaction_count = len(peers.transactions)
    peers.claim_htlcs(channel)
    require_true(retry_until(lambda: len(peers.transactions) > transaction_count), f"no claim: {peers.errors}")
    cluster.generate_blocks(3, 1)
    if not is_control:
        cluster.stop_process("device4")
    cluster.start_participant("node2")
    time.sleep(6)
    if not is_control:
        cluster.start_participant("device4")
    cluster.wait_until_ready()

    def repeat_payment():
        cluster.generate_blocks(20)
        cluster.wait_for_node_height()
        return payer.run_payment(1, 50_000, FULFILL, approval)[0] == 0

    # The resolver reports the claim some time after the node has read its block.
    is_paid = any(repeat_payment() or time.sleep(2) for _ in range(8))
    return is_paid, "exit status 0", payer.run_payment(1, 50_000, FULFILL, approval)


run_scenario(check_payment)
