"""`recover sweep` must pay only once for an underpaying maintenance of the fee reserve, which has 30 outputs.

The feerate rises from 1 to 50 sat/vB after it, and the watchtower is lost. With --control it confirms first.
"""

import struct

from deployment import decode_address
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES, start_maintenance

# The maintenance has about 1,500 vB, and the payouts of all 205 outputs 12,000 vB.
MAX_FEE_SAT = 750_000


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    Peers(cluster, 1).open_channels([0])
    cluster.call_ledger("simsetsplitrejection", True)
    cluster.call_ledger("simfund", [{"value": 30_000_000, "script_pubkey": decode_address(cluster.reserve_address)}])
    cluster.generate_blocks(1)
    maintenance_txid = start_maintenance(cluster)
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    raw_transaction = bytes.fromhex(cluster.call_ledger("getrawtransaction", maintenance_txid))
    # The inputs, of 41 bytes each, follow the version, the segwit marker and flag, and the input count.
    input_hash, input_vout = struct.unpack_from("<32sI", raw_transaction, 7)
    output_count = raw_transaction[7 + 41 * raw_transaction[6]]
    if is_control:
        cluster.generate_blocks(1)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 50, "estimate_sat_per_vb": 50})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", 600)
    spends = [cluster.call_ledger("simgetspend", f"{maintenance_txid}:{vout}") for vout in range(output_count)]
    input_spend = cluster.call_ledger("simgetspend", f"{input_hash[::-1].hex()}:{input_vout}")
    if input_spend and input_spend["txid"] != maintenance_txid:
        spends = [input_spend]
    fee_sat = sum({spend["txid"]: spend["fee"] for spend in spends if spend}.values())
    reserve_sat = cluster.get_balance(cluster.reserve_address)
    return (
        (status, reserve_sat) == (0, 0) and all(spends) and fee_sat <= MAX_FEE_SAT,
        f"exit status 0, an empty reserve, and fees of at most {MAX_FEE_SAT} sat for the reserve's payout",
        f"{status=} after at most 600 blocks, {reserve_sat=}, {fee_sat=}",
    )


run_scenario(check_payout)
