"""Has a peer time out its HTLC on the ledger. Importing this module makes every channel keep its HTLC signatures."""

import struct

from coincurve import PrivateKey

from checks import require_true
from node_harness import broadcast_peer_commitment
from peer import NODE, PEER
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
    push_number,
    tweak_key,
)
from wire_channel import WireChannel

verify_commitment = WireChannel.verify_commitment


def store_htlc_signatures(channel, tlvs, htlc_signatures):
    channel.htlc_signatures = htlc_signatures
    verify_commitment(channel, tlvs, htlc_signatures)


def broadcast_htlc_timeout(channel):
    """Spends the only HTLC of the peer's commitment 1, and returns the spent outpoint."""
    peer, htlc = channel.peer, channel.peer.parties[PEER].updates[0]["add"]
    (commitment, (sighash,)), point = peer.build_commitment(PEER, 1), peer.parties[PEER].points[1]
    base, amount_sat = peer.parties[NODE].keys["revocation_basepoint"], htlc["amount_msat"] // 1000
    revocation_key = add_points(
        *(multiply_point(decode_scalar(hash_bytes(a, b)), a) for a, b in ((base, point), (point, base)))
    )
    pushes = (push_key(peer.derive_key(side, "htlc_basepoint", point)) for side in (PEER, NODE))
    leaf, other_leaf = leaves = peer.build_htlc_leaves(htlc, True, *pushes)
    index = commitment.outputs.index((amount_sat, build_taproot_script(revocation_key, *leaves)))
    delayed_key, delay_blocks = (
        peer.derive_key(PEER, "delayed_payment_basepoint", point),
        peer.parties[NODE].config["to_self_delay"],
    )
    delayed_script = build_taproot_script(
        revocation_key, push_key(delayed_key) + b"\xad" + push_number(delay_blocks) + b"\xb2"
    )
    tweak = decode_scalar(hash_bytes(point, peer.parties[PEER].keys["htlc_basepoint"]))
    signature = PrivateKey.from_int((peer.secret_keys["htlc_basepoint"] + tweak) % ORDER).sign_schnorr(sighash)
    output_key = tweak_key(revocation_key, hash_tagged("TapBranch", *sorted(map(hash_leaf, leaves))))[0]
    control_block = bytes([0xC0 | output_key[0] & 1]) + revocation_key[1:] + hash_leaf(other_leaf)
    witness = (channel.htlc_signatures[0] + b"\x83", signature + b"\x83", leaf, control_block)
    outpoints = (
        (commitment.compute_txid(), index),
        channel.cluster.fund_script(b"\x00\x20" + hash_bytes(b"\x51"), 2_500),
    )
    channel.cluster.call_ledger("simmine", 1)
    inputs = b"".join(struct.pack("<32sIBI", *outpoint, 0, 0) for outpoint in outpoints)
    witnesses = b"\x04" + b"".join(map(prefix_length, witness)) + b"\x01\x01\x51"
    body = inputs + b"\x01" + encode_output((amount_sat, delayed_script)) + witnesses
    channel.cluster.broadcast_transaction(
        struct.pack("<IBBB", 3, 0, 1, 2) + body + struct.pack("<I", htlc["cltv_expiry"])
    )
    return commitment.compute_txid()[::-1].hex(), index


def confirm_htlc_timeout(channel):
    """Confirms the peer's commitment, and then its HTLC-timeout transaction with 6 blocks."""
    cluster = channel.cluster
    broadcast_peer_commitment(channel)
    cluster.call_ledger("simmine", 1)
    outpoint = broadcast_htlc_timeout(channel)
    cluster.call_ledger("simmine", 6)
    require_true(cluster.call_ledger("gettxout", *outpoint, False) is None, "the HTLC-timeout is unconfirmed")


WireChannel.verify_commitment = store_htlc_signatures
