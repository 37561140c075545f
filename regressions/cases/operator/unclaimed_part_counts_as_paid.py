"""A peer claims one of two parts on a closed channel, and the other one returns to the wallet. `pay` exits with 0.

The command is repeated, also after a restart and on a standby.
--control: the peer claims both parts.
"""

import struct

from case_result import print_log
from checks import require_true
from deployment import retry_until
from payout_harness import Payer
from rotation_harness import run_scenario
from sim_peers import FAIL, FULFILL

AMOUNT_SAT = 600_000


def check_payment(cluster, is_control):
    payer = Payer(cluster, [0, 0])
    peers, changes = payer.peers, payer.peers.changes[1]
    payer.hold_payment(1, AMOUNT_SAT)
    require_true(retry_until(lambda: len(changes) == 2), "no second part")
    peers.wait_until_idle(*payer.channels)
    snapshots = {channel: peers.get_snapshot(channel) for channel in payer.channels}
    full, closed = sorted(payer.channels, key=lambda channel: snapshots[channel]["node_msat"])
    # The retry of the larger part fills the other channel, which then has two parts.
    peers.resolve_htlc(full, 1, FAIL)
    require_true(retry_until(lambda: len(changes) == 5), f"no retry: {changes}")
    peers.wait_until_idle(*payer.channels)
    require_true(peers.get_snapshot(closed)["htlc_count"] == 2, "no two parts on one channel")
    peers.resolve_htlc(full, 1, FULFILL)
    require_true(retry_until(lambda: len(changes) == 6), "no fulfillment")
    peers.send_action(closed, bytes([4, 0]))
    txid = require_true(retry_until(lambda: peers.transactions), "no commitment")[0][1]
    cluster.generate_blocks(3, 1)
    outputs = {vout: cluster.call_ledger("gettxout", txid, vout, False) for vout in range(5)}
    values_sat = {vout: round(output["value"] * 1e8) for vout, output in outputs.items() if output}
    first_sat = 500_000 - snapshots[closed]["node_msat"] // 1000
    print_log(snapshots.values(), values_sat, first_sat)
    require_true(first_sat in values_sat.values(), "no output of the first part")
    peers.send_action(closed, b"\x05" if is_control else struct.pack("<BQQI", 10, first_sat, 1_000, 0))
    require_true(retry_until(lambda: len(peers.transactions) > 1), f"no claim: {peers.errors}")
    wallet_sat = cluster.get_balance(cluster.wallet_address)
    cluster.generate_blocks(100, 2)
    status = cluster.wait_for_exit("pay1", 20)
    cluster.generate_blocks(10, 1)
    returned_sat = cluster.get_balance(cluster.wallet_address) - wallet_sat
    statuses = [status, payer.run_payment(1, AMOUNT_SAT)[0]]
    for name in ("node", "node2"):
        cluster.stop_process(cluster.node_name)
        cluster.start_participant(name)
        require_true(cluster.wait_until_ready(), "the node did not start")
        # The payment is in flight until the resolver has reported each part again.
        retry_until(lambda: payer.run_payment(1, AMOUNT_SAT)[0] != 3)
        statuses.append(payer.run_payment(1, AMOUNT_SAT)[0])
    expected = [0 if is_control else 1] * 4
    return statuses == expected, f"exit statuses {expected}", f"{statuses}, and the wallet got {returned_sat} sat"


run_scenario(check_payment)
