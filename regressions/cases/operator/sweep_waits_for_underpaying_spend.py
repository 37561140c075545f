"""`recover sweep` must end although our funding and our withdrawal underpay in the mempool.

The feerate rises from 1 to 12 sat/vB after `channel open` and `wallet withdraw`, and the node is lost. The withdrawal
must still pay its recipient. With --control both confirm before the rise.
"""

import json

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers

RECIPIENT = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"
DEVICE_INDEXES, AMOUNT_SAT = (0, 1, 2), 2_500_000


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.fund_address(cluster.wallet_address, 30_000_000, 2)
    cluster.start_all()
    Peers(cluster, 1).open_channels([0])
    approval = cluster.approve_admin_operation(f"withdrawal --address {RECIPIENT} --amount-sat {AMOUNT_SAT}")
    cluster.try_command(f"wallet withdraw --dir node --approval {approval}")
    (channel,) = json.loads(cluster.run_command("channel list --json --dir node"))
    cluster.try_command(f"channel open --dir node --peer-id {channel['peer_id']} --amount-sat {AMOUNT_SAT}")
    require_true(retry_until(lambda: len(cluster.call_ledger("getrawmempool")) == 2), "expected 2 mempool transactions")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    if is_control:
        cluster.generate_blocks(1)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 12, "estimate_sat_per_vb": 12})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", 600)
    wallet_sat, withdrawn_sat, paid_sat = map(cluster.get_balance, (cluster.wallet_address, RECIPIENT, DESTINATION))
    return (
        (status, wallet_sat, withdrawn_sat) == (0, 0, AMOUNT_SAT)
        and f"received {paid_sat} sat" in cluster.read_log("sweep"),
        "exit status 0, an empty wallet, a confirmed withdrawal and a report of the whole payout",
        f"{status=} after at most 600 blocks, {wallet_sat=}, {withdrawn_sat=}, {paid_sat=}: "
        + cluster.read_last_line("sweep"),
    )


run_scenario(check_payout)
