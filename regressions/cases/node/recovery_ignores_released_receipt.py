"""A recovery with K honest devices ignores a preimage that an update quorum has recorded and the payer has received.

device4 crashes between the receipt and its release, and the large part's peer is offline. The node fulfills the small
part. Devices 2 to 4 then recover, from 8 blocks before the large part's expiry.
--control: device4 crashes after the release.
"""

import os
import signal

import receipt_harness
from checks import wait_until
from multi_part_harness import list_watchtower_pids
from node_actions import get_funding_spend
from node_harness import poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import NODE
from wire_htlcs import expect_removal

DESTINATION = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS, REMAINING_BLOCKS = 40, 8


def start_recovery(cluster):
    rescue, plan = cluster.freeze_devices((2, 3, 4)), cluster.approve_plan((2, 3, 4), DESTINATION)
    cluster.start_process("recover", "sweep", "--dir", rescue, "--plan", plan, "--slot-count", 100)


def check_recovery(cluster, is_control):
    pids = cluster.voter_pids

    def crash_device(large, _):
        large.socket.close()
        if not is_control:
            os.kill(pids[4], signal.SIGKILL)
            receipt_harness.DEVICE_COUNT = 4

    large, small, _ = receipt_harness.interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, 7, 7, crash_device)
    expect_removal(small, 0, "fulfill")
    cluster.stop_last_process(signal.SIGKILL)
    for pid in list_watchtower_pids(cluster) + pids[:2] + pids[4 if is_control else 5 :]:
        os.kill(pid, signal.SIGKILL)
    cluster.call_ledger("simmine", EXPIRY_BLOCKS - REMAINING_BLOCKS)
    wait_until(lambda: cluster.get_status()["voters"][4]["ledger_height"] is None, "the exit of device4")
    cluster.start_process("voter", "--dir", cluster.directory / "device4")
    wait_until(lambda: cluster.get_status()["voters"][4]["ledger_height"] == cluster.get_height(), "device4's start")
    start_recovery(cluster)
    wait_until(lambda: get_funding_spend(small), "the recovery's first commitment")
    if not poll_until(lambda: get_funding_spend(large), 60):
        return "expected a claim of the 490,000 sat part, whose preimage the payer has, got no commitment"
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(large, NODE, 1)

    def get_claim():
        return cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")

    for _ in range(REMAINING_BLOCKS):
        cluster.call_ledger("simmine", 1)
        if poll_until(get_claim, 15):
            return None
    print((cluster.directory / "recover.log").read_text()[-2000:])
    return "expected a claim of the 490,000 sat part, whose preimage the payer has, got no claim by its expiry"


run_scenario(check_recovery)
