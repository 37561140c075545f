"""A recovery reveals an invoice's preimage for its small part, after the large part has timed out on the ledger.

Only device0 gets the release, and the node is lost. All seven voters are reachable during the recovery.
--control: no voter gets the release.
"""

import os
import signal

from checks import wait_until
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import list_watchtower_pids, restore_links
from node_actions import get_funding_spend
from node_harness import poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import NODE, PEER
from receipt_harness import find_preimage, interrupt_release

DESTINATION = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 24


def start_recovery(cluster):
    rescue, freeze, plan = (cluster.directory / name for name in ("rescue", "freeze.proposal", "plan.proposal"))
    devices = [cluster.directory / f"device{index}" for index in range(3)]

    def approve_proposal(path):
        for device in devices:
            cluster.run_command("approval", "approve", "--yes", "--dir", device, path)

    options = ("--manifest", devices[0] / "manifest.bin", "--ledger-url", cluster.config["ledger"]["url"])
    cluster.run_command("recover", "start", "--dir", rescue, "--devices", "0,1,2", "--output", freeze, *options)
    approve_proposal(freeze)
    print(cluster.run_command("approval", "submit", "--dir", devices[0], freeze))
    cluster.run_command("recover", "plan", "--dir", rescue, "--destination", DESTINATION, "--output", plan, "--yes")
    approve_proposal(plan)
    cluster.start_process("recover", "sweep", "--dir", rescue, "--plan", plan, "--slot-count", 100)


def check_recovery(cluster, is_control):
    # A watchtower's poll would copy the record of device0 to the other voters.
    def kill_watchtowers(*_):
        for pid in list_watchtower_pids(cluster):
            os.kill(pid, signal.SIGKILL)

    voter_counts = (7, 0 if is_control else 1)
    large, small, proxies = interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, *voter_counts, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    preimage = find_preimage(cluster, large.peer.parties[PEER].updates[0]["add"]["payment_hash"])
    cluster.call_ledger("simmine", EXPIRY_BLOCKS)
    confirm_htlc_timeout(large)

    def list_voter_heights():
        return {voter["ledger_height"] for voter in cluster.get_status()["voters"]}

    wait_until(lambda: list_voter_heights() == {cluster.get_height()}, "current ledger views")
    start_recovery(cluster)
    # Without the preimage a close rescues nothing, so no commitment is broadcast.
    if not poll_until(lambda: get_funding_spend(small), 60):
        return None
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(small, NODE, 1)

    def get_claim():
        return cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")

    for _ in range(3):
        cluster.call_ledger("simmine", 1)
        if poll_until(get_claim, 8) and preimage.hex() in cluster.call_ledger("getrawtransaction", get_claim()["txid"]):
            return (
                f"expected the preimage only for the invoice's {sum(AMOUNTS_MSAT)} msat, "
                f"got it in the claim of the {AMOUNTS_MSAT[1]} msat part, after the other part timed out"
            )
    return None


run_scenario(check_recovery)
