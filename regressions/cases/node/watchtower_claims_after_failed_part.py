"""The node fails an invoice's 490,000 sat part although a watchtower can still claim its 10,000 sat part.

Devices 0 to 2 get the preimage before the node crashes. The payer closes the small part's channel. The node and the
watchtower return one block before the large part's expiry, while devices 0 and 1 are paused. Then those resume.
--control: the devices resume before the node starts.
"""

import signal

from checks import wait_until
from multi_part_harness import get_removal, pause_processes, process_messages, restore_links, settle_part
from node_actions import get_funding_spend
from node_harness import broadcast_peer_commitment, poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import find_preimage, interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS, PAUSE_S = 24, 10


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(small, PEER, 1)
    preimage = find_preimage(cluster, htlc["payment_hash"])
    broadcast_peer_commitment(small)
    mine_to_height(cluster, large.peer.parties[PEER].updates[0]["add"]["cltv_expiry"] - 1)
    restore_links(proxies)

    def is_claim_broadcast():
        claim = cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")
        return claim and preimage.hex() in cluster.call_ledger("getrawtransaction", claim["txid"])

    def is_large_part_settled():
        if not is_control:
            process_messages(large, 0.05)
        return get_removal(large, 0) or get_funding_spend(large)

    with pause_processes([] if is_control else cluster.voter_pids[:2]):
        cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
        cluster.spawn_node()
        # In the control, the channel closes before its peer can reconnect.
        if not is_control:
            settle_part(large, PAUSE_S)
    wait_until(is_large_part_settled, "the removal of the 490,000 sat part, or its channel's close", 60)
    removal, is_revealed = get_removal(large, 0), bool(poll_until(is_claim_broadcast, 30))
    if removal == "fail" or not is_revealed:
        return f"expected no failure of the 490,000 sat part and a claim of the other, got {removal=}, {is_revealed=}"
    return None


run_scenario(check_invoice)
