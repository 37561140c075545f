"""A ballot on a ready channel without a funding must not block the rotation of a cluster that has rotated before.

Four voters vote for a merged step, and the other three defer their votes, so the force close needs a ballot.
With --control the cluster has not rotated before.
"""

from checks import CheckError, require_true
from deployment import retry_until
from gateway_rotation_harness import attach_gateway, open_unfunded_channel
from rotation_harness import Rotation, run_scenario

DEFERRING_VOTERS = ["device3", "device4", "witness0"]


def restart_voters(cluster, command):
    def count_starts():
        return [cluster.read_log(name).count("caught up; voting") for name in DEFERRING_VOTERS]

    for name in DEFERRING_VOTERS:
        cluster.stop_process(name)
    expected_counts = [count + 1 for count in count_starts()]
    for name in DEFERRING_VOTERS:
        cluster.spawn_process(name, f"{command} --dir {name}")
    require_true(retry_until(lambda: count_starts() == expected_counts, 60), "the voters did not start")


def check_rotation(cluster, is_control):
    cluster.set_up(limits="allow_anchor_channels = true\n", slot_pool_size=4)
    with attach_gateway(cluster):
        if not is_control:
            cluster.gateway.kill_process()
            Rotation(cluster).run_all_steps()
            cluster.start_gateway()
        cluster.uses_anchors = True
        channel, _ = open_unfunded_channel(cluster)
        request = {"holder_commitment": channel.build_peer_commitment({"feerate_per_kw": 2000})}
        (cluster.directory / "behavior.json").write_text('"defer_votes"')
        restart_voters(cluster, "sim-voter --behavior-file behavior.json")
        cluster.gateway.call_once("UpdateChannel", 3, slot=channel.slot, **request, **channel.build_answer())
        cluster.gateway.kill_process()
        cluster.start_gateway()
        channel.call_slot("ForceClose")
        cluster.gateway.kill_process()
        restart_voters(cluster, "voter")
        rotation = Rotation(cluster, ["device4"])
        try:
            rotation.run_all_steps()
        except CheckError as error:
            return False, "a complete rotation", error
        require_true("Retired slots" in cluster.read_log(f"{rotation.name}-switch-device0"), "no slot is retired")
        return True, "a complete rotation", "a complete rotation"


run_scenario(check_rotation)
