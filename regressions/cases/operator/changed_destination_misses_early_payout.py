"""After the destination changes, `recover sweep` must replace an early payout although a channel is unresolved.

`sweep --drain-early` has paid out the wallet, and that payout is in the mempool. The sweep of the new plan runs without
the option. With --control it has the option too.
"""

import time

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES

NEW_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 1)
    [channel] = peers.open_channels([0])
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100 --drain-early")
    funding_outpoint = "{}:{}".format(*peers.outpoints[channel])
    require_true(retry_until(lambda: cluster.call_ledger("simgetspend", funding_outpoint), 60), "no close")
    cluster.generate_blocks(1)
    require_true(cluster.call_ledger("simgetspend", funding_outpoint)["height"], "the close has not confirmed")
    # The contest delay keeps the channel unresolved, so each further transaction is a payout.
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool"), 60), "no early payout")
    cluster.stop_process("sweep")
    old_txids = set(cluster.call_ledger("getrawmempool"))
    # A plan must expire later than the one that it replaces.
    time.sleep(1.1)
    cluster.run_command(f"recover plan --dir rescue --destination {NEW_DESTINATION} --yes --output new.proposal")
    for index in DEVICE_INDEXES:
        cluster.run_command(f"approval approve --dir device{index} --yes new.proposal")
    option = " --drain-early" if is_control else ""
    cluster.spawn_process("sweep", f"recover sweep --dir rescue --plan new.proposal --slot-count 100{option}")
    retry_until(lambda: old_txids.isdisjoint(cluster.call_ledger("getrawmempool")), 60)
    cluster.generate_blocks(1)
    old_sat, new_sat = map(cluster.get_balance, (DESTINATION, NEW_DESTINATION))
    return old_sat == 0 and new_sat > 0, "the early payout at only the new destination", f"{old_sat=}, {new_sat=}"


run_scenario(check_payout)
