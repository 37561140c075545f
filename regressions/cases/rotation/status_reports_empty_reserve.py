"""`status` must not report a funded fee reserve as empty if fewer than K devices answer it directly."""

import time

from rotation_harness import Peers, require_true, run_scenario

EXPECTED_FAILURE = r"the fee reserve is empty"


def check_fee_reserve(cluster, is_control):
    cluster.set_up(dialing_voters=["device3", "device4"] if is_control else ["device2", "device3", "device4"])
    cluster.start_all()
    peers = Peers(cluster, 2)
    require_true(peers.wait_for_forward(*peers.open_channels(range(2))) == "fulfilled", "no forward")
    time.sleep(5)
    codes = [problem["code"] for problem in cluster.get_status()["problems"]]
    first_line = cluster.check_command("status --dir node").splitlines()[0]
    expected = f"no problem `fee_reserve` with {cluster.get_balance(cluster.reserve_address)} sat in the reserve"
    return "fee_reserve" not in codes, expected, first_line


run_scenario(check_fee_reserve)
