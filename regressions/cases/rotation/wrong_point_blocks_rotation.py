"""A device that has lied about a term point must be replaceable once the affected channels are closed."""

import time

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

CARRIER_SETS = ["0,1,2", "0,1,3", "0,2,3", "1,2,3"]


def check_replacement_of_liar(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    behavior_path = cluster.directory / "behavior.json"

    def set_behavior(behavior):
        return behavior_path.write_text("null" if is_control else behavior)

    # device4 reports a wrong term of group {2, 3, 4} while the two other members are down, and then votes for it.
    set_behavior('"wrong_point"')
    cluster.stop_process("device4")
    cluster.spawn_process("device4", "sim-voter --dir device4 --behavior-file behavior.json")
    require_true(retry_until(lambda: cluster.read_log("device4").count("caught up") == 2), "device4 did not start")
    for name in ("device2", "device3"):
        cluster.stop_process(name)
    for _ in range(6):
        if peers.wait_for_outcome(peers.send_forward(*channels, amount_sat=200), 3) is None:
            break
    set_behavior('"false_ack"')
    time.sleep(3)
    set_behavior("null")
    time.sleep(1)

    for name in ("device2", "device3"):
        cluster.start_participant(name)
    time.sleep(4)

    # The peers answer the node's `error` with their own commitments.
    cluster.run_command("channel close --dir node --all --force")
    for channel in channels:
        peers.wait_for_close(channel)
    time.sleep(1)
    cluster.generate_blocks(700, 25)

    def list_phases():
        return {channel["phase"] for channel in cluster.try_node_call("list_channels")["Ok"]}

    require_true(retry_until(lambda: list_phases() == {"closed"}), "the channels did not close")

    def count_secrets():
        return sum(voter["history"]["stored_count"] for voter in cluster.get_status()["voters"])

    require_true(retry_until(lambda: count_secrets() == 0), "the voters did not resolve the channels")

    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    rotation.start_step("drain", "node")
    for carriers in CARRIER_SETS:
        names = [rotation.start_step("switch", name, f"--carriers {carriers}") for name in cluster.voters]

        def has_exited(name):
            return cluster.processes[name].poll() is not None

        name = require_true(
            retry_until(lambda names=names: next(filter(has_exited, names), None), 60), "no `switch` ended"
        )
        status, last_line = cluster.wait_for_exit(name), cluster.read_last_line(name)
        print_log(f"--carriers {carriers}:", status, last_line)
        if status == 0:
            break
        for name in names:
            cluster.stop_process(name)
    expected = "`rotation switch` replaces device4 with some set of carriers"
    return status == 0, expected, f"exit status {status} with --carriers {carriers}, {last_line}"


run_scenario(check_replacement_of_liar)
