"""`recover sweep --drain-early` must pay out small outputs while a channel is unresolved and each block has a deposit.

The wallet also has 20 outputs of 14,000 sat. With --control there is no deposit.
"""

from checks import require_true
from deployment import DESTINATION, decode_address, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES, set_feerates


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 1)
    (channel,) = peers.open_channels([0])
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.fund_address(cluster.wallet_address, 14_000, 20)
    set_feerates(cluster, 10)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal --drain-early")
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool"), 60), "the mempool is empty")
    deposit = {"value": 1_000_000, "script_pubkey": decode_address(cluster.wallet_address)}
    wallet_sat = None
    for _ in range(100):
        if not is_control:
            cluster.call_ledger("simfund", [deposit])
        cluster.generate_blocks(1, 1, 0.2)
        if (wallet_sat := cluster.get_balance(cluster.wallet_address)) % deposit["value"] == 0:
            break
    else:
        return False, "only deposits in the wallet after 100 blocks", f"{wallet_sat=}"
    status = cluster.mine_until_exit("sweep", 2000, 0.02)
    is_closed, wallet_sat = peers.is_funding_spent(channel), cluster.get_balance(cluster.wallet_address)
    return (
        (status, is_closed, wallet_sat) == (0, True, 0),
        "exit status 0, a closed channel and an empty wallet",
        f"{status=}, {is_closed=}, {wallet_sat=}, {cluster.get_balance(DESTINATION)} sat paid",
    )


run_scenario(check_payout)
