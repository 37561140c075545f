"""A call that repeats a commitment number with other updates must return FAILED_PRECONDITION on a standby gateway.

Commitment 1 adds one HTLC and commitment 2 adds two, of which the repetition omits the first. Had commitment 1 added
that one too, the certified state would be the same. The control restarts the first gateway on its own disk instead.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import build_addition

EXPECTED_FAILURE = r"got: OK for the complete replay, OK without the first update$"


def check_replay():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        channel, expiry = GatewayChannel(cluster), cluster.get_height() + 200
        for amounts_msat in ([4_000_000], [5_000_000, 6_000_000]):
            request = channel.receive_commitment(*(build_addition(amount_msat, expiry) for amount_msat in amounts_msat))
            channel.send_revocation()
        cluster.gateway.kill_process()
        gateway = cluster.start_gateway(None if IS_CONTROL else cluster.copy_node_directory("standby"))
        incomplete_status, complete_status = (
            gateway.wait_for_verdict("ValidateHolderCommitment", slot=channel.slot, **(request | {"updates": updates}))
            for updates in (request["updates"][1:], request["updates"])
        )
        template = "{} for the complete replay, {} without the first update"
        expected = template.format("OK", "FAILED_PRECONDITION")
        actual = template.format(complete_status, incomplete_status)
        return actual == expected, expected, actual


run_check(check_replay)
