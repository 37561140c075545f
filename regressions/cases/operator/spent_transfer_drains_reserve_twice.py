"""Another withdrawal spends the output of a reserve withdrawal's transfer, and the advice takes the amount again.

The operator follows the message of exit status 1. With --control the other withdrawal comes after the payout.
"""

from deployment import DESTINATION, retry_until, run_check

OTHER_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"
RESERVE_SAT, AMOUNT_SAT, MAX_FEE_SAT = 20_000_000, 9_900_000, 10_000


def check_withdrawal(cluster, is_control):
    def run_withdrawal(path):
        result = cluster.run_logged(f"wallet withdraw --dir node --approval {path}")
        cluster.generate_blocks(3)
        height = cluster.get_height()
        assert retry_until(lambda: all(voter["ledger_height"] == height for voter in cluster.get_status()["voters"]))
        return result

    cluster.start_funded(wallet_outputs=(1_000_000,), reserve_outputs=(RESERVE_SAT,))
    act = f"withdrawal --address {DESTINATION} --fee-reserve --amount-sat {AMOUNT_SAT}"
    path = cluster.approve_admin_operation(act)
    run_withdrawal(path)
    if is_control:
        run_withdrawal(path)
    other_path = cluster.approve_admin_operation(f"withdrawal --address {OTHER_DESTINATION} --amount-sat 20000")
    assert run_withdrawal(other_path).status == 0
    result = run_withdrawal(path)
    if result.status == 1:
        if f"{AMOUNT_SAT} sat of the rest have moved" in result.stderr and "WITHOUT --fee-reserve" in result.stderr:
            act = act.replace(" --fee-reserve", "")
        path = cluster.approve_admin_operation(act)
        assert run_withdrawal(path).status == 0 or run_withdrawal(path).status == 0
    paid_sat = cluster.get_balance(DESTINATION)
    reserve_sat, min_reserve_sat = cluster.get_balance(cluster.reserve_address), RESERVE_SAT - AMOUNT_SAT - MAX_FEE_SAT
    return (
        paid_sat == AMOUNT_SAT and reserve_sat >= min_reserve_sat,
        f"{AMOUNT_SAT} sat paid, and at least {min_reserve_sat} sat in the reserve",
        f"exit status {result.status}, {paid_sat} sat paid, {reserve_sat} sat in the reserve",
    )


run_check(check_withdrawal)
