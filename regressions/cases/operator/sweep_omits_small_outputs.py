"""`recover sweep` must report the outputs whose fee exceeds `max_claim_fee_percent`, and a later run must pay them.

At 100 sat/vB an input costs 5,750 sat. The wallet has ten outputs of 10,000 sat, or with --control of 20,000 sat,
and one of 5,000 sat. The second run is at 10 sat/vB.
"""

import re

from operator_harness import approve_plan
from rotation_harness import run_scenario

DEVICE_INDEXES, DUST_SAT = (0, 1, 2), 5_000


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.fund_address(cluster.wallet_address, 20_000 if is_control else 10_000, 10)
    cluster.fund_address(cluster.wallet_address, DUST_SAT, 1)
    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 100})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    results = []
    for name in ("sweep", "second_sweep"):
        cluster.spawn_process(name, "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
        status = cluster.mine_until_exit(name, 600)
        remaining_sat = int(re.search(r"(\d+) sat remain", cluster.read_last_line(name))[1])
        results.append((status, cluster.get_balance(cluster.wallet_address), remaining_sat))
        cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 10})
    wallet_sat = DUST_SAT + (0 if is_control else 100_000)
    (status, actual_sat, remaining_sat), second_result = results
    return (
        (status, actual_sat) == (0, wallet_sat) and remaining_sat >= wallet_sat and second_result == (0, 0, 0),
        f"exit status 0 with {wallet_sat} sat in the wallet and in the report, and then with none",
        f"(status, wallet_sat, remaining_sat) of each run: {results}",
    )


run_scenario(check_payout)
