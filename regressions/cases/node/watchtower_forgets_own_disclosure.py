"""Without witnesses, a restarted watchtower does not claim the large part after it has claimed the small one.

The node is lost and both peers are offline. Devices 3 and 4 are down while the watchtower publishes the preimage and
claims the small part. They return, and later device0 crashes and the watchtower restarts.
--control: device0 does not crash.
"""

import signal

from checks import require_true
from multi_part_harness import list_watchtower_pids
from node_actions import get_funding_spend
from node_harness import poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import NODE
from processes import kill_and_wait
from receipt_harness import interrupt_release, resume_watchtowers

SMALL_EXPIRY_BLOCKS, LARGE_EXPIRY_BLOCKS = 24, 200


def disconnect_peers(*channels):
    for channel in channels:
        channel.socket.close()


def check_invoice(cluster, is_control):
    def mine_until_claimed(channel, expiry_height):
        txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, NODE, 1)
        cluster.call_ledger("simmine", expiry_height - 13 - cluster.get_height())
        poll_until(lambda: get_funding_spend(channel), 30)
        while cluster.get_height() < expiry_height:
            cluster.call_ledger("simmine", 1)
            poll_until(lambda: cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}"), 2)
        return cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")

    amounts_msat = [100_000_000, 400_000_000]
    small, large, _ = interrupt_release(cluster, amounts_msat, SMALL_EXPIRY_BLOCKS, 5, 5, disconnect_peers)
    height = cluster.get_height()
    cluster.stop_last_process(signal.SIGKILL)
    for pid in cluster.voter_pids[3:]:
        kill_and_wait(pid)
    resume_watchtowers(cluster)
    require_true(mine_until_claimed(small, height + SMALL_EXPIRY_BLOCKS), "the small part is not claimed")
    for index in (3, 4):
        cluster.start_process("voter", "--dir", cluster.directory / f"device{index}")
    cluster.mine_blocks(6)
    require_true(
        poll_until(lambda: all(voter["state"] == "ready" for voter in cluster.get_status()["voters"]), 30),
        "a voter is not ready",
    )
    if not is_control:
        kill_and_wait(cluster.voter_pids[0])
    for pid in list_watchtower_pids(cluster):
        kill_and_wait(pid)
    cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
    if mine_until_claimed(large, height + LARGE_EXPIRY_BLOCKS):
        return None
    return (
        "expected a claim of the 400,000 sat part, whose preimage is on the ledger, got none by its expiry "
        f"(commitment: {get_funding_spend(large)})"
    )


run_scenario(check_invoice, "--witnesses", 0)
