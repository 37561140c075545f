"""After a failed attempt, `pay` ignores a new approval with a higher fee limit for the same hash.

With --control the first approval is never used.
"""

from deployment import run_check
from sim_peers import FAIL, Peers

AMOUNT_SAT, FEE_SAT = 100_000, 500


def check_second_approval(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(2)])
    invoice = peers.create_invoice(incoming, outgoing)
    act = f"payment --payment-hash {invoice[1]} --amount-msat {AMOUNT_SAT * 1000}"
    first_path = cluster.approve_admin_operation(act)
    if not is_control:
        command = peers.build_pay_command(outgoing, invoice, AMOUNT_SAT, FAIL)
        assert cluster.run_logged(f"{command} --approval {first_path}").status == 1
    second_path = cluster.approve_admin_operation(f"{act} --fee-limit-msat {FEE_SAT * 1000}")
    command = peers.build_pay_command(outgoing, invoice, AMOUNT_SAT + FEE_SAT)
    result = cluster.run_logged(f"{command} --approval {second_path}")
    return (
        result.status == 0,
        "exit status 0 for a payment within its approval",
        f"exit status {result.status} ({result.stderr.strip()!r})",
    )


run_check(check_second_approval)
