"""An evicted withdrawal confirms, and double-spends a later funding. That channel must close at depth.

--control: the withdrawal never confirms, so the funding does.
"""

from contextlib import suppress

from checks import CheckError
from onchain_harness import mine_until_confirmed, run_check, sign_unrecorded_withdrawal, start_funding, wait_until

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_abandonment(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000)
    cluster.kill_participant("node")
    withdrawal = sign_unrecorded_withdrawal(cluster, approval)
    cluster.start_node()
    cluster.mine_and_wait(1)
    channel = start_funding(cluster, 1_000_000)
    if is_control:
        are_confirmed = mine_until_confirmed(cluster, [channel.peer.funding_txid[::-1].hex()], 6)
        return all(are_confirmed), "the funding confirms", are_confirmed
    cluster.call_ledger("simminetransactions", [withdrawal])
    cluster.mine_and_wait(6)
    with suppress(CheckError):
        wait_until(lambda: cluster.show_channel(channel)["phase"] == "closed", "phase closed")
    phase = cluster.show_channel(channel)["phase"]
    return phase == "closed", "phase closed", f"phase {phase}"


run_check(check_abandonment)
