"""A node that starts 100 blocks after a punished breach never fails back the forward that the breach ended."""

import time

from onchain_harness import PEER, open_channels, run_check, wait_until
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward

EXPECTED_FAILURE = r"got: removal None .* phase closing"


def check_fail_back(cluster, is_control):
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 400_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 100_000_000, cluster.get_height() + 100)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    cluster.kill_participant("node")

    outgoing.mine_commitment(0)
    txid = outgoing.list_htlc_outputs(PEER, 0)[0]
    wait_until(lambda: all(cluster.get_spend(txid, vout) for vout in (1, 2)), "a watchtower's penalty and sweep")
    cluster.mine_blocks(90 if is_control else 105)

    cluster.start_node()
    incoming.reestablish_channel()
    while not get_removal(incoming, 0) and cluster.get_height() < incoming_expiry:
        process_messages(incoming, 1)
        cluster.mine_and_wait(1)
    process_messages(incoming, 5)
    time.sleep(1)
    removal, phase = get_removal(incoming, 0), cluster.show_channel(outgoing)["phase"]
    return (
        (removal, phase) == ("fail", "closed"),
        f"update_fail_htlc before height {incoming_expiry}, and the breached channel in phase closed",
        f"removal {removal} at height {cluster.get_height()}, and phase {phase}",
    )


run_check(check_fail_back)
