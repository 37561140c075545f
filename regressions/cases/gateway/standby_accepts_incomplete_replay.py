"""A call that repeats a commitment number with other updates must change nothing, also on a standby gateway.

Commitment 1 adds one HTLC and commitment 2 adds two, of which the repetition omits the first. Had commitment 1 added
that one too, the certified state would be the same. So the standby returns OK. The control restarts the first
gateway on its own disk instead, which returns FAILED_PRECONDITION.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import build_addition


def check_replay():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        channel, expiry = GatewayChannel(cluster), cluster.get_height() + 200
        for amounts_msat in ([4_000_000], [5_000_000, 6_000_000]):
            request = channel.receive_commitment(*(build_addition(amount_msat, expiry) for amount_msat in amounts_msat))
            channel.send_revocation()
        cluster.gateway.kill_process()
        gateway = cluster.start_gateway(None if IS_CONTROL else cluster.copy_node_directory("standby"))
        gateway.wait_for_verdict("GetChannel", slot=channel.slot)
        state = gateway.call_once("GetChannel", slot=channel.slot)
        incomplete_status, complete_status = (
            gateway.wait_for_verdict("ValidateHolderCommitment", slot=channel.slot, **(request | {"updates": updates}))
            for updates in (request["updates"][1:], request["updates"])
        )
        template = "{} for the complete replay, {} without the first update, unchanged {}"
        expected = template.format("OK", "FAILED_PRECONDITION" if IS_CONTROL else "OK", True)
        actual = template.format(
            complete_status, incomplete_status, gateway.call_once("GetChannel", slot=channel.slot) == state
        )
        return actual == expected, expected, actual


run_check(check_replay)
