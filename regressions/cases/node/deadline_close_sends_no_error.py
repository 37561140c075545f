"""A peer that signs a commitment on a channel that closes at an HTLC's deadline must get `error`.

Without a reply it disconnects after a minute, with all its channels. In the control the HTLC has not expired, and the
peer gets `revoke_and_ack`.
"""

from checks import CheckError, wait_until
from node_actions import PUSH_MSAT, fund_wallet, suspend_confirmations
from node_harness import run_scenario
from peer import build_addition
from wire_channel import ERROR, REVOKE_AND_ACK, UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward
from wire_setup import get_summary, open_ready_channel


def check_reply(cluster, is_control):
    fund_wallet(cluster)
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    expiry = cluster.get_height() + 30
    request_forward(incoming, outgoing, 50_000_000, expiry)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    if not is_control:
        suspend_confirmations(cluster)
        cluster.mine_and_wait(expiry + 2 - cluster.get_height())
        wait_until(lambda: get_summary(outgoing)["phase"] == "closing", "the close at the deadline")
    outgoing.send_update(build_addition(5_000_000, cluster.get_height() + 200))
    outgoing.send_commitment()
    try:
        outgoing.expect_message(REVOKE_AND_ACK if is_control else ERROR)
    except CheckError as error:
        return f"expected a reply to commitment_signed, got: {error}"
    return None


run_scenario(check_reply)
