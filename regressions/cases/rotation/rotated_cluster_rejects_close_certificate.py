"""A ballot on a ready channel without a funding must not block the rotation of a cluster that has rotated before.

Four voters vote for a merged step, and the other three defer their votes, so the force close needs a ballot.
With --control the cluster has not rotated before.
"""

from gateway_rotation_harness import attach_gateway, open_unfunded_channel
from rotation_harness import HarnessError, Rotation, require_true, run_scenario, wait_until

DEFERRING_VOTERS = ["device3", "device4", "witness0"]


def restart_voters(cluster, command):
    def count_starts():
        return [cluster.read_log(name).count("caught up; voting") for name in DEFERRING_VOTERS]

    for name in DEFERRING_VOTERS:
        cluster.stop_process(name)
    expected_counts = [count + 1 for count in count_starts()]
    for name in DEFERRING_VOTERS:
        cluster.start_process(name, f"{command} --dir {name}")
    require_true(wait_until(lambda: count_starts() == expected_counts, 60), "the voters did not start")


def check_rotation(cluster, is_control):
    cluster.set_up(limits="allow_anchor_channels = true\n", slot_pool_size=4)
    with attach_gateway(cluster) as gateways:
        if not is_control:
            gateways.gateway.kill_process()
            Rotation(cluster).run_all_steps()
            gateways.start_gateway()
        gateways.uses_anchors = True
        channel, _ = open_unfunded_channel(cluster, gateways)
        request = {"holder_commitment": channel.build_peer_commitment({"feerate_per_kw": 2000})}
        (cluster.root / "behavior.json").write_text('"defer_votes"')
        restart_voters(cluster, "sim-voter --behavior-file behavior.json")
        gateways.gateway.call_once("UpdateChannel", 3, slot=channel.slot, **request, **channel.build_answer())
        gateways.gateway.kill_process()
        gateways.start_gateway()
        channel.call_slot("ForceClose")
        gateways.gateway.kill_process()
        restart_voters(cluster, "voter")
        rotation = Rotation(cluster, ["device4"])
        try:
            rotation.run_all_steps()
        except HarnessError as error:
            return False, "a complete rotation", error
        require_true("Retired slots" in cluster.read_log(f"{rotation.name}-switch-device0"), "no slot is retired")
        return True, "a complete rotation", "a complete rotation"


run_scenario(check_rotation)
