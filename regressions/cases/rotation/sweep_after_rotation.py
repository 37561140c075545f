"""A rotation carries no commitment secret of a resolved channel, and its delayed balance must still be swept."""

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

# Above the depth of a resolution, and below the contest delay.
CONFIRMATION_COUNT = 105
MIN_SWEPT_SAT = 450_000


def check_sweep(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 2, "--no-close-on-error")
    closed, other = peers.open_channels(range(2))
    require_true(peers.wait_for_forward(closed, other) == "fulfilled", "no forward")
    cluster.run_command(f"channel close --dir node --force {closed.hex()}")
    require_true(retry_until(lambda: cluster.generate_blocks(1) or peers.is_funding_spent(closed), 60, 2), "no close")
    cluster.generate_blocks(CONFIRMATION_COUNT, 25)
    require_true(cluster.wait_until_resolved(cluster.voters), "the voters did not resolve the channel")
    initial_sat = cluster.get_balance(cluster.wallet_address)
    if not is_control:
        Rotation(cluster, ["device0"]).run_all_steps()
        Rotation(cluster).run_all_steps()

    def get_swept_sat():
        return cluster.get_balance(cluster.wallet_address) - initial_sat

    is_swept = retry_until(lambda: cluster.generate_blocks(10) or get_swept_sat() >= MIN_SWEPT_SAT, 90, 0.5)
    return bool(is_swept), f"a sweep of at least {MIN_SWEPT_SAT} sat", f"{get_swept_sat()} sat"


run_scenario(check_sweep)
