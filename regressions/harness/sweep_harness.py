"""A recovery without channels, whose wallet has only the given outputs."""

from checks import require_true
from deployment import retry_until
from operator_harness import approve_plan

DEVICE_INDEXES = (0, 1, 2)


def set_feerates(cluster, estimate, mining=None):
    """Sets the estimate and the least feerate in a block, in sat/vB."""
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": estimate, "mining_sat_per_vb": mining or estimate})


def start_maintenance(cluster):
    """Raises `fee_reserve_sat` by 2,000,000, and returns the txid of the watchtower's unconfirmed maintenance."""
    approval = cluster.approve_admin_operation("limits fee_reserve_sat=12000000")
    cluster.run_command(f"approval submit --dir device0 {approval}")
    for _ in range(5):
        if retry_until(lambda: cluster.call_ledger("getrawmempool"), 20):
            break
        cluster.generate_blocks(1)
    (txid,) = cluster.call_ledger("getrawmempool")
    return txid


def start_sweep(cluster, outputs, sat_per_vb, limits=None):
    """Funds the wallet with `outputs`, pairs of a value in sat and a count, and waits for the first payout."""
    cluster.set_up(slot_pool_size=4, limits=limits, is_funded=False)
    for value_sat, output_count in outputs:
        cluster.fund_address(cluster.wallet_address, value_sat, output_count)
    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    set_feerates(cluster, sat_per_vb)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    return wait_for_payouts(cluster, 1)


def wait_for_payouts(cluster, payout_count):
    """Returns the mempool's txids in ascending order of size, once it has at least `payout_count`."""
    require_true(
        retry_until(lambda: len(cluster.call_ledger("getrawmempool")) >= payout_count, 60),
        f"the mempool has fewer than {payout_count} payouts",
    )
    txids = cluster.call_ledger("getrawmempool")
    return sorted(txids, key=lambda txid: cluster.call_ledger("getmempoolentry", txid)["vsize"])
