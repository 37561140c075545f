"""An offer that one voter received before a failover, and that GetChannel does not show, must not close the channel.

The control has the same crashes and the same failover, without the offer in flight.
"""

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, leave_uncertified_offer, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition


def check_channel():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=500000")
        channel = GatewayChannel(cluster, NODE)
        channel.commit_updates(NODE, build_offer(cluster, 1_000_000))
        channel.commit_updates(PEER, {"fail": 0})
        offer = build_addition(50_000_000, cluster.get_height() + 20, kind="ALLOWANCE", ticket=1)
        nonce = channel.peer.nonce.encode_public()
        request = {"slot": channel.slot, "commitment_number": 3, "updates": [offer], "counterparty_nonce": nonce}
        leave_uncertified_offer(cluster, request, is_sent=not IS_CONTROL)

        # The caller resends what GetChannel shows as unacknowledged, and the peer fails it.
        if channel.call_slot("GetChannel").unacknowledged_updates:
            channel.commit_updates(NODE, offer)
            channel.commit_updates(PEER, {"fail": 1})
        cluster.mine_slowly(30)
        state = channel.call_slot("GetChannel")
        actual = (
            f"is_force_closing={state.is_force_closing}, closing_depth={state.closing_depth}, {len(state.htlcs)} HTLCs"
        )
        return not state.is_force_closing, "an open channel", actual


run_check(check_channel)
