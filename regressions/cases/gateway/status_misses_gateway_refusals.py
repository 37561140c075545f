"""`status` shows no problem while the gateway refuses a forward because of `fee_reserve_sat`.

--control: the limit admits the forward.
"""

from checks import wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_harness import poll_until
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 400_000_000


def check_status():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
        if not IS_CONTROL:
            cluster.amend_limits("fee_reserve_sat=100000")
            # The gateway retires the surplus outputs in later steps.
            wait_until(lambda: cluster.get_status()["fee_reserve"]["free_sat"] <= 100_000, "the retirements")
        expiry = cluster.get_height() + 50
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        offer = build_addition(AMOUNT_MSAT, expiry, bytes(32), ticket=0, source_slot=incoming.slot, source_htlc_id=0)
        nonce = outgoing.peer.nonce.encode_public()
        request = {"commitment_number": 1, "updates": [offer], "counterparty_nonce": nonce}
        status, _ = gateway.call_once("SignCounterpartyCommitment", slot=outgoing.slot, **request)

        def list_codes():
            return [problem["code"] for problem in cluster.get_status()["problems"]]

        expected = ("OK", []) if IS_CONTROL else ("FAILED_PRECONDITION", ["fee_reserve"])
        poll_until(lambda: list_codes() == expected[1], 30)
        actual = (status, list_codes())
        return actual == expected, expected, actual


run_check(check_status)
