"""`recover sweep` must pay out while the estimate exceeds `max_bump_feerate_per_kw` (500 sat/vB).

The ledger estimates 600 sat/vB, and mines any feerate. With --control it estimates 400 sat/vB.
"""

from deployment import DESTINATION, VOTERS, run_check


def check_payout(cluster, is_control):
    cluster.start_funded()
    cluster.stop_processes(["node"] + cluster.watchtowers + VOTERS[3:])
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 400 if is_control else 600})
    cluster.freeze_devices([0, 1, 2])
    cluster.run_command(f"recover plan --dir rescue --destination {DESTINATION} --output plan.proposal --yes")
    cluster.approve_proposal("plan.proposal")
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", 120, 0.5)
    paid_sat = cluster.get_balance(DESTINATION)
    if status is None:
        cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 400})
        print(
            "after the estimate fell: exit status",
            cluster.mine_until_exit("sweep", 60, 0.5),
            cluster.get_balance(DESTINATION),
            "sat",
        )
    return paid_sat > 0, "a payout of about 11000000 sat within 120 blocks", f"exit status {status}, {paid_sat} sat"


run_check(check_payout)
