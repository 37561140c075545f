"""A routed forward that was never offered must be resolvable by the documented actions, without closing its channel.

Two equal parts of one payment are routed. One is offered, the outgoing channel closes, and the peer claims that part on
the ledger. In the control, the second HTLC has another payment hash.
"""

import struct
import time

from coincurve import PrivateKey

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from peer import NODE, PEER, PEER_SCRIPT, build_addition, build_fulfillment
from taproot import (
    ORDER,
    add_points,
    build_taproot_script,
    decode_scalar,
    encode_output,
    hash_bytes,
    hash_leaf,
    hash_tagged,
    multiply_point,
    prefix_length,
    push_key,
    tweak_key,
)

AMOUNT_MSAT = 20_000_000


def build_preimage_claim(peer, htlc, preimage):
    """Returns the peer's transaction that spends `htlc` on our newest commitment."""
    number = len(peer.parties[NODE].commitments) - 1
    commitment, point = peer.build_commitment(NODE, number)[0], peer.parties[NODE].points[number]
    base = peer.parties[PEER].keys["revocation_basepoint"]
    revocation_key = add_points(
        *(multiply_point(decode_scalar(hash_bytes(a, b)), a) for a, b in ((base, point), (point, base)))
    )
    pushes = (push_key(peer.derive_key(side, "htlc_basepoint", point)) for side in (NODE, PEER))
    timeout_leaf, leaf = leaves = peer.build_htlc_leaves(htlc, True, *pushes)
    output = (htlc["amount_msat"] // 1000, build_taproot_script(revocation_key, *leaves))
    outpoint, sequence = (
        commitment.compute_txid() + struct.pack("<I", commitment.outputs.index(output)),
        struct.pack("<I", 1),
    )
    spent, destination = encode_output(output), encode_output((output[0] - 2_000, PEER_SCRIPT))
    hashes = map(hash_bytes, (outpoint, spent[:8], spent[8:], sequence, destination))
    sighash = hash_tagged(
        "TapSighash", struct.pack("<HII", 0, 2, 0), *hashes, b"\2" + bytes(4), hash_leaf(leaf), b"\0" + b"\xff" * 4
    )
    tweak = decode_scalar(hash_bytes(point, peer.parties[PEER].keys["htlc_basepoint"]))
    signature = PrivateKey.from_int((peer.secret_keys["htlc_basepoint"] + tweak) % ORDER).sign_schnorr(sighash)
    output_key = tweak_key(revocation_key, hash_tagged("TapBranch", *sorted(map(hash_leaf, leaves))))[0]
    control_block = bytes([0xC0 | output_key[0] & 1]) + revocation_key[1:] + hash_leaf(timeout_leaf)
    witness = b"\4" + b"".join(map(prefix_length, (preimage, signature, leaf, control_block)))
    return struct.pack("<I", 2) + b"\0\1\1" + outpoint + b"\0" + sequence + b"\1" + destination + witness + bytes(4)


def check_incoming_channel():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        reader, incoming, outgoing = EventReader(gateway), GatewayChannel(cluster), GatewayChannel(cluster, NODE)
        expiry, preimages = cluster.get_height() + 30, [b"\1" * 32, (b"\2" if IS_CONTROL else b"\1") * 32]
        for htlc_id, preimage in enumerate(preimages):
            incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40, preimage))
            route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
            incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": htlc_id, "route": route}}])
        forward = build_addition(AMOUNT_MSAT, expiry, preimages[0], source_slot=incoming.slot)
        outgoing.commit_updates(NODE, forward)
        outgoing.force_close()
        cluster.mine_blocks(1)
        cluster.broadcast_transaction(build_preimage_claim(outgoing.peer, forward["add"], preimages[0]))
        outgoing.call_slot("UpdateRoutes", changes=[{"cancel_ticket": 1}])

        unsettled_ids, statuses = {0, 1}, set()
        for _ in range(60):
            cluster.mine_blocks(1)
            time.sleep(0.2)
            for fulfilled in [
                event.htlc_fulfilled for event in list(reader.events) if event.HasField("htlc_fulfilled")
            ]:
                if (htlc_id := fulfilled.backing.source_htlc_id) in unsettled_ids:
                    incoming.commit_updates(NODE, build_fulfillment(htlc_id, fulfilled.preimage))
                    unsettled_ids.remove(htlc_id)
            if 1 in unsettled_ids and (evidence := reader.find_event(outgoing.slot, "close_confirmed")):
                for point in (evidence.confirmed_commitment_point, b""):
                    change = {"unroute_htlc": {"id": 1, "confirmed_commitment_point": point}}
                    statuses.add(gateway.call_once("UpdateRoutes", slot=incoming.slot, changes=[change])[0])
                if "OK" in statuses:
                    incoming.commit_updates(NODE, {"fail": 1})
                    unsettled_ids.remove(1)
        is_closing = incoming.call_slot("GetChannel").is_force_closing
        actual = (
            f"is_force_closing={is_closing}, unsettled HTLCs {sorted(unsettled_ids)}, unroute_htlc {sorted(statuses)}"
        )
        return not (is_closing or unsettled_ids), "an open incoming channel without HTLCs", actual


run_check(check_incoming_channel)
