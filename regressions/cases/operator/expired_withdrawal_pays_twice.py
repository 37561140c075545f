"""A repeated `wallet withdraw` reports a pending withdrawal as failed once its approval has expired.

The operator follows the message, "propose it again", and the recipient is paid twice.
With --control the approval is still valid at the repetition.
"""

import time

from deployment import DESTINATION, run_check

AMOUNT_SAT = 700_000
LIFETIME_S = 20


def check_repeated_withdrawal(cluster, is_control):
    cluster.start_funded(wallet_outputs=(1_000_000, 1_000_000))
    act = f"withdrawal --address {DESTINATION} --amount-sat {AMOUNT_SAT}"
    path = cluster.approve_admin_operation(f"--expires-in-s {3600 if is_control else LIFETIME_S} {act}")
    assert cluster.run_logged(f"wallet withdraw --dir node --approval {path}").status == 0
    # The feerate rises, so the transaction stays in the mempool.
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 10})
    cluster.generate_blocks(2)
    assert cluster.get_balance(DESTINATION) == 0
    time.sleep(LIFETIME_S + 1)
    result = cluster.run_logged(f"wallet withdraw --dir node --approval {path}")
    if result.status == 1:
        cluster.run_logged(f"wallet withdraw --dir node --approval {cluster.approve_admin_operation(act)}")
    cluster.call_ledger("simsetbehavior", {})
    cluster.generate_blocks(3)
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        result.status in (0, 3) and paid_sat == AMOUNT_SAT,
        f"exit status 0 or 3 for the pending withdrawal, and {AMOUNT_SAT} sat at the destination",
        f"exit status {result.status} ({result.stderr.strip()!r}), and {paid_sat} sat",
    )


run_check(check_repeated_withdrawal)
