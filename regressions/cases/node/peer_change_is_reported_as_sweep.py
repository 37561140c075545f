"""A deposit from the change output of a peer's HTLC transaction must be a `deposit`, without a fee of ours.

--anchors: the channel has keyed anchors.
--control: the deposit's input is unrelated to the channel.
"""

import struct
import sys

from checks import wait_until
from node_actions import PUSH_MSAT, allow_payments, get_wallet_script
from node_harness import read_history
from onchain_harness import open_channels, run_check
from payment_harness import start_payment
from peer import PEER
from taproot import encode_output, hash_bytes, prefix_length
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle

PREIMAGE = bytes([7]) * 32
PEER_WALLET_SCRIPT, PEER_WALLET_WITNESS = b"\x00\x20" + hash_bytes(b"\x51"), b"\x01\x01\x51"
# The fee input's witness starts with two elements of a signature's size, as that of a multisig wallet does.
FEE_WITNESS_SCRIPT = b"\x75\x75\x75\x51"
FEE_WITNESS = b"\x04" + b"".join(map(prefix_length, [bytes(64), bytes(64), b"", FEE_WITNESS_SCRIPT]))
CHANGE_SAT, DEPOSIT_SAT = 900_000, 400_000


def add_fee_input(claim, outpoint):
    """Appends the input `outpoint` and a change output to `claim`, which has one input and one taproot output."""
    inputs = b"\x02" + claim[7:48] + struct.pack("<32sIBI", *outpoint, 0, 0)
    outputs = b"\x02" + claim[49:92] + encode_output((CHANGE_SAT, PEER_WALLET_SCRIPT))
    txid = hash_bytes(hash_bytes(claim[:4] + inputs + outputs + claim[-4:]))
    return claim[:6] + inputs + outputs + claim[92:-4] + FEE_WITNESS + claim[-4:], txid


def check_entry(cluster, is_control):
    if "--anchors" in sys.argv:
        cluster.use_anchors()
    cluster.start_node()
    allow_payments(cluster)
    [channel] = open_channels(cluster, [PUSH_MSAT])
    with start_payment(channel, PREIMAGE):
        channel.receive_update(UPDATE_ADD)
        process_until_idle(channel)
    fee_outpoint = cluster.fund_script(b"\x00\x20" + hash_bytes(FEE_WITNESS_SCRIPT), CHANGE_SAT + 1_000)
    unrelated_outpoint = cluster.fund_script(PEER_WALLET_SCRIPT, CHANGE_SAT)
    cluster.mine_and_wait(1)
    channel.mine_commitment()
    _, (htlc,) = channel.list_htlc_outputs(PEER, channel.get_latest_number(PEER))
    claim, claim_txid = add_fee_input(bytes.fromhex(channel.build_htlc_claim(htlc, PREIMAGE)), fee_outpoint)
    cluster.broadcast_transaction(claim)
    cluster.mine_and_wait(3)
    outpoint = unrelated_outpoint if is_control else (claim_txid, 1)
    outputs = (DEPOSIT_SAT, get_wallet_script(cluster)), (CHANGE_SAT - DEPOSIT_SAT - 2_000, PEER_WALLET_SCRIPT)
    prefix = struct.pack("<IBBB32sIBIB", 2, 0, 1, 1, *outpoint, 0, 0, 2)
    deposit = prefix + b"".join(map(encode_output, outputs)) + PEER_WALLET_WITNESS + bytes(4)
    txid = cluster.broadcast_transaction(deposit)[::-1].hex()
    cluster.mine_and_wait(6)

    def list_entries():
        entries = (entry for entry in read_history(cluster) if entry["txid"] == txid)
        return [(entry["kind"], entry["fee_msat"] or 0, bool(entry["channel_id"])) for entry in entries]

    wait_until(list_entries, "the deposit's entry")
    expected = [("deposit", 0, False)]
    return list_entries() == expected, f"(kind, fee_msat, has a channel) {expected}", list_entries()


run_check(check_entry)
