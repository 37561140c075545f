"""A deposit from the output of a peer's own spend of a commitment must be a `deposit`, without a fee of ours.

In the control the deposit's input is unrelated to the channel.
"""

import struct

from checks import wait_until
from node_actions import get_wallet_script
from node_harness import broadcast_peer_commitment, read_history, run_scenario
from peer import PEER
from taproot import encode_output, hash_bytes
from wire_setup import open_ready_channel

TRUE_SCRIPT = b"\x51"
# `broadcast_with_anchor_spend` pays 500 sat to TRUE_SCRIPT.
INPUT_SAT, DEPOSIT_SAT = 500, 350


def check_entry(cluster, is_control):
    channel = open_ready_channel(cluster)
    broadcast_peer_commitment(channel)
    anchor = {"txid": channel.peer.build_commitment(PEER, 0)[0].compute_txid()[::-1].hex(), "vout": 0}
    [spend] = cluster.call_ledger("gettxspendingprevout", [anchor])
    outpoint = bytes.fromhex(spend["spendingtxid"])[::-1], 0
    if is_control:
        outpoint = cluster.fund_script(b"\x00\x20" + hash_bytes(TRUE_SCRIPT), INPUT_SAT)
    cluster.mine_and_wait(1)
    prefix = struct.pack("<IBBB32sIBIB", 2, 0, 1, 1, *outpoint, 0, 0, 1)
    output = encode_output((DEPOSIT_SAT, get_wallet_script(cluster)))
    txid = cluster.broadcast_transaction(prefix + output + b"\1\1" + TRUE_SCRIPT + bytes(4))[::-1].hex()
    cluster.mine_and_wait(6)

    def list_entries():
        return [(entry["kind"], entry["fee_msat"] or 0) for entry in read_history(cluster) if entry["txid"] == txid]

    wait_until(list_entries, "the deposit's entry")
    return None if list_entries() == [("deposit", 0)] else f"expected a deposit without a fee, got {list_entries()}"


run_scenario(check_entry)
