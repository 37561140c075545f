"""A payer fills the table of receipts with settled payments whose parts never end, which stops all receiving.

Each payment has one trimmed part of 1 sat. The payer's channels are closed before any part is fulfilled.
--control: the payer makes a tenth of those payments.
"""

from concurrent.futures import ThreadPoolExecutor

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import PEER, build_addition

# Together they exceed the table's 256 KiB.
CHANNEL_COUNT, PAYMENT_COUNT = 10, 11 if IS_CONTROL else 110


def check_receiving():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        honest, *channels = (GatewayChannel(cluster) for _ in range(CHANNEL_COUNT + 1))
        expiry = cluster.get_height() + 4_000

        def derive_preimage(channel, htlc_id):
            return (channel.slot * PAYMENT_COUNT + htlc_id).to_bytes(32)

        def settle_payments(channel):
            preimages = [derive_preimage(channel, htlc_id) for htlc_id in range(PAYMENT_COUNT)]
            channel.commit_updates(PEER, *(build_addition(1_000, expiry, preimage) for preimage in preimages))
            with ThreadPoolExecutor(PAYMENT_COUNT) as executor:
                statuses = executor.map(
                    lambda htlc_id: gateway.settle_payment((channel, htlc_id), preimage=preimages[htlc_id]),
                    range(PAYMENT_COUNT),
                )
                settled_count = list(statuses).count("OK")
            channel.call_slot("ForceClose")
            return settled_count

        settled_count = sum(map(settle_payments, channels))
        honest.commit_updates(PEER, build_addition(100_000_000, cluster.get_height() + 200))
        actual = settled_count, gateway.settle_payment((honest, 0))
        expected = CHANNEL_COUNT * PAYMENT_COUNT, "OK"
        return actual == expected, f"the settled payments and the next verdict {expected}", actual


run_check(check_receiving)
