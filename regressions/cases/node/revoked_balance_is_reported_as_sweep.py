"""On a revoked commitment without our balance, the peer's claim that pays the node's address must be a `deposit`.

The penalty for another such commitment must be a `sweep`. Both hold for each commitment format.
--control: the peer's claim pays its own script.
"""

import struct

from coincurve import PrivateKey

from checks import wait_until
from node_actions import get_wallet_script, suspend_confirmations
from node_harness import read_history
from onchain_harness import open_channels, run_check
from peer import KEY_NAMES, NODE, NUMS_POINT, PEER, PEER_SCRIPT, build_addition
from taproot import (
    ORDER,
    add_points,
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
from wire_htlcs import process_until_idle

FEE_SAT = 1_000


def build_balance_claim(peer, script):
    """Returns the txid and the encoding of the peer's spend of its balance on commitment 0 to `script`."""
    point, base = peer.parties[PEER].points[0], peer.parties[NODE].keys["revocation_basepoint"]
    revocation_key = add_points(
        multiply_point(decode_scalar(hash_bytes(base, point)), base),
        multiply_point(decode_scalar(hash_bytes(point, base)), point),
    )
    delay, key_push = peer.parties[NODE].config["to_self_delay"], push_key(peer.derive_key(PEER, KEY_NAMES[3], point))
    leaf = key_push + b"\xad" + push_number(delay) + b"\xb2"
    internal_key, root, sibling = revocation_key, hash_leaf(leaf), b""
    if not peer.is_zero_fee:
        internal_key, sibling = NUMS_POINT, hash_leaf(key_push + b"\x75" + push_key(revocation_key) + b"\xac")
        root = hash_tagged("TapBranch", *sorted([root, sibling]))
    commitment = peer.build_commitment(PEER, 0)[0]
    _, balance = commitment.outputs
    outpoint, sequence = commitment.compute_txid() + struct.pack("<I", 1), struct.pack("<I", delay)
    output = encode_output((balance[0] - FEE_SAT, script))
    sighash = hash_tagged(
        "TapSighash",
        struct.pack("<BBIIB", 0, 0x83, 2, 0, 2) + outpoint + encode_output(balance) + sequence,
        hash_bytes(output) + hash_leaf(leaf) + b"\x00\xff\xff\xff\xff",
    )
    tweak = decode_scalar(hash_bytes(point, peer.parties[PEER].keys[KEY_NAMES[3]]))
    signature = PrivateKey.from_int((peer.secret_keys[KEY_NAMES[3]] + tweak) % ORDER).sign_schnorr(sighash) + b"\x83"
    control_block = bytes([0xC0 | tweak_key(internal_key, root)[0][0] & 1]) + internal_key[1:] + sibling
    witness = b"\x03" + b"".join(map(prefix_length, [signature, leaf, control_block]))
    version, body = struct.pack("<I", 2), b"\x01" + outpoint + bytes(1) + sequence + b"\x01" + output
    txid = hash_bytes(hash_bytes(version + body + bytes(4)))
    return txid[::-1].hex(), (version + b"\x00\x01" + body + witness + bytes(4)).hex()


def check_entries(cluster, is_control):
    cluster.use_anchors()
    cluster.start_node()
    channels = open_channels(cluster, [0, 0])
    cluster.uses_anchors = False
    channels += open_channels(cluster, [0, 0])
    for channel in channels:
        channel.send_update(build_addition(1_000_000, cluster.get_height() + 1_000))
        channel.commit_updates()
        process_until_idle(channel)
    claimed, penalized = channels[::2], channels[1::2]
    for channel in penalized:
        channel.mine_commitment(0)

    def list_sweep_channel_ids():
        return sorted({entry["channel_id"] for entry in read_history(cluster) if entry["kind"] == "sweep"})

    def mine_until_penalized():
        cluster.mine_and_wait(1)
        return len(list_sweep_channel_ids()) == len(penalized)

    wait_until(mine_until_penalized, "a sweep entry for each penalty")
    suspend_confirmations(cluster)
    for channel in claimed:
        channel.mine_commitment(0)
    cluster.mine_and_wait(claimed[0].peer.parties[NODE].config["to_self_delay"])
    script = PEER_SCRIPT if is_control else get_wallet_script(cluster)
    claims = dict(build_balance_claim(channel.peer, script) for channel in claimed)
    cluster.call_ledger("simminetransactions", list(claims.values()))
    # The scanner records this later deposit after the claims.
    last_txid = cluster.fund_script(get_wallet_script(cluster), 10_000)[0][::-1].hex()
    cluster.mine_and_wait(7)
    wait_until(lambda: any(entry["txid"] == last_txid for entry in read_history(cluster)), "the last deposit's entry")
    entries = [(entry["kind"], entry["fee_msat"] or 0) for entry in read_history(cluster) if entry["txid"] in claims]
    actual = entries, list_sweep_channel_ids()
    expected = [] if is_control else [("deposit", 0)] * 2, sorted(channel.channel_id.hex() for channel in penalized)
    return actual == expected, f"the peer's entries, and the channels with a sweep {expected}", actual


run_check(check_entries)
