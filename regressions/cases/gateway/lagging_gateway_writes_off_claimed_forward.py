"""A gateway whose bitcoind gets no blocks must not write off a forward that the next peer has claimed on the ledger.

A watchtower has recorded the preimage, so `htlc_fulfilled` must arrive. The caller still writes the forward off
2 blocks after its expiry, and fails the incoming HTLC. With --control the bitcoind has no fault.
"""

import os

from checks import poll_value, wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from onchain_harness import ClaimingChannel
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 9_000_000


class ClaimingGatewayChannel(GatewayChannel):
    """Keeps the HTLC signatures of the peer's commitments, by commitment number."""

    list_htlc_outputs, build_htlc_claim = ClaimingChannel.list_htlc_outputs, ClaimingChannel.build_htlc_claim

    def call_slot(self, method, **fields):
        reply = super().call_slot(method, **fields)
        if method == "SignCounterpartyCommitment":
            signatures = [signature[:64] for signature in reply.htlc_signatures]
            self.__dict__.setdefault("htlc_signatures", {})[fields["commitment_number"]] = signatures
        return reply


def check_write_off():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        reader = EventReader(gateway)
        incoming, outgoing = GatewayChannel(cluster, PEER), ClaimingGatewayChannel(cluster, NODE)
        expiry, preimage = cluster.get_height() + 25, os.urandom(32)
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40, preimage))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        source = {"ticket": 0, "source_slot": incoming.slot, "source_htlc_id": 0}
        outgoing.commit_updates(NODE, build_addition(AMOUNT_MSAT, expiry, preimage, **source))
        if not IS_CONTROL:
            ledger.fix_tip(cluster.get_height())
        number = len(outgoing.peer.parties[PEER].commitments) - 1
        _, (htlc,) = outgoing.list_htlc_outputs(PEER, number)
        transactions = [outgoing.peer.signed_commitments[number].hex(), outgoing.build_htlc_claim(htlc, preimage)]
        cluster.call_ledger("simminetransactions", transactions)
        cluster.mine_blocks(expiry + 2 - cluster.get_height())
        wait_until(lambda: incoming.call_slot("GetChannel").htlcs[0].recorded_preimage, "a recorded preimage")
        has_event = bool(poll_value(lambda: any(event.HasField("htlc_fulfilled") for event in list(reader.events)), 30))

        def repeat_call(method, **fields):
            def get_final_status():
                status, _ = gateway.call_once(method, slot=incoming.slot, **fields)
                return status != "UNAVAILABLE" and status

            return poll_value(get_final_status, 30) or "UNAVAILABLE"

        write_off_status = repeat_call("UpdateRoutes", changes=[{"write_off_htlc": 0}])
        failure_status = repeat_call(
            "SignCounterpartyCommitment",
            commitment_number=len(incoming.peer.parties[PEER].commitments),
            updates=[{"fail": 0}],
            counterparty_nonce=incoming.peer.nonce.encode_public(),
        )
        return (
            has_event and failure_status != "OK",
            "`htlc_fulfilled`, and no failure of the incoming HTLC",
            f"has_event={has_event}, write-off {write_off_status}, failure {failure_status}",
        )


run_check(check_write_off)
