"""A complete payment that is too near its expiry only at the decision fails with `mpp_timeout`.

BOLT 4 requires `incorrect_or_unknown_payment_details`. The node is paused once it has stored the payment's part.
--control: the blocks arrive before that part is irrevocable.
"""

import signal
import struct
from pathlib import Path

from checks import wait_until
from multi_part_harness import send_first_parts, signal_on_receipt
from node_harness import run_scenario
from wire_channel import UPDATE_FAIL

AMOUNT_MSAT, EXPIRY_BLOCKS, MINED_BLOCK_COUNT = 10_000_000, 22, 3


def check_failure(cluster, is_control):
    (channel,), process = send_first_parts(cluster, [AMOUNT_MSAT], EXPIRY_BLOCKS), cluster.get_last_process()
    if is_control:
        cluster.mine_and_wait(MINED_BLOCK_COUNT)
        channel.send_revocation()
    else:
        with signal_on_receipt(cluster, process, signal.SIGSTOP):
            channel.send_revocation()
            wait_until(lambda: "(stopped)" in Path(f"/proc/{process.pid}/status").read_text(), "the stored part")
        cluster.call_ledger("simmine", MINED_BLOCK_COUNT)
        process.send_signal(signal.SIGCONT)
    reason = channel.receive_update(UPDATE_FAIL)[42:]
    expected = struct.pack(">HQI", 0x400F, AMOUNT_MSAT, cluster.get_height())
    return None if reason == expected else f"expected the reason {expected.hex()}, got {reason.hex()}"


run_scenario(check_failure)
