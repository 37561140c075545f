"""`recover sweep` must wait for a large channel whose underpaying mutual close no fee within the caps replaces.

The close pays 60 sat/vB, `max_bump_feerate_per_kw` is 10 sat/vB, and blocks take 100 sat/vB for a while.
With --control they take any feerate.
"""

import json

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers

DEVICE_INDEXES, MIN_PAYOUT_SAT = (0, 1, 2), 50_440_000


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4, limits="max_bump_feerate_per_kw = 2500\n")
    cluster.start_all()
    Peers(cluster, 1).open_channels([0])
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 60})
    (channel,) = json.loads(cluster.run_command("channel list --json --dir node"))
    cluster.try_command(f"channel close --dir node {channel['channel_id']}")
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool")), "the mempool has no mutual close")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 100, "mining_sat_per_vb": 0 if is_control else 100})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    require_true(
        retry_until(lambda: "force closing" in cluster.read_log("sweep"), 60), "the sweep signed no commitment"
    )
    cluster.generate_blocks(6, 1, 0.5)
    is_abandoned = any(
        "abandoned" in line and " 0 abandoned" not in line for line in cluster.read_log("sweep").splitlines()
    )
    cluster.call_ledger("simsetbehavior", {})
    status = cluster.mine_until_exit("sweep", 600)
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        not is_abandoned and status == 0 and paid_sat >= MIN_PAYOUT_SAT,
        f"no abandoned channel, exit status 0 and a payout of at least {MIN_PAYOUT_SAT} sat",
        f"{is_abandoned=}, {status=}, {paid_sat=}",
    )


run_scenario(check_payout)
