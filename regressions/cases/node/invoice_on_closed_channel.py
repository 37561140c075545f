"""After a start with an empty disk, the node settles an invoice over a channel that closed 200 blocks earlier.

Until the search for the funding output's spend ends, the closed channel is usable. The ledger answers `getblock`
in 100 ms, so the search takes some seconds. The peer has swept its output, so no penalty is possible.
--control: the peer reconnects only after the search.
--keep-disk: the node keeps its disk, but is down from before the close until after the sweep.
"""

import shutil
import signal
import struct
import sys

from coincurve import PrivateKey

from checks import CheckError, require_true, wait_until
from node_actions import create_invoice
from node_harness import broadcast_peer_commitment, list_channel_entries, poll_until, run_scenario
from peer import NODE, PEER, PEER_SCRIPT, FundingSpend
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
from wire_channel import WireChannel
from wire_htlcs import get_removal, process_messages, send_part
from wire_setup import get_summary, open_ready_channel

AMOUNT_MSAT = 500_000_000


def sweep_peer_output(channel):
    """Spends the delayed output of the peer's commitment 0."""
    peer = channel.peer
    commitment, point = peer.build_commitment(PEER, 0)[0], peer.parties[PEER].points[0]
    basepoint, delay_blocks = (
        peer.parties[NODE].keys["revocation_basepoint"],
        peer.parties[NODE].config["to_self_delay"],
    )
    revocation_key = add_points(
        multiply_point(decode_scalar(hash_bytes(basepoint, point)), basepoint),
        multiply_point(decode_scalar(hash_bytes(point, basepoint)), point),
    )
    name = "delayed_payment_basepoint"
    secret_key = (peer.secret_keys[name] + decode_scalar(hash_bytes(point, peer.parties[PEER].keys[name]))) % ORDER
    leaf = push_key(multiply_point(secret_key)) + b"\xad" + push_number(delay_blocks) + b"\xb2"
    output = max(commitment.outputs)
    outpoint = commitment.compute_txid() + struct.pack("<I", commitment.outputs.index(output))
    sweep = FundingSpend(outpoint, output, delay_blocks, 0, [(output[0] - 2_000, PEER_SCRIPT)])
    spent = encode_output(output)
    parts = (outpoint, spent[:8], spent[8:], struct.pack("<I", delay_blocks), encode_output(sweep.outputs[0]))
    suffix = b"\x02" + bytes(4) + hash_leaf(leaf) + b"\x00\xff\xff\xff\xff"
    sighash = hash_tagged("TapSighash", struct.pack("<HII", 0, 2, 0), *map(hash_bytes, parts), suffix)
    control_block = bytes([0xC0 | tweak_key(revocation_key, hash_leaf(leaf))[0][0] & 1]) + revocation_key[1:]
    witness = [PrivateKey.from_int(secret_key).sign_schnorr(sighash), leaf, control_block]
    unsigned = sweep.encode_transaction()
    channel.cluster.broadcast_transaction(
        unsigned[:4] + b"\x00\x01" + unsigned[4:-4] + b"\x03" + b"".join(map(prefix_length, witness)) + unsigned[-4:]
    )


def connect_with_timeout(channel):
    WireChannel.connect_node(channel)
    channel.socket.settimeout(15)


def check_closed_channel(cluster, is_control):
    channel, keeps_disk = open_ready_channel(cluster), "--keep-disk" in sys.argv
    if keeps_disk:
        cluster.stop_last_process()
    broadcast_peer_commitment(channel)
    cluster.mine_blocks(150)
    sweep_peer_output(channel)
    cluster.mine_blocks(50)
    require_true(channel.is_funding_spent(), "the funding output is unspent")
    if not keeps_disk:
        wait_until(lambda: get_summary(channel)["phase"] == "closed", "a closed channel")
        cluster.stop_last_process(signal.SIGKILL)
        shutil.rmtree(cluster.node_directory / "data")
    cluster.call_ledger("simsetbehavior", {"delays_ms": {"getblock": 100}})
    cluster.start_node()
    if is_control:
        wait_until(lambda: get_summary(channel)["phase"] == "closed", "the end of the search")
    payment_hash, phase = create_invoice(cluster, AMOUNT_MSAT), get_summary(channel)["phase"]

    def process_and_get_removal():
        process_messages(channel, 0.1)
        return get_removal(channel, 0)

    channel.connect_node = lambda: connect_with_timeout(channel)
    try:
        channel.reestablish_channel()
        send_part(channel, payment_hash, AMOUNT_MSAT, cluster.get_height() + 200)
        channel.commit_updates()
        poll_until(process_and_get_removal, 20)
    except (CheckError, OSError) as error:
        print(f"the exchange ended: {error}")
    if get_removal(channel, 0) != "fulfill":
        return None
    cluster.call_ledger("simsetbehavior", {})
    wait_until(lambda: get_summary(channel)["phase"] != "ready", "the end of the search")
    cluster.mine_and_wait(10)
    print("history:", list_channel_entries(channel), "phase:", get_summary(channel)["phase"])
    return (
        "expected no preimage for an HTLC on a channel whose funding output was spent 200 blocks ago, "
        f"got update_fulfill_htlc for {AMOUNT_MSAT} msat; channel list showed phase {phase}, and the wallet ends with "
        f"{cluster.call_node('get_info')['wallet_balance_sat']} sat"
    )


run_scenario(check_closed_channel)
