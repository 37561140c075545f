"""A device's disk has an invoice's preimage, but no part of that invoice is claimed.

Only device0 gets the preimage. It then hides that record by staying silent, and the node is lost.
--control: device0 keeps responding.
"""

import signal
from contextlib import ExitStack

from checks import require_true
from multi_part_harness import list_watchtower_pids, pause_processes
from node_actions import get_funding_spend
from node_harness import poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import NODE
from receipt_harness import interrupt_release

EXPIRY_BLOCKS, CLOSE_MARGIN_BLOCKS = 24, 13


def check_invoice(cluster, is_control):
    watchtower_pause = ExitStack()

    def pause_watchtowers(*_):
        watchtower_pause.enter_context(pause_processes(list_watchtower_pids(cluster)))

    large, _, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 1, pause_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    with pause_processes([] if is_control else cluster.voter_pids[:1]):
        watchtower_pause.close()
        cluster.call_ledger("simmine", EXPIRY_BLOCKS - CLOSE_MARGIN_BLOCKS)
        if not poll_until(lambda: get_funding_spend(large), 60):
            return "expected a claim of the 490,000 sat part, whose preimage device0 has, got no commitment"
        txid, (htlc,) = ClaimingChannel.list_htlc_outputs(large, NODE, 1)

        def mine_and_find_claim():
            cluster.call_ledger("simmine", 1)
            return poll_until(lambda: cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}"), 30)

        require_true(any(mine_and_find_claim() for _ in range(CLOSE_MARGIN_BLOCKS)), "the HTLC is not claimed")
    return None


run_scenario(check_invoice)
