"""A forward whose onion is lost with the node's disk must not fail as a payment to an unknown invoice.

That code is permanent, so the payer tries no other route. In the control the node keeps its disk.
"""

from node_harness import run_scenario
from peer import build_addition
from wire_channel import COMMITMENT_SIGNED, UPDATE_FAIL_MALFORMED, WireChannel
from wire_setup import open_ready_channel

LOST_ONION, UNKNOWN_NEXT_PEER, INCORRECT_PAYMENT_DETAILS = "8002", "400a", "400f"


def check_failure_code(cluster, is_control):
    channel, expiry = open_ready_channel(cluster), cluster.get_height() + 200
    channel.add_forward(build_addition(5_000_000, expiry + 100), WireChannel(cluster), 5_000_000, expiry)
    channel.send_commitment()
    channel.expect_message(COMMITMENT_SIGNED)
    (cluster.restart_node if is_control else cluster.restart_node_without_data)()
    channel.reestablish_channel()
    channel.send_revocation()
    code = channel.receive_failure()[1] if is_control else channel.receive_update(UPDATE_FAIL_MALFORMED)[72:]
    codes = [code.hex()]
    channel.send_update(build_addition(5_000_000, expiry))
    channel.commit_updates()
    codes.append(channel.receive_failure()[1][:2].hex())
    expected = [UNKNOWN_NEXT_PEER if is_control else LOST_ONION, INCORRECT_PAYMENT_DETAILS]
    return None if codes == expected else f"expected {expected} for the forward and a later payment, got {codes}"


run_scenario(check_failure_code)
