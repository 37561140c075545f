"""The node releases preimages with unconfirmed allowances, which have no shares but count against the reserve.

One device is stopped, and both witnesses have restarted while their bitcoind is unavailable. Earlier HTLCs hold 75%
of the reserve. A peer pays the last 25%, and disconnects with the preimage. The wallet is empty. `--control` keeps the
witnesses' bitcoind available.
"""

import select
import time

from ledger_faults import FaultyLedger
from node_actions import create_invoice
from onchain_harness import PEER, open_channels, run_check
from wire_htlcs import expect_removal, get_removal, process_until_idle, send_part

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
PAYMENT_SAT = 250_000


def earn_full_quota(cluster, channel):
    """Ends 64 HTLCs, which a restarted node counts as prompt."""
    for batch_index in range(4):
        for _ in range(16):
            send_part(channel, bytes(32), 10_000, cluster.get_height() + 100)
        channel.commit_updates()
        for htlc_id in range(16 * batch_index, 16 * batch_index + 16):
            expect_removal(channel, htlc_id, "fail")
        process_until_idle(channel)


def pay_and_disconnect(cluster, channel, expiry_height):
    channel.reestablish_channel()
    send_part(channel, create_invoice(cluster, PAYMENT_SAT * 1000), PAYMENT_SAT * 1000, expiry_height)
    channel.commit_updates()
    while not get_removal(channel, 64) and select.select([channel.socket], [], [], 20)[0]:
        channel.apply_message(*channel.receive_message())
    channel.socket.close()


def check_payments(cluster, is_control):
    ledgers = {name: FaultyLedger(cluster, name) for name in ("witness0", "witness1")}
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    for _ in range(4):
        cluster.fund_script(cluster.get_account_script("--fee-reserve"), PAYMENT_SAT)
    cluster.mine_and_wait(1)
    channels = open_channels(cluster, [0] * 4)
    for channel in channels:
        earn_full_quota(cluster, channel)
    cluster.restart_node()
    *other_channels, channel = channels
    for other_channel in other_channels:
        pay_and_disconnect(cluster, other_channel, cluster.get_height() + 500)
    time.sleep(3)
    for name, ledger in ledgers.items():
        cluster.kill_participant(name)
        ledger.is_warming_up = not is_control
        cluster.start_participant(name)
    time.sleep(5)
    cluster.kill_participant("device4")
    expiry_height = cluster.get_height() + 60
    pay_and_disconnect(cluster, channel, expiry_height)
    cluster.call_ledger("simmine", 40)
    while cluster.get_height() < expiry_height:
        time.sleep(1)
        cluster.call_ledger("simmine", 1)
    is_lost = get_removal(channel, 64) == "fulfill" and not channel.is_funding_spent()
    if is_lost:
        _, (htlc,) = channel.list_htlc_outputs(PEER, channel.get_latest_number(PEER))
        channel.mine_commitment()
        cluster.call_ledger("simminetransactions", [channel.build_htlc_claim(htlc)])
    balance_sat = cluster.run_command("wallet", "balance", "--fee-reserve", "--dir", cluster.node_directory)
    return (
        not is_lost,
        "a channel with a released preimage is closed before the HTLC's expiry",
        f"the peer timed out the fulfilled HTLC: {is_lost}; the reserve has {balance_sat} sat",
    )


run_check(check_payments)
