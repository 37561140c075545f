"""A peer closes its channel and sweeps its balance. After a failover, it pays an invoice over that channel
while the node still searches old blocks for the close. The node must not reveal the preimage.
--control: the node restarts with its own disk instead."""

import json
import signal
import struct
import time

import coincurve

import wire_channel
from case_result import print_log
from checks import CheckError, require_true
from deployment import retry_until
from peer import NODE, PEER, PEER_SCRIPT
from proxied_deployment import ProxiedDeployment, run_test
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
)
from wire_htlcs import get_removal, process_messages, send_part

INVOICE_MSAT = 900_000_000
# The node sends no channel_reestablish for a channel that it knows to be closed.
wire_channel.TIMEOUT_S = 20


def build_delayed_sweep(peer, commitment):
    """Returns the peer's spend of the to_local output of its commitment 0."""
    party, node = peer.parties[PEER], peer.parties[NODE]
    point, base, name = party.points[0], node.keys["revocation_basepoint"], "delayed_payment_basepoint"
    revocation_key = add_points(
        multiply_point(decode_scalar(hash_bytes(base, point)), base),
        multiply_point(decode_scalar(hash_bytes(point, base)), point),
    )
    leaf = push_key(peer.derive_key(PEER, name, point)) + b"\xad" + push_number(node.config["to_self_delay"]) + b"\xb2"
    index = [script for _, script in commitment.outputs].index(build_taproot_script(revocation_key, leaf))
    spent = encode_output(commitment.outputs[index])
    outpoint, sequence, output = (
        commitment.compute_txid() + struct.pack("<I", index),
        struct.pack("<I", node.config["to_self_delay"]),
        encode_output((commitment.outputs[index][0] - 1000, PEER_SCRIPT)),
    )
    sighash = hash_tagged(
        "TapSighash",
        struct.pack("<HII", 0, 2, 0),
        *map(hash_bytes, (outpoint, spent[:8], spent[8:], sequence, output)),
        b"\2" + bytes(4),
        hash_leaf(leaf) + b"\0\xff\xff\xff\xff",
    )
    key = coincurve.PrivateKey.from_int(
        (peer.secret_keys[name] + decode_scalar(hash_bytes(point, party.keys[name]))) % ORDER
    )
    parity = (
        coincurve.PublicKey(b"\2" + revocation_key[1:])
        .add(hash_tagged("TapTweak", revocation_key[1:], hash_leaf(leaf)))
        .format()[0]
        & 1
    )
    witness = b"\3" + b"".join(
        map(prefix_length, (key.sign_schnorr(sighash), leaf, bytes([0xC0 | parity]) + revocation_key[1:]))
    )
    return struct.pack("<IBBB", 2, 0, 1, 1) + outpoint + b"\0" + sequence + b"\1" + output + witness + bytes(4)


def check_invoice(is_control):
    cluster = ProxiedDeployment()
    cluster.start_all()
    channel = wire_channel.WireChannel(cluster)
    channel.open_channel()

    def get_phase():
        return cluster.try_node_call("list_channels")["Ok"][0]["phase"]

    require_true(retry_until(lambda: get_phase() == "ready"), "a ready channel")
    commitment = channel.peer.build_commitment(PEER, 0)[0]
    cluster.broadcast_with_anchor_spend(channel.peer.signed_commitments[0], commitment.compute_txid())
    cluster.generate_blocks(150)
    cluster.broadcast_transaction(build_delayed_sweep(channel.peer, commitment))
    for _ in range(20):
        cluster.generate_blocks(20)
        time.sleep(0.1)
    require_true(
        retry_until(
            lambda: (
                get_phase() == "closed"
                and all(voter["ledger_height"] == cluster.height for voter in cluster.get_status()["voters"])
            ),
            60,
        ),
        "a closed channel",
    )
    require_true(cluster.wait_until_all_healthy(), "a healthy cluster")
    time.sleep(3)
    print_log("the peer has swept", cluster.call_ledger("simgetbalance", PEER_SCRIPT.hex()), "sat")
    name = "node" if is_control else "standby"
    # Each ledger call takes 40 ms, which is less than the transfer of a full block.
    cluster.stop_process("node", signal.SIGTERM)
    cluster.set_link(name, "ledger", 0.02)
    cluster.start_participant(name)
    require_true(
        retry_until(lambda: cluster.try_node_call("get_info")["Ok"]["htlc_refusal"] is None, 90),
        "a node that accepts HTLCs",
    )
    payment_hash = bytes.fromhex(
        json.loads(cluster.run_command(f"invoice --dir {name} --amount-msat {INVOICE_MSAT}"))["payment_hash"]
    )
    print_log("phase:", get_phase())
    try:
        channel.reestablish_channel()
        send_part(channel, payment_hash, INVOICE_MSAT, cluster.height + 200)
        channel.commit_updates()
        retry_until(lambda: process_messages(channel, 0.1) or get_removal(channel, 0), 20)
    except (CheckError, OSError) as error:
        print_log("refused:", error)
    preimages = [update["fulfill"]["preimage"] for update in channel.peer.parties[NODE].updates if "fulfill" in update]
    is_revealed = payment_hash in map(hash_bytes, preimages)
    return (
        not is_revealed,
        f"expected no preimage for an HTLC on a closed channel; got "
        f"{f'the preimage of an invoice of {INVOICE_MSAT} msat' if is_revealed else 'none'}",
    )


run_test(check_invoice)
