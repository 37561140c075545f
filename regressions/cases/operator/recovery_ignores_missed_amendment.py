"""A recovery keeps the old limits if one of its devices missed an expired amendment, and loses a paid forward.

device0 is down while `max_bump_feerate_per_kw` is lowered to 50 sat/vB. During the recovery the estimate is 60
sat/vB, and 40 sat/vB are mined. With --control device0 goes down after the amendment.
"""

import time

from case_result import print_log
from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers

FORWARD_SAT, LIFETIME_S, EXPIRY_BLOCKS, EXPIRY_GAP_BLOCKS = 300_000, 20, 60, 50
DEVICE_INDEXES = (0, 1, 2)


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([0, 1])
    initial_sat = cluster.sum_accounts_sat() + 1_000_000
    if not is_control:
        cluster.stop_process("device0")
    file_name = cluster.approve_admin_operation(
        f"--expires-in-s {LIFETIME_S} limits max_bump_feerate_per_kw=12500", devices=(2, 3, 4)
    )
    expiry_time_s = time.monotonic() + LIFETIME_S + 1
    cluster.run_command(f"approval submit --dir operator {file_name}")
    cluster.stop_process("device0")
    time.sleep(max(0, expiry_time_s - time.monotonic()))

    payment_id = peers.hold_forward(incoming, outgoing, FORWARD_SAT, cluster.get_height() + EXPIRY_BLOCKS)
    peers.set_offline(0)
    require_true(retry_until(lambda: 0 not in peers.connected), "peer 0 is still connected")
    peers.resolve_htlc(outgoing, payment_id)
    require_true(
        retry_until(lambda: ("outgoing", "fulfilled") in peers.changes[payment_id]), "the forward was not paid"
    )
    time.sleep(1)
    for name in ["node", "watchtower", *cluster.voters]:
        cluster.stop_process(name)

    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 60, "mining_sat_per_vb": 40})
    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    require_true(retry_until(lambda: "force closing" in cluster.read_log("sweep"), 60), "`sweep` closes no channel")
    cluster.generate_blocks(EXPIRY_BLOCKS + EXPIRY_GAP_BLOCKS, 1, 0.15)
    is_closed = peers.is_funding_spent(incoming)
    print_log("the log of `sweep` ends with:\n" + cluster.read_log("sweep")[-900:])
    print_log("device1:", [line for line in cluster.read_log("device1").splitlines() if "refused" in line][-1:])

    # The incoming HTLC has expired. The simulated peer pays a low fee, so every feerate is now mined.
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 60})
    peers.send_action(incoming, bytes([4, 0]))
    for _ in range(5):
        time.sleep(0.5)
        cluster.generate_blocks(1)
        peers.send_action(incoming, b"\x05")
    cluster.call_ledger("simsetbehavior", {})
    require_true(cluster.mine_until_exit("sweep", 2000, 0.05) == 0, "`recover sweep` did not succeed")
    missing_sat = initial_sat - cluster.get_balance(DESTINATION)
    return (
        is_closed and missing_sat < FORWARD_SAT,
        "the incoming channel closes at the amended cap, and its HTLC is claimed",
        f"is_closed={is_closed} at the expiry; {missing_sat} sat are missing, with fees",
    )


run_scenario(check_recovery)
