"""An offer whose repetition returned FAILED_PRECONDITION must not take effect after a switch back to the first gateway.

The control has the same crashes and failovers, without the first attempt in flight.
"""

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, leave_uncertified_offer, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition


def check_offer():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=500000")
        channel = GatewayChannel(cluster, NODE)
        channel.commit_updates(NODE, build_offer(cluster, 1_000_000))
        channel.commit_updates(PEER, {"fail": 0})
        offer = build_addition(50_000_000, cluster.get_height() + 20, kind="ALLOWANCE", ticket=1)
        nonce = channel.peer.nonce.encode_public()
        request = {"slot": channel.slot, "commitment_number": 3, "updates": [offer], "counterparty_nonce": nonce}
        standby = leave_uncertified_offer(cluster, request, is_sent=not IS_CONTROL)

        def describe_channel():
            state = channel.call_slot("GetChannel")
            return f"next commitment {state.next_counterparty_commitment_number} and {len(state.htlcs)} HTLCs"

        # After 11 blocks, the rule expiry_margin refuses the offer.
        cluster.mine_blocks(11)
        status, _ = standby.call_once("SignCounterpartyCommitment", **request)
        expected = describe_channel()
        cluster.start_gateway()
        actual = describe_channel()
        return actual == expected, f"{expected}, as after {status}", actual


run_check(check_offer)
