"""Forwards a payment between two peers through `lnquorum gateway`, for a fee.

Usage: python forward.py PATH_TO_LNQUORUM

The amount needs budgets from the fee reserve, which the gateway requests by itself.
"""

import hashlib
import struct
import sys

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from pyln.proto import onion

import bolt
from channel_lifecycle import FUNDING_SAT, PUSH_MSAT, Node, api
from sandbox import Forward, start_sandbox

AMOUNT_MSAT, FEE_MSAT = 8_000_000, 1_000
OUTGOING_EXPIRY, EXPIRY_GAP_BLOCKS = 1_000, 40
# The records of a BOLT 4 hop payload.
AMOUNT_TYPE, EXPIRY_TYPE, SHORT_CHANNEL_ID_TYPE = 2, 4, 6


def apply_chacha20(key: bytes, data: bytearray) -> None:
    data[:] = Cipher(algorithms.ChaCha20(key, bytes(16)), None).encryptor().update(data)


# pyln-proto's own version encrypts in place, which current releases of `cryptography` refuse.
onion.chacha20_stream = apply_chacha20


def forward_htlc(incoming: Node, nodes_by_alias: dict[bytes, Node]) -> None:
    """Forwards the first HTLC of `incoming`. Each of the two channels makes its commitments 1 and 2."""
    addition = incoming.peer.receive_message(bolt.UPDATE_ADD_HTLC)
    htlc_id, incoming_msat, payment_hash, incoming_expiry = struct.unpack(">32xQQ32sI", addition.read_bytes(84))
    payload, next_onion = onion.RoutingOnion.from_bin(addition.read_bytes(1366)).unwrap(bolt.NODE_KEY, payment_hash)
    amount_msat, cltv_expiry = (int.from_bytes(payload.get(key).value) for key in (AMOUNT_TYPE, EXPIRY_TYPE))
    outgoing = nodes_by_alias[payload.get(SHORT_CHANNEL_ID_TYPE).value]
    # The voters check the amount and the expiry gap, but the fee is the node's own rule.
    if incoming_msat - amount_msat < FEE_MSAT:
        raise ValueError(f"expected a fee of {FEE_MSAT} msat, got {incoming_msat - amount_msat}")

    # The call that validates the HTLC's commitment also routes it, to an unused ticket of the outgoing channel.
    channel = outgoing.call("GetChannel", "ChannelRequest", slot=outgoing.slot)
    ticket, offered_id = channel.next_ticket, channel.next_offered_htlc_id
    route = api.Route(slot=outgoing.slot, ticket=ticket, amount_msat=amount_msat, cltv_expiry=cltv_expiry)
    htlc = api.AddHtlc(amount_msat=incoming_msat, payment_hash=payment_hash, cltv_expiry=incoming_expiry)
    routing = api.RouteChange(route_htlc=api.RouteHtlc(htlc_id=htlc_id, route=route))
    incoming.receive_commitment(1, [api.Update(add=htlc)], None, routing)
    incoming.send_commitment(1, [])
    incoming.call("ValidateCounterpartyRevocation", slot=incoming.slot, **incoming.receive_revocation(0))

    # The incoming HTLC is now irrevocable, so it can back the offer.
    backing = api.Backing(kind=api.Backing.FORWARD, ticket=ticket, source_slot=incoming.slot, source_htlc_id=htlc_id)
    offer = api.AddHtlc(amount_msat=amount_msat, payment_hash=payment_hash, cltv_expiry=cltv_expiry, backing=backing)
    message = struct.pack(">QQ32sI", offered_id, amount_msat, payment_hash, cltv_expiry) + next_onion.to_bin()
    outgoing.send_commitment(1, [api.Update(add=offer)], (bolt.UPDATE_ADD_HTLC, message))
    outgoing.receive_commitment(1, [], outgoing.receive_revocation(0))

    # Fulfill the incoming HTLC at once. If its peer were offline, RecordPreimage would let a watchtower claim it.
    preimage = outgoing.peer.receive_message(bolt.UPDATE_FULFILL_HTLC).read_bytes(72)[40:]
    if hashlib.sha256(preimage).digest() != payment_hash:
        raise ValueError("update_fulfill_htlc has a false preimage")
    fulfillment = api.Update(fulfill=api.FulfillHtlc(htlc_id=htlc_id, preimage=preimage))
    incoming.send_commitment(2, [fulfillment], (bolt.UPDATE_FULFILL_HTLC, htlc_id.to_bytes(8) + preimage))
    incoming.receive_commitment(2, [], incoming.receive_revocation(1))

    outgoing.receive_commitment(2, [api.Update(fulfill=api.FulfillHtlc(htlc_id=offered_id, preimage=preimage))], None)
    outgoing.send_commitment(2, [])
    outgoing.call("ValidateCounterpartyRevocation", slot=outgoing.slot, **outgoing.receive_revocation(1))
    # The outgoing channel keeps the preimage and the ticket until it is told that both are done with.
    changes = [
        api.RouteChange(forget_preimage=api.Resolution(id=ticket)),
        api.RouteChange(raise_ticket_floor=ticket + 1),
    ]
    outgoing.call("UpdateRoutes", slot=outgoing.slot, changes=changes)


def main(executable: str) -> None:
    with start_sandbox(executable, peer_count=2) as sandbox:
        incoming, outgoing = nodes = Node(sandbox), Node(sandbox)
        for node in nodes:
            node.open_channel()
            print(f"opened channel {node.channel_id.hex()}")
        forward = Forward(outgoing.channel_id, AMOUNT_MSAT, OUTGOING_EXPIRY)
        sandbox.request_forward(
            incoming.channel_id, AMOUNT_MSAT + FEE_MSAT, OUTGOING_EXPIRY + EXPIRY_GAP_BLOCKS, forward
        )
        forward_htlc(incoming, {node.alias: node for node in nodes})

        channels = [node.call("GetChannel", "ChannelRequest", slot=node.slot) for node in nodes]
        earned_msat = sum(channel.holder_balance_msat - (FUNDING_SAT * 1000 - PUSH_MSAT) for channel in channels)
        if earned_msat != FEE_MSAT or any(channel.htlcs for channel in channels):
            raise RuntimeError(f"expected no HTLC and a gain of {FEE_MSAT} msat, got {earned_msat}")
        print(f"forwarded {AMOUNT_MSAT} msat, and earned {earned_msat} msat")


if __name__ == "__main__":
    main(sys.argv[1])
