"""A channel that closed because its funding was double-spent is `opening` again after a late restart.

--control: the restart follows the double spend by 7 blocks instead of 307.
"""

import time
from contextlib import suppress

from checks import CheckError
from onchain_harness import run_check, sign_unrecorded_withdrawal, start_funding, wait_until

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_abandonment(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000)
    cluster.kill_participant("node")
    withdrawal = sign_unrecorded_withdrawal(cluster, approval)
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 2_000_000)
    cluster.mine_and_wait(1)
    # The funding spends both outputs, and the withdrawal only the first.
    channel = start_funding(cluster, 4_000_000)
    cluster.call_ledger("simminetransactions", [withdrawal])
    cluster.mine_and_wait(6)

    def is_closed():
        return cluster.show_channel(channel)["phase"] == "closed"

    with suppress(CheckError):
        wait_until(is_closed, "phase closed", 30)
    earlier_phase = cluster.show_channel(channel)["phase"]
    cluster.mine_and_wait(0 if is_control else 300)
    index_path, start_s = cluster.node_directory / "data" / "ledger-index.db", time.time()
    cluster.mine_and_wait(1)
    wait_until(lambda: index_path.exists() and index_path.stat().st_mtime > start_s, "a stored ledger index")
    cluster.restart_node()
    cluster.mine_and_wait(1)
    with suppress(CheckError):
        wait_until(is_closed, "phase closed", 30)
    phase, result = cluster.show_channel(channel)["phase"], "funded"
    try:
        start_funding(cluster, 4_000_000)
    except CheckError as error:
        result = " ".join(str(error).split())
    return (
        (phase, result) == ("closed", "funded"),
        "phase closed, and a second channel from the unspent 4,900,000 sat",
        f"phase {phase} ({earlier_phase} before the restart), second channel: {result}",
    )


run_check(check_abandonment)
