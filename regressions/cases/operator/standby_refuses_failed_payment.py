"""On a standby, `pay` exits with 3 for a hash whose unapproved parts all have certified failures.
So it does on the first host, for a part that failed while the standby ran.

--control: the first host restarts instead.
"""

from checks import require_true
from deployment import retry_until
from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import FAIL


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0])
    require_true(payer.run_payment(1, 5000, FAIL)[0] == 1, "the first payment did not fail")
    payer.hold_payment(2, 5000)
    payer.switch_host("node" if is_control else "node2")
    statuses = [payer.run_payment(1, 5000)[0]]
    payer.peers.resolve_htlc(payer.channels[0], 2, FAIL)
    require_true(retry_until(lambda: payer.run_payment(2, 5000, FAIL)[0] == 1), "the held payment did not fail")
    payer.switch_host("node")
    # The host's history has the part as pending until its channel is resumed.
    retry_until(lambda: "has not ended" not in payer.run_payment(2, 5000)[1])
    statuses.append(payer.run_payment(2, 5000)[0])
    return statuses == [0, 0], "exit statuses [0, 0]", statuses


run_scenario(check_payment)
