"""A watchtower's HTLC-success transaction waits in its mempool, but in no miner's, and is never announced again.

Blocks take a transaction only from its second submission on. The HTLC expires in 200 blocks.
--control: the peer's commitment confirms instead of ours, so the claim of the same HTLC is a sweep.
"""

import time
from collections import Counter

from checks import wait_until
from ledger_faults import FaultyLedger
from node_harness import run_node_command
from onchain_harness import NODE, PEER, WATCHTOWER_NAMES, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment


def check_relay(cluster, is_control):
    submission_counts = Counter()

    def count_submission(call, _):
        if call["method"] == "submitpackage":
            submission_counts.update(call["params"][0])

    for name in ("node", *WATCHTOWER_NAMES):
        FaultyLedger(cluster, name).intercept_call = count_submission
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 600_000_000])
    request_forward(incoming, outgoing, 300_000_000, cluster.get_height() + 160)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    owner = PEER if is_control else NODE
    if is_control:
        incoming.mine_commitment()
    else:
        print(run_node_command(cluster, "channel", "close", "--force", incoming.channel_id.hex()))
        wait_until(lambda: cluster.mine_and_wait(1) or incoming.is_funding_spent(), "a confirmed commitment")
    txid, (htlc,) = incoming.list_htlc_outputs(owner, incoming.get_latest_number(owner))
    wait_until(lambda: cluster.get_spend(txid, htlc["vout"]), "a claim in the mempool")
    time.sleep(2)
    first_counts = submission_counts.copy()
    encoded_outpoint = (bytes.fromhex(txid)[::-1] + htlc["vout"].to_bytes(4, "little")).hex()
    for _ in range(30):
        # A maintenance of the fee outputs can be submitted at any time.
        relayed = [encoded for encoded in submission_counts.copy() - first_counts if encoded_outpoint in encoded]
        cluster.call_ledger("simminetransactions", relayed[-1:])
        if height := cluster.get_spend(txid, htlc["vout"]).get("height"):
            break
        cluster.wait_for_voters()
        time.sleep(0.3)
    return bool(height), "a second announcement within 30 blocks", f"confirmation height {height}"


run_check(check_relay)
