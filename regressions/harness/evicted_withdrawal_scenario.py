"""A second withdrawal that follows an eviction of the first, and a change of the node's process."""

from deployment import DESTINATION, Deployment
from node_harness import poll_until


def check_second_withdrawal(cluster: Deployment, next_node_name: str, is_evicted: bool) -> tuple[bool, str, str]:
    """Requires that the first withdrawal pays, although `next_node_name` starts after its eviction."""

    def run_withdrawal(amount_sat: int) -> tuple[int, str]:
        path = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --amount-sat {amount_sat}")
        result = cluster.run_logged(f"wallet withdraw --dir {cluster.node_name} --approval {path}")
        return result.status, result.stdout.strip()

    def is_paid_after_block() -> bool:
        cluster.generate_blocks(1, 1)
        return cluster.get_balance(DESTINATION) > 0

    cluster.start_funded(wallet_outputs=(1_100_000, 1_000_000))
    cluster.run_command("setup restore --dir node1 --backup node.backup")
    first_status, txid = run_withdrawal(700_000)
    assert first_status == 0
    cluster.stop_processes(["node"])
    if is_evicted:
        cluster.call_ledger("simevict", txid)
    cluster.start_participants([next_node_name])
    assert cluster.wait_until_healthy()
    second_status, _ = run_withdrawal(600_000)
    # The node restores an evicted withdrawal at a block, and the next one confirms it.
    assert poll_until(is_paid_after_block, 60)
    paid_sat = cluster.get_balance(DESTINATION)
    expected = (3, 700_000) if is_evicted else (0, 1_300_000)
    return (second_status, paid_sat) == expected, f"status and payment {expected}", f"{second_status=}, {paid_sat=}"
