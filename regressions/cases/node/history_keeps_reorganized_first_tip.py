"""A deposit in the block at which the history begins must leave the history if a reorganization removes it.

The node is restarted in between. --control: no reorganization occurs.
"""

from checks import wait_until
from node_actions import get_wallet_script
from node_harness import poll_until, read_history, run_scenario


def sum_wallet_sat(cluster):
    return sum(entry["amount_msat"] for entry in read_history(cluster) if entry["account"] == "wallet") // 1000


def check_history(cluster, is_control):
    cluster.fund_script(get_wallet_script(cluster), 70_000)
    cluster.mine_and_wait(1)
    cluster.fund_script(get_wallet_script(cluster), 500_000)
    cluster.mine_and_wait(1)
    cluster.restart_node_without_data()
    wait_until(lambda: sum_wallet_sat(cluster) == 570_000, "the opening balance")
    cluster.restart_node()
    if not is_control:
        cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
        for _ in range(2):
            cluster.call_ledger("simminetransactions", [])
    cluster.wait_for_node_height()
    expected_sat = 570_000 if is_control else 70_000
    assert cluster.call_node("get_info")["wallet_balance_sat"] == expected_sat
    if not poll_until(lambda: sum_wallet_sat(cluster) == expected_sat, 15):
        return f"expected wallet entries of {expected_sat} sat, got {sum_wallet_sat(cluster)}"
    cluster.mine_and_wait(6)
    if not poll_until(lambda: sum_wallet_sat(cluster) == 570_000, 15):
        return f"expected wallet entries of 570000 sat once the deposit confirms again, got {sum_wallet_sat(cluster)}"
    return None


run_scenario(check_history)
