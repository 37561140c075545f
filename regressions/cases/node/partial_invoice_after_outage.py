"""After a partition heals, the node reveals an invoice's preimage although one part has timed out on the ledger.

The node loses its links to the voters when it writes the receipt. It keeps its process, its disk and its ledger.
--control: the partition heals before any block.
"""

import time

from checks import require_true
from htlc_timeout import broadcast_htlc_timeout
from multi_part_harness import (
    cut_links_at_receipt,
    describe_partial_settlement,
    insert_proxies,
    restore_links,
    send_first_parts,
    settle_part,
)
from node_harness import broadcast_peer_commitment, run_scenario
from wire_setup import get_summary

AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    proxies = insert_proxies(cluster)
    cluster.restart_node()
    large, small = channels = send_first_parts(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS)
    cut_links_at_receipt(cluster, small, proxies)
    if not is_control:
        cluster.call_ledger("simmine", EXPIRY_BLOCKS)
        broadcast_peer_commitment(large)
        cluster.call_ledger("simmine", 1)
        outpoint = broadcast_htlc_timeout(large)
        cluster.call_ledger("simmine", 6)
        require_true(
            cluster.call_ledger("gettxout", *outpoint, False) is None, "the HTLC-timeout transaction is unconfirmed"
        )
    time.sleep(5)
    print("phase of the large part's channel before the partition heals:", get_summary(large)["phase"])
    restore_links(proxies)
    cluster.wait_until_node_is_ready()
    removal = settle_part(small)
    if is_control:
        settle_part(large)
        return describe_partial_settlement(channels, AMOUNTS_MSAT)
    if removal != "fulfill":
        return None
    return (
        f"expected the preimage only for the invoice's {sum(AMOUNTS_MSAT)} msat, got it for "
        f"{get_summary(small)['local_balance_msat']} msat, 6 blocks after the other part timed out on the ledger"
    )


run_scenario(check_invoice)
