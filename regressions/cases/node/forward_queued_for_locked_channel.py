"""A forward that is requested just before an invalid signature locks its outgoing channel must fail back.

The node has no balance in that channel, so nobody pays for its close. The control sends no signature.
"""

from checks import wait_until
from node_actions import get_funding_spend
from onchain_harness import open_channels, run_check
from wire_channel import COMMITMENT_SIGNED
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward, send_part


def check_forward(cluster, is_control):
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 0])
    # The peer withholds its revocation, so the node can sign no further commitment.
    send_part(outgoing, bytes(32), 10_000, cluster.get_height() + 500)
    outgoing.send_commitment()
    outgoing.expect_message(COMMITMENT_SIGNED)
    route_expiry = cluster.get_height() + 20
    incoming_expiry = request_forward(incoming, outgoing, 100_000_000, route_expiry)
    process_until_idle(incoming)
    if not is_control:
        send_part(outgoing, bytes(32), 10_000, cluster.get_height() + 500)
        signatures = bytearray(outgoing.encode_signatures(True))
        # The last byte of the partial signature, which its nonce of 66 bytes follows.
        signatures[-67] ^= 1
        outgoing.send_message(COMMITMENT_SIGNED, outgoing.channel_id, bytes(signatures))
    process_messages(incoming, 1)
    cluster.mine_and_wait(route_expiry + 4 - cluster.get_height())

    def is_failed_back():
        if cluster.get_height() < incoming_expiry - 6:
            cluster.mine_and_wait(1)
        process_messages(incoming, 1)
        return get_removal(incoming, 0) == "fail"

    wait_until(is_failed_back, "the fail-back")
    actual = {"incoming": bool(get_funding_spend(incoming)), "outgoing": bool(get_funding_spend(outgoing))}
    return (
        not actual["incoming"],
        "a fail-back on the open incoming channel",
        f"a fail-back {incoming_expiry - cluster.get_height()} blocks before the expiry, with the closes {actual}",
    )


run_check(check_forward)
