"""A gateway's payment has parts of 490,000 and 10,000 sat. Once it claims the small one, the large one must be claimed.

The links fail once a voter has the receipt, and the caller does not repeat SettlePayment.
The gateway later claims the small part from the peer's commitment, and is lost. The watchtower keeps running.
--control: no link fails.
--stale-refusal: a third HTLC was refused, and the receipt reaches all devices but device3. Devices 1 to 3 recover.
"""

import sys
import time

import multi_part_harness
from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from mark_harness import ResponseProxy
from multi_part_harness import insert_proxies, restore_links
from node_actions import get_funding_spend
from node_harness import broadcast_peer_commitment, poll_until
from onchain_harness import ClaimingChannel
from peer import NODE, PEER, build_addition
from receipt_harness import has_stored_receipt, kill_watchtowers
from taproot import hash_bytes

PREIMAGE = bytes(range(100, 132))
HAS_STALE_REFUSAL = "--stale-refusal" in sys.argv


def mine_until_claimed(cluster, channel, block_count):
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, PEER, 1)

    def is_claimed():
        spend = cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")
        return spend and PREIMAGE.hex() in cluster.call_ledger("getrawtransaction", spend["txid"])

    for _ in range(block_count):
        cluster.call_ledger("simmine", 1)
        if poll_until(is_claimed, 0.7):
            return True
    return False


def check_parts():
    with run_gateway_cluster() as cluster:
        multi_part_harness.LinkProxy = ResponseProxy
        proxies = insert_proxies(cluster)
        gateway = cluster.start_gateway()
        large, small = GatewayChannel(cluster), GatewayChannel(cluster)
        third = GatewayChannel(cluster) if HAS_STALE_REFUSAL else None
        expiry = cluster.get_height() + 60
        for channel, amount_msat in ((large, 490_000_000), (small, 10_000_000)):
            channel.commit_updates(PEER, build_addition(amount_msat, expiry, PREIMAGE))
            require_true(gateway.wait_for_verdict("RequestAllowance", slot=channel.slot, htlc_id=0) == "OK", "refused")
        if third:
            third.commit_updates(PEER, build_addition(10_000_000, cluster.get_height() + 15, PREIMAGE))
            require_true(gateway.wait_for_verdict("RequestAllowance", slot=third.slot, htlc_id=0) != "OK", "accepted")
            third.commit_updates(NODE, {"fail": 0})
            # The refusal must reach device3 first.
            time.sleep(1)
            proxies[3].is_cut = True

        def has_receipt(index):
            return has_stored_receipt(cluster, index, hash_bytes(PREIMAGE))

        for index, proxy in enumerate([] if IS_CONTROL else proxies[:5]):
            proxy.gate = lambda index=index: has_receipt(index)
        parts = [{"slot": channel.slot, "htlc_id": 0} for channel in (large, small)]
        status, _ = gateway.call_once("SettlePayment", preimage=PREIMAGE, parts=parts)
        require_true(status == ("OK" if IS_CONTROL else "UNAVAILABLE"), f"unexpected status {status}")
        for proxy in proxies:
            proxy.is_cut, proxy.gate = not IS_CONTROL, None
        # The links stay down until the requests of that call have timed out.
        time.sleep(8)
        restore_links(proxies)
        # No event shows that the gateway has reconnected.
        time.sleep(8)
        broadcast_peer_commitment(small)
        require_true(mine_until_claimed(cluster, small, 15), "the small part was not claimed")
        cluster.call_ledger("simmine", 3)
        time.sleep(2)
        gateway.kill_process()
        if HAS_STALE_REFUSAL:
            kill_watchtowers(large)
            cluster.start_process(
                "recover", "wait", "--slot-count=0", "--dir", cluster.freeze_devices((1, 2, 3), "rescue")
            )
        require_true(not get_funding_spend(large), "the large part's channel is already closed")
        broadcast_peer_commitment(large)
        is_claimed = mine_until_claimed(cluster, large, expiry - cluster.get_height())
        return is_claimed, "a claim of the 490,000 sat part", f"{is_claimed=}, SettlePayment {status}"


run_check(check_parts)
