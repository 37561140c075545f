"""A node that starts 100 blocks after a punished breach must fail back the forwards that the breach ended.

One has the amount of an anchor, which stays unspent, and which the voters cannot identify without the secret.
"""

import time

from onchain_harness import PEER, open_channels, run_check, wait_until
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward


def check_fail_back(cluster, is_control):
    cluster.use_anchors()
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 400_000_000])
    for amount_msat in (100_000_000, 330_000):
        request_forward(incoming, outgoing, amount_msat, cluster.get_height() + 100, amount_msat.to_bytes(32))
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(outgoing)
    cluster.kill_participant("node")

    outgoing.mine_commitment(0)
    txid = outgoing.list_htlc_outputs(PEER, 0)[0]
    wait_until(lambda: all(cluster.get_spend(txid, vout) for vout in (2, 3)), "a watchtower's penalty and sweep")
    cluster.mine_blocks(90 if is_control else 105)

    cluster.start_node()
    incoming.reestablish_channel()
    expected, actual, deadline_s = ("fail", "fail", "closed"), None, time.monotonic() + 60
    while actual != expected and time.monotonic() < deadline_s:
        process_messages(incoming, 0.5)
        actual = get_removal(incoming, 0), get_removal(incoming, 1), cluster.show_channel(outgoing)["phase"]
    return actual == expected, f"the removals and the breached channel's phase {expected}", actual


run_check(check_fail_back)
