"""`recover sweep` loses a paid forward whose fee cap is below the fee of a pending maintenance.

The pool has one output of 10,000,000 sat, and the wallet is empty. The maintenance pays 20 sat/vB. Then both
watchtowers and the node are lost, and the feerate rises to 25 sat/vB. The outgoing channel has 12,000 sat of ours left,
so no other close replaces the maintenance. With `--control` that confirms first.
"""

import time

import reserve_scenario
from onchain_harness import NODE, WATCHTOWER_NAMES, run_check, wait_for_watchtower_passes
from reserve_scenario import EXTERNAL_ADDRESS, RESERVE_SAT, Forward, create_forwards, start_maintenance

FORWARD_SAT, DEVICE_INDEXES = 40_000, (0, 1, 2)


def set_feerates(cluster, sat_per_vb):
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": sat_per_vb, "estimate_sat_per_vb": sat_per_vb})


def start_recovery(cluster):
    cluster.freeze_devices(DEVICE_INDEXES)
    plan = cluster.approve_plan(DEVICE_INDEXES, EXTERNAL_ADDRESS)
    cluster.start_participant("rescue", "recover", "sweep", "--slot-count=0", "--plan", str(plan))


def check_forward(cluster, is_control):
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), RESERVE_SAT)
    cluster.mine_and_wait(1)
    # The maintenance must not confirm with the channels' fundings.
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20 if is_control else 21, "estimate_sat_per_vb": 20})
    start_maintenance(cluster)
    open_channels = reserve_scenario.open_channels
    # The forward takes nearly all of our balance in the outgoing channel.
    reserve_scenario.open_channels = lambda cluster, _, funding_sat: open_channels(
        cluster, [0, 52_000_000], funding_sat
    )
    (incoming,), (expiry,) = create_forwards(cluster, [Forward(FORWARD_SAT)], 1_000_000)
    wait_for_watchtower_passes(cluster)
    for name in ("node", *WATCHTOWER_NAMES):
        cluster.kill_participant(name)
    if is_control:
        cluster.call_ledger("simmine", 1)
    set_feerates(cluster, 25)
    start_recovery(cluster)
    _, (htlc,) = incoming.list_htlc_outputs(NODE, incoming.get_latest_number(NODE))
    time.sleep(5)
    is_claimed = False
    while not is_claimed and cluster.get_height() < expiry:
        time.sleep(1 if expiry - cluster.get_height() < 14 else 0.2)
        cluster.call_ledger("simmine", 1)
        is_claimed = bool((cluster.get_spend(htlc["txid"], htlc["vout"]) or {}).get("height"))
    expected = f"the paid forward of {FORWARD_SAT} sat is claimed by its expiry"
    return is_claimed, expected, f"{is_claimed=}, is_closed={incoming.is_funding_spent()}"


run_check(check_forward)
