"""A complete payment that is too near its expiry only at the decision fails with `mpp_timeout`.

BOLT 4 requires `incorrect_or_unknown_payment_details`. The node's ledger answers only after the blocks.
--control: the blocks arrive before that part is irrevocable.
"""

import struct

from multi_part_harness import send_first_parts
from node_harness import run_scenario
from receipt_harness import insert_ledger_proxy
from wire_htlcs import process_messages

AMOUNT_MSAT, EXPIRY_BLOCKS, MINED_BLOCK_COUNT = 10_000_000, 22, 3


def check_failure(cluster, is_control):
    ledger_proxy = insert_ledger_proxy(cluster)
    cluster.restart_node()
    (channel,) = send_first_parts(cluster, [AMOUNT_MSAT], EXPIRY_BLOCKS)
    if is_control:
        cluster.mine_and_wait(MINED_BLOCK_COUNT)
        channel.send_revocation()
    else:
        # The node accepts the part, and then polls the ledger's tip before its decision.
        ledger_proxy.gate = lambda: True
        channel.send_revocation()
        process_messages(channel, 2)
        cluster.call_ledger("simmine", MINED_BLOCK_COUNT)
        ledger_proxy.gate = None
    reason = channel.receive_failure()[1]
    expected = struct.pack(">HQI", 0x400F, AMOUNT_MSAT, cluster.get_height())
    return None if reason == expected else f"expected the reason {expected.hex()}, got {reason.hex()}"


run_scenario(check_failure)
