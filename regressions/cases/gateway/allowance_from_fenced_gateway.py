"""A fenced gateway must answer UNAVAILABLE, and not accept an HTLC or deny a slot from its stale state.

The control sends the same calls to the current gateway, which must refuse the HTLC and know the slot.
"""

from checks import wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition


def check_fenced_gateway():
    with run_gateway_cluster() as cluster:
        first = cluster.start_gateway()
        old_channel, addition = GatewayChannel(cluster), build_addition(50_000_000, cluster.get_height() + 200)
        old_channel.commit_updates(PEER, addition)
        second = cluster.start_gateway(cluster.copy_node_directory("standby"))
        wait_until(lambda: "taken over" in str(first.call_once("ListChannels")[1]), "the first gateway is fenced")
        old_channel.commit_updates(NODE, {"fail": 0})
        new_channel = GatewayChannel(cluster)
        new_channel.commit_updates(PEER, addition)

        gateway = second if IS_CONTROL else first
        actual = {
            "RequestAllowance(failed HTLC)": gateway.call_once("RequestAllowance", slot=old_channel.slot, htlc_id=0)[0],
            "RecordPreimage(new slot)": gateway.call_once("RecordPreimage", slot=new_channel.slot, preimage=bytes(32))[
                0
            ],
            "GetChannel(new slot)": gateway.call_once("GetChannel", slot=new_channel.slot)[0],
        }
        expected = ["FAILED_PRECONDITION", "OK", "OK"] if IS_CONTROL else ["UNAVAILABLE"] * 3
        return list(actual.values()) == expected, expected, actual


run_check(check_fenced_gateway)
