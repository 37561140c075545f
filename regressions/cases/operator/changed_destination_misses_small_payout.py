"""After the destination changes, `recover sweep` must replace the unconfirmed payout of small outputs.

The wallet has 100 outputs of 12,000 sat. While their payout is in the mempool, the estimate rises from 100 to
105 sat/vB and a new plan is approved. Only a replacement at up to 103 sat/vB is within the cap.
With --control the estimate stays.
"""

import time

from deployment import DESTINATION, retry_until
from rotation_harness import run_scenario
from sweep_harness import DEVICE_INDEXES, set_feerates, start_sweep

NEW_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_payout(cluster, is_control):
    [txid] = start_sweep(cluster, [(12_000, 100)], 100)
    cluster.stop_process("sweep")
    set_feerates(cluster, 100 if is_control else 105, 100)
    # A plan must expire later than the one that it replaces.
    time.sleep(1.1)
    cluster.run_command(f"recover plan --dir rescue --destination {NEW_DESTINATION} --yes --output new.proposal")
    for index in DEVICE_INDEXES:
        cluster.run_command(f"approval approve --dir device{index} --yes new.proposal")
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan new.proposal --slot-count 100")
    retry_until(lambda: txid not in cluster.call_ledger("getrawmempool"), 60)
    status = cluster.mine_until_exit("sweep", 300)
    old_sat, new_sat = map(cluster.get_balance, (DESTINATION, NEW_DESTINATION))
    return (
        (status, old_sat) == (0, 0) and new_sat >= 613_000,
        "exit status 0, and at least 613,000 sat at only the new destination",
        f"{status=}, {old_sat=}, {new_sat=}",
    )


run_scenario(check_payout)
