"""`recover sweep` must end, and honor a new destination, although a maintenance of the fee reserve is pending.

The feerate rises from 1 to 200 sat/vB after that maintenance, and the watchtower is lost.
With --control the maintenance confirms first.
"""

import re
import signal
import time

from checks import require_true
from deployment import DESTINATION, decode_address, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES, set_feerates, start_maintenance

NEW_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_payout(cluster, is_control):
    fund_address, cluster.fund_address = cluster.fund_address, lambda *_: None
    cluster.set_up(slot_pool_size=4)
    fund_address(cluster.wallet_address, 2_000_000, 3)
    fund_address(cluster.reserve_address, 1_000_000, 1)
    cluster.start_all()
    Peers(cluster, 1).open_channels([0])
    cluster.call_ledger("simsetsplitrejection", True)
    cluster.call_ledger("simfund", [{"value": 2_000_000, "script_pubkey": decode_address(cluster.reserve_address)}])
    cluster.generate_blocks(1)
    start_maintenance(cluster)
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    if is_control:
        cluster.generate_blocks(1)
    set_feerates(cluster, 200)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    sweep = cluster.processes["sweep"]
    for _ in range(600):
        # No payout may be broadcast between the read of the log and the block.
        sweep.send_signal(signal.SIGSTOP)
        is_resolved = "0 open, 0 resolving" in cluster.read_log("sweep")
        if not is_resolved:
            cluster.generate_blocks(1)
        sweep.send_signal(signal.SIGCONT)
        if is_resolved:
            break
        time.sleep(0.05)
    set_feerates(cluster, 200, 1000)
    require_true(retry_until(lambda: "paid the wallet" in cluster.read_log("sweep"), 60), "no payout")
    cluster.stop_process("sweep")
    previous_sat = cluster.get_balance(DESTINATION)
    cluster.run_command(f"recover plan --dir rescue --destination {NEW_DESTINATION} --yes --output new.proposal")
    for index in DEVICE_INDEXES:
        cluster.run_command(f"approval approve --dir device{index} --yes new.proposal")
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan new.proposal --slot-count 100")
    # The log line depends on whether the sweep has seen the channel's resolution before the payout.
    replacement = re.compile("paid the wallet|replaced a payout")
    require_true(
        retry_until(lambda: replacement.search(cluster.read_log("sweep"), cluster.log_offsets["sweep"]), 60),
        "no replacement",
    )
    set_feerates(cluster, 200)
    status = cluster.mine_until_exit("sweep", 200, 0.05)
    set_feerates(cluster, 10)
    cluster.mine_until_exit("sweep", 200, 0.05)
    superseded_sat = cluster.get_balance(DESTINATION) - previous_sat
    return (
        (status, superseded_sat) == (0, 0),
        "exit status 0 at 200 sat/vB, and no payout to the superseded destination",
        f"{status=} after at most 200 blocks, {superseded_sat=}",
    )


run_scenario(check_payout)
