"""An uncertified step fulfills one of two own parts, and a watchtower closes with it. Both count as fulfilled.

The other part has no output. An expired HTLC with another hash causes the close.
--control: the step fulfills both parts.
--fail: the step also fails the other part.
"""

import sys

from checks import require_true, wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from multi_part_harness import insert_proxies, restore_links
from node_actions import get_funding_spend
from peer import NODE, build_addition, build_fulfillment


def check_events():
    with run_gateway_cluster() as cluster:
        standby_directory, proxies = cluster.copy_node_directory("standby"), insert_proxies(cluster)
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=2000000")
        channel, expiry = GatewayChannel(cluster, NODE), cluster.get_height() + 30
        for ticket, (amount_sat, preimage) in enumerate([(100, bytes(32)), (50_000, bytes(32)), (90_000, b"\1" * 32)]):
            channel.commit_updates(
                NODE, build_addition(amount_sat * 1000, expiry, preimage, kind="ALLOWANCE", ticket=ticket)
            )
        first_updates = [build_fulfillment(0)] if IS_CONTROL else [{"fail": 0}] if "--fail" in sys.argv else []
        commitment = channel.build_peer_commitment(*first_updates, build_fulfillment(1))
        number = commitment["commitment_number"]
        # Four votes certify nothing, and keep every close quorum from signing the older commitment.
        for proxy in proxies[:3]:
            proxy.is_cut = True
        parts = {"holder_commitment": commitment, "holder_revocation": {"commitment_number": number - 1}}
        status, text = gateway.call_once("UpdateChannel", slot=channel.slot, **parts)
        require_true(status == "UNAVAILABLE", f"expected UNAVAILABLE without a quorum, got {status}: {text}")
        gateway.kill_process()
        restore_links(proxies)
        cluster.mine_blocks(expiry + 4 - cluster.get_height())
        wait_until(lambda: get_funding_spend(channel), "a watchtower's close")
        cluster.mine_blocks(6)
        txid = channel.peer.build_commitment(NODE, number)[0].compute_txid()[::-1].hex()
        require_true(get_funding_spend(channel)["txid"] == txid, "the close lacks the fulfillment")
        reader = EventReader(cluster.start_gateway(standby_directory))
        wait_until(lambda: "close_confirmed" in reader.list_kinds(channel.slot), "the confirmation of the close")
        kinds = ((event, event.WhichOneof("kind")) for event in list(reader.events))
        outcomes = {(getattr(event, kind).backing.ticket, kind) for event, kind in kinds if kind.startswith("htlc_f")}
        actual = sorted(outcome for outcome in outcomes if outcome[0] != 2)
        expected = [(0, "htlc_fulfilled" if IS_CONTROL else "htlc_failed"), (1, "htlc_fulfilled")]
        return actual == expected, expected, actual


run_check(check_events)
