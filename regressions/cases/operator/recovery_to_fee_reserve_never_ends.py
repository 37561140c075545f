"""Consoles accept the cluster's own fee reserve as a recovery's destination, and `sweep` then pays a fee in every
block.

With --control the destination is the cluster's wallet, which is refused.
"""

from deployment import VOTERS, run_check

BLOCK_COUNT = 40


def check_own_destination(cluster, is_control):
    cluster.start_funded()
    cluster.stop_processes(["node"] + cluster.watchtowers + VOTERS[3:])
    cluster.freeze_devices([0, 1, 2])
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 50})
    initial_sat = cluster.get_balance(cluster.wallet_address) + cluster.get_balance(cluster.reserve_address)
    destination = cluster.wallet_address if is_control else cluster.reserve_address
    expected = "a refusal of the cluster's own address, or a sweep that ends"
    commands = [
        f"recover plan --dir rescue --destination {destination} --output plan.proposal --yes",
        *(f"approval approve --dir device{index} plan.proposal --yes" for index in range(3)),
    ]
    for command in commands:
        result = cluster.try_command(command)
        if result.status != 0:
            return True, expected, result.stderr.strip()
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", BLOCK_COUNT, 0.7)
    fee_sat = initial_sat - cluster.get_balance(cluster.wallet_address) - cluster.get_balance(cluster.reserve_address)
    payout_count = cluster.read_log("sweep").count("paid the wallet")
    return (
        status is not None,
        expected,
        f"exit status {status} after {BLOCK_COUNT} blocks, {payout_count} payouts and {fee_sat} sat of fees",
    )


run_check(check_own_destination)
