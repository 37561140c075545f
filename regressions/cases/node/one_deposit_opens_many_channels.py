"""One deposit must open a batch of channels of 20,000 sat within ten blocks.

`daily_fee_limit_sat` first refuses the batch, and its error names the limit that admits it.
CHANNEL_COUNT and PEER_COUNT in the environment set the size. With --control the batch has one channel.
"""

import os
import re
import time

from checks import require_true
from deployment import DEFAULT_LIMITS, retry_until, run_check
from sim_peers import Peers, derive_peer_id

CHANNEL_COUNT, PEER_COUNT = int(os.environ.get("CHANNEL_COUNT", 20)), int(os.environ.get("PEER_COUNT", 4))
COMMAND = "channel open --dir node --batch channels.csv"
BATCH_TIMEOUT_S = 300


def check_batch(cluster, is_control):
    channel_count = 1 if is_control else CHANNEL_COUNT
    cluster.start_funded([45_000_000])
    first_height = cluster.get_height()
    peers = Peers(cluster, PEER_COUNT)
    lines = [f"{derive_peer_id(index % PEER_COUNT)},20000\n" for index in range(channel_count)]
    (cluster.directory / "channels.csv").write_text("".join(lines))

    refusal = cluster.run_logged(COMMAND)
    required = require_true(re.search(r"daily_fee_limit.* got (\d+)", refusal.stderr), "the limit admits the batch")
    cluster.submit_admin_operation(f"limits daily_fee_limit_sat={required[1]}")
    start_s = time.monotonic()
    result = retry_until(lambda: (r := cluster.try_command(COMMAND, timeout_s=BATCH_TIMEOUT_S)).status != 1 and r)
    duration_s = time.monotonic() - start_s
    require_true(result and result.status == 0, f"the batch failed: {result}")
    cluster.generate_blocks(3)
    peers.wait_until_usable(list(peers.peer_indexes), BATCH_TIMEOUT_S)
    ready_s = time.monotonic() - start_s - duration_s
    repetition = cluster.try_command(COMMAND)

    channels = cluster.list_channels()
    usable_count = sum(channel["is_usable"] for channel in channels)
    txids = {channel["funding_outpoint"].split(":")[0] for channel in channels}
    block_count = cluster.get_height() - first_height
    is_correct = (len(channels), usable_count, len(txids), repetition.status) == (channel_count, channel_count, 1, 0)
    return (
        is_correct and block_count <= 10,
        f"{channel_count} usable channels of one transaction within 10 blocks",
        f"{usable_count=}, {txids=}, {block_count=}, charge_sat={required[1]}, {duration_s=:.1f}, {ready_s=:.1f}",
    )


run_check(check_batch, limits=f"{DEFAULT_LIMITS}daily_fee_limit_sat = 25000\n")
