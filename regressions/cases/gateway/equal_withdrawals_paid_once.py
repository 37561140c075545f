"""Each withdrawal for which Withdraw returns OK must be paid, also if another approval has the same address and amount.

The control proposes the second withdrawal only after the first one was broadcast.
"""

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster

ADDRESS, SCRIPT = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "0014751e76e8199196d454941c45d1b3a323f1433bd6"
AMOUNT_SAT = 100_000


def check_withdrawals():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        for _ in range(3):
            cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 1_000_000)
        cluster.mine_blocks(3)

        def approve_withdrawal(lifetime_s):
            act = ("withdrawal", "--address", ADDRESS, "--amount-sat", AMOUNT_SAT)
            return cluster.approve_admin_operation("--expires-in-s", lifetime_s, *act).read_bytes()

        first = approve_withdrawal(3_600)
        second = None if IS_CONTROL else approve_withdrawal(7_200)
        results = [gateway.call_once("Withdraw", approval=first)]
        results.append(gateway.call_once("Withdraw", approval=second or approve_withdrawal(7_200)))
        cluster.mine_blocks(3)
        statuses = [status for status, _ in results]
        txids = [response.txids[0][::-1].hex()[:8] for status, response in results if status == "OK"]
        expected_sat, paid_sat = AMOUNT_SAT * statuses.count("OK"), cluster.call_ledger("simgetbalance", SCRIPT)
        return (
            paid_sat == expected_sat > 0,
            f"{expected_sat} sat paid after {statuses}",
            f"{paid_sat} sat, txids {txids}",
        )


run_check(check_withdrawals)
