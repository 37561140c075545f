"""Three rotations must keep open channels, retired slots and a moved table for a recovery on the replacements.

Without witnesses, device4 is lost during an update of an unfunded channel and during the activation of another one.
The third rotation has no `parent.manifest`, as after the `rotation roster` of format 4.
With --control only the first runs.
"""

import re
import signal
from concurrent.futures import ThreadPoolExecutor

from checks import CheckError, require_true
from deployment import DESTINATION, retry_until
from gateway_channel import GatewayChannel
from gateway_rotation_harness import attach_gateway, open_unfunded_channel
from operator_harness import approve_plan
from peer import NODE, PEER
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

# Our balances in the two open channels, in the one that is not activated, and in the unfunded one.
BALANCE_SAT, MAX_FEE_SAT = 2 * 500_000 + 1_000_000 + 400_000, 50_000
RECOVERY_DEVICES = (0, 1, 4)


def lose_device_during_steps(cluster):
    """Returns the slots with an unfinished step, and the withheld funding."""
    opening = GatewayChannel(cluster, NODE, is_activated=False)
    unfunded, funding = open_unfunded_channel(cluster)
    update = unfunded.build_peer_commitment(cluster.build_peer_update())
    second_point = opening.peer.parties[PEER].points[1]
    cluster.processes["device4"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        call_once = cluster.gateway.call_once
        executor.submit(call_once, "ValidateHolderCommitment", 3, slot=unfunded.slot, **update)
        executor.submit(call_once, "ActivateChannel", 3, slot=opening.slot, counterparty_second_point=second_point)
    cluster.stop_process("device4")
    unfunded.call_slot("ForceClose")
    cluster.gateway.kill_process()
    return {opening.slot, unfunded.slot}, funding


def replace_device(cluster, name, has_parent_manifest=True):
    """Returns the retired slots that the `switch` of the replacement prints."""
    rotation = Rotation(cluster, [name], has_relay=has_parent_manifest)
    rotation.generate_keys()
    if not has_parent_manifest:
        (rotation.get_exchange_directory(name) / "parent.manifest").unlink(missing_ok=True)
    rotation.switch_keys()
    cluster.wait_for_catch_up(name)
    lines = re.findall(r"Retired slots:[^}]*", cluster.read_log(f"{rotation.name}-switch-{name}"))
    return {int(slot) for line in lines for slot in re.findall(r"\d+", line)}


def move_table(cluster):
    slot = re.findall(r"\d+", cluster.run_command("channel reserve --dir node"))[-1]
    cluster.run_command(
        f"approval submit --dir operator {cluster.approve_admin_operation(f'limits allowance_slot={slot}')}"
    )
    cluster.stop_process("node", signal.SIGTERM)
    cluster.start_participant("node")
    require_true(cluster.wait_until_ready(), "the node did not restart")


def recover_funds(cluster, funding):
    """Returns the amount that the recovery pays out beyond the wallet and the fee reserve."""
    for name in ["node", "watchtower", "device2", "device3"]:
        cluster.stop_process(name)
    cluster.generate_blocks(1)
    initial_sat = cluster.sum_accounts_sat()
    cluster.call_ledger("simminetransactions", [funding])
    cluster.generate_blocks(3)
    cluster.freeze_devices(RECOVERY_DEVICES)
    approve_plan(cluster, RECOVERY_DEVICES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    require_true(retry_until(lambda: "force closing" in cluster.read_log("sweep"), 60), "`sweep` closes no channel")
    require_true(cluster.mine_until_exit("sweep", 3000, 0.03) == 0, "`recover sweep` did not succeed")
    return cluster.get_balance(DESTINATION) - initial_sat


def check_rotations(cluster, is_control):
    cluster.set_up(0, slot_pool_size=4)
    with attach_gateway(cluster):
        cluster.gateway.kill_process()
        cluster.start_participant("node")
        require_true(cluster.wait_until_ready(), "the node did not start")
        peers = Peers(cluster, 2, "--no-close-on-error")
        channels = peers.open_channels(range(2))
        cluster.stop_process("node", signal.SIGTERM)
        cluster.start_gateway()
        expected_slots, funding = lose_device_during_steps(cluster)
    require_true(replace_device(cluster, "device4") == expected_slots, "the first rotation retires other slots")
    cluster.start_participant("node")
    require_true(peers.wait_for_forward(*channels, 60) == "fulfilled", "no forward after the first rotation")
    move_table(cluster)
    require_true(peers.wait_for_forward(*channels, 60) == "fulfilled", "no forward with the moved table")

    for name, has_parent_manifest in [] if is_control else [("device0", True), ("device1", False)]:
        expected = f"the retired slots {expected_slots} and a forward after the replacement of {name}"
        # Without witnesses, a step that is in flight when the device stops blocks the rotation.
        cluster.wait_until_idle()
        try:
            slots = replace_device(cluster, name, has_parent_manifest)
        except CheckError as error:
            return False, expected, error
        outcome = peers.wait_for_forward(*channels, 60)
        if (slots, outcome) != (expected_slots, "fulfilled"):
            return False, expected, f"{slots}, {outcome}"

    recovered_sat, min_sat = recover_funds(cluster, funding), BALANCE_SAT - MAX_FEE_SAT
    return recovered_sat >= min_sat, f"a recovery of at least {min_sat} sat", f"{recovered_sat} sat"


run_scenario(check_rotations)
