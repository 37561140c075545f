"""A replay of the closee's last SignMutualClose must not consume the nonce that was created for `closing_sig`.

The control leaves out the replay.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import PEER_SCRIPT
from taproot import Nonce


def check_replay():
    with run_gateway_cluster() as cluster:
        gateway, channel = cluster.start_gateway(), GatewayChannel(cluster, push_msat=400_000_000)

        def build_request(fee_sat):
            nonce = Nonce().encode_public()
            return {
                "slot": channel.slot,
                "counterparty_script": PEER_SCRIPT,
                "fee_sat": fee_sat,
                "counterparty_nonce": nonce,
            }

        channel.call_slot("CreateClosingNonce")
        request = build_request(500)
        signature = cluster.call_gateway("SignMutualClose", **request)
        channel.call_slot("CreateClosingNonce")
        status, replayed = ("OK", signature) if IS_CONTROL else gateway.call_once("SignMutualClose", **request)
        is_different = status == "OK" and replayed != signature
        next_status, _ = gateway.call_once("SignMutualClose", **build_request(900))
        actual = f"another signature: {is_different}, next proposal: {next_status}"
        return not is_different and next_status == "OK", "another signature: False, next proposal: OK", actual


run_check(check_replay)
