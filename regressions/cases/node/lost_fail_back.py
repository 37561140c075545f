"""A forward whose failure becomes irrevocable while its outgoing channel starts to close is never failed back.

The next peer fails the forward, and sends `error` while the step for its last revoke_and_ack is in flight.
--control: it sends `error` after that step.
--no-pause: no voter is paused, and `error` follows revoke_and_ack after 1 ms.
--lost-quorum: the pause lasts 5 s, so the step outlasts STEP_TIMEOUT of channel/closed.rs.
--operator: `channel close --force` replaces the peer's `error`.
"""

import sys
import time
from contextlib import ExitStack

from checks import wait_until
from node_actions import PUSH_MSAT, fund_wallet, get_funding_spend, start_command
from node_harness import pause_voters, poll_until, run_scenario, send_failure
from wire_channel import COMMITMENT_SIGNED, ERROR, UPDATE_ADD, prefix_u16_length
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward
from wire_setup import get_summary, open_ready_channel


def check_fail_back(cluster, is_control):
    fund_wallet(cluster)
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    incoming_expiry = request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 30)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    send_failure(outgoing, 0)
    outgoing.send_commitment()
    outgoing.expect_message(COMMITMENT_SIGNED)
    has_pause = "--no-pause" not in sys.argv
    if is_control:
        outgoing.send_revocation()
        process_until_idle(outgoing)
    with ExitStack() as commands:
        with pause_voters(cluster, 3 if has_pause else 0):
            if not is_control:
                outgoing.send_revocation()
            time.sleep(0.15 if has_pause else 0.001)
            if "--operator" in sys.argv:
                commands.enter_context(start_command(cluster, "channel", "close", "--force", outgoing.channel_id.hex()))
            else:
                outgoing.send_message(ERROR, outgoing.channel_id, prefix_u16_length(b"closing"))
            time.sleep(5 if "--lost-quorum" in sys.argv else 0.25)
        wait_until(lambda: get_funding_spend(outgoing), "the close of the outgoing channel")
    cluster.wait_until_node_is_ready()
    if not get_summary(incoming)["is_usable"]:
        incoming.reestablish_channel()

    def is_failed_back():
        process_messages(incoming, 0.1)
        return get_removal(incoming, 0) == "fail"

    while not poll_until(is_failed_back, 1) and cluster.get_height() < incoming_expiry:
        cluster.mine_and_wait(min(6, incoming_expiry - cluster.get_height()))
    if poll_until(is_failed_back, 20):
        return None
    return (
        f"expected update_fail_htlc upstream before the expiry at height {incoming_expiry}, got none at height "
        f"{cluster.get_height()}; pending_htlc_count is {get_summary(incoming)['pending_htlc_count']} on the incoming "
        f"channel and {get_summary(outgoing)['pending_htlc_count']} on the outgoing one"
    )


run_scenario(check_fail_back)
