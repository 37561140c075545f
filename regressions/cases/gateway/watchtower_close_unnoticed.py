"""Once a watchtower has broadcast a channel's commitment, the gateway must send `closing` and refuse its forwards.

The watchtower closes for a routed ticket that was not cancelled. In the control, the caller uses ForceClose.
"""

from checks import poll_value, wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 50_000_000


def route_htlc(incoming, outgoing, expiry):
    incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 100))
    route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
    incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])


def check_close():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        reader, first, last = EventReader(gateway), GatewayChannel(cluster), GatewayChannel(cluster, NODE)
        closing = GatewayChannel(cluster, push_msat=400_000_000)
        height = cluster.get_height()
        route_htlc(closing, last, height + 200)
        if IS_CONTROL:
            closing.call_slot("ForceClose")
        else:
            route_htlc(first, closing, height + 20)
            cluster.mine_blocks(24)
        outpoint = f"{closing.peer.funding_txid[::-1].hex()}:{closing.peer.funding_index}"
        wait_until(lambda: cluster.call_ledger("simgetspend", outpoint), "our commitment in the mempool")
        has_event = bool(poll_value(lambda: "closing" in reader.list_kinds(closing.slot), 30))
        forward, nonce = (
            build_addition(AMOUNT_MSAT, height + 200, source_slot=closing.slot),
            last.peer.nonce.encode_public(),
        )
        request = {"slot": last.slot, "commitment_number": 1, "updates": [forward], "counterparty_nonce": nonce}
        status, _ = gateway.call_once("SignCounterpartyCommitment", **request)
        expected, actual = (
            "event closing: True, forward: FAILED_PRECONDITION",
            f"event closing: {has_event}, forward: {status}",
        )
        return actual == expected, expected, actual


run_check(check_close)
