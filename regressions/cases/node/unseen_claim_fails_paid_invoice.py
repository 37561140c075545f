"""A node whose ledger view still searches for a close fails an invoice whose preimage a watchtower has revealed.

The node crashes after three devices have the preimage. The payer closes the first part's channel, and a watchtower
claims that part. After that part's expiry the node starts without its ledger index, and the payer reestablishes both
channels. The ledger answers the node's `gettxout` calls only after 8 s.
--control: no call is delayed.
"""

import re
import signal
import threading
import time

from checks import require_true, wait_until
from multi_part_harness import restore_links, settle_part
from node_harness import broadcast_peer_commitment, run_scenario
from onchain_harness import CallProxy, ClaimingChannel
from peer import PEER
from receipt_harness import find_preimage, interrupt_release, kill_watchtowers, mine_to_height
from wire_htlcs import get_removal

EXPIRY_BLOCKS, DELAY_S = 24, 8


def check_invoice(cluster, is_control):
    small, large, proxies = interrupt_release(cluster, [10_000_000, 490_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(small, PEER, 1)
    broadcast_peer_commitment(small)
    cluster.mine_blocks(1)
    wait_until(lambda: cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}"), "the watchtower's claim")
    claim = cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")
    mine_to_height(cluster, htlc["cltv_expiry"])
    claim_hex = cluster.call_ledger("getrawtransaction", claim["txid"])
    require_true(find_preimage(cluster, htlc["payment_hash"]).hex() in claim_hex, "the claim lacks the preimage")

    def handle_call(call, forward_call):
        if call["method"] == "gettxout" and not is_control:
            time.sleep(DELAY_S)
        return forward_call(call)

    path, url = cluster.node_directory / "config.toml", CallProxy(cluster, handle_call).url
    path.write_text(re.sub(r'url = "http://[^"]*"', f'url = "{url}"', path.read_text()))
    for index_path in (cluster.node_directory / "data").glob("ledger-index.db*"):
        index_path.unlink()
    cluster.spawn_node()
    # A node that knows the close never reestablishes this channel, and `settle_part` then blocks.
    thread = threading.Thread(target=settle_part, args=(small, 12), daemon=True)
    thread.start()
    thread.join(15)
    removal = settle_part(large, 30)
    print(f"removals: {get_removal(small, 0)}, {removal}")
    return None if removal == "fulfill" else f"expected fulfill for the 490,000 sat part after the claim, got {removal}"


run_scenario(check_invoice)
