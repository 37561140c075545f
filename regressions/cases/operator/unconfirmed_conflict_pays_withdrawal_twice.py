"""`wallet withdraw` takes an unconfirmed conflict for final, and its advice pays the recipient twice.

The local mempool rejects a withdrawal that a miner has, and a withdrawal to another address selects the free
input. With --control that second withdrawal has confirmed before the first is repeated.
"""

from deployment import DESTINATION, run_check
from onchain_harness import sign_unrecorded_withdrawal

OTHER_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"
AMOUNT_SAT = 700_000


def check_withdrawal(cluster, is_control):
    def run_withdrawal(path):
        return cluster.run_logged(f"wallet withdraw --dir node --approval {path}")

    cluster.start_funded(wallet_outputs=(1_100_000, 1_000_000))
    act = f"withdrawal --address {DESTINATION} --amount-sat {AMOUNT_SAT}"
    path = cluster.approve_admin_operation(act)
    cluster.stop_processes(["node"])
    transaction = sign_unrecorded_withdrawal(cluster, path)
    cluster.start_participants(["node"])
    assert cluster.wait_until_healthy()
    other_path = cluster.approve_admin_operation(f"withdrawal --address {OTHER_DESTINATION} --amount-sat 500000")
    assert run_withdrawal(other_path).status == 0
    if is_control:
        cluster.generate_blocks(3)

    result = run_withdrawal(path)
    if result.status == 1:
        assert run_withdrawal(cluster.approve_admin_operation(act)).status == 0
    if not is_control:
        cluster.call_ledger("simminetransactions", [transaction])
    cluster.generate_blocks(3)
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        paid_sat == AMOUNT_SAT,
        f"exit status 1 only if the withdrawal cannot confirm, and {AMOUNT_SAT} sat at the destination",
        f"exit status {result.status} ({result.stderr.strip()!r}), and {paid_sat} sat",
    )


run_check(check_withdrawal)
