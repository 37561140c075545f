"""An on-chain claim of a paid invoice must not take an HTLC that repeats its hash, and that the node never accepted.

The first peer pays an invoice of 100,000 sat, and closes before it acknowledges the fulfillment. The second peer then
commits 400,000 sat with that hash, and closes before its last `revoke_and_ack`.
--control: the first peer acknowledges the fulfillment, so nothing is claimed on the ledger.
"""

import time

from checks import require_true
from node_actions import create_invoice, get_funding_spend
from node_harness import broadcast_peer_commitment, list_channel_entries, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from wire_channel import COMMITMENT_SIGNED, UPDATE_FULFILL
from wire_htlcs import process_until_idle, send_part
from wire_setup import open_ready_channel


def check_duplicate(cluster, is_control):
    paying, duplicate = open_ready_channel(cluster), open_ready_channel(cluster)
    cluster.wait_for_node_height()
    payment_hash, expiry = create_invoice(cluster, 100_000_000), cluster.get_height() + 40
    send_part(paying, payment_hash, 100_000_000, expiry + 100)
    paying.commit_updates()
    paying.expect_message(UPDATE_FULFILL)
    if is_control:
        paying.expect_message(COMMITMENT_SIGNED)
        paying.send_revocation()
        paying.send_commitment()
        process_until_idle(paying)
    send_part(duplicate, payment_hash, 400_000_000, expiry)
    duplicate.send_commitment()
    duplicate.expect_message(COMMITMENT_SIGNED)
    duplicate.socket.close()
    paying.socket.close()
    broadcast_peer_commitment(paying)
    cluster.mine_and_wait(1)
    broadcast_peer_commitment(duplicate)
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(duplicate, PEER, 1)
    for _ in range(12):
        cluster.mine_and_wait(1)
        time.sleep(0.5)
    require_true(get_funding_spend(duplicate), "the second peer's commitment is unconfirmed")
    if not cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}"):
        return None
    return (
        f"expected no claim of the unaccepted HTLC of 400,000 sat, got one; history: {list_channel_entries(duplicate)}"
    )


run_scenario(check_duplicate)
