"""A peer fulfills one of two parts. `pay` exits with 0, and its repetition with 1.

--control: the peer fulfills both parts.
"""

from checks import require_true
from deployment import retry_until
from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import FAIL, FULFILL


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0, 0])
    changes = payer.peers.changes[1]
    payer.hold_payment(1, 600_000)
    require_true(retry_until(lambda: len(changes) == 2), "no second part")
    payer.peers.resolve_htlc(payer.channels[0], 1, FULFILL)
    require_true(retry_until(lambda: len(changes) == 3), "no fulfillment")
    payer.peers.resolve_htlc(payer.channels[1], 1, FULFILL if is_control else FAIL)
    statuses = [cluster.wait_for_exit("pay1"), payer.run_payment(1, 600_000)[0]]
    expected_statuses = [0, 0] if is_control else [1, 1]
    is_correct = statuses == expected_statuses and "preimage" in cluster.read_log("pay1")
    return is_correct, f"exit statuses {expected_statuses} and the preimage", statuses


run_scenario(check_payment)
