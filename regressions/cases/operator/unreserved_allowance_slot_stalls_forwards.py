"""With an `allowance_slot` that is not reserved, forwards neither succeed nor fail, and `status` reports no problem.

With --control the amendment names the slot that `channel reserve` printed.
"""

import time

from deployment import retry_until, run_check
from sim_peers import Peers


def check_moved_table(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(2)])
    slot = int(cluster.run_command("channel reserve --dir node")) + (0 if is_control else 10)
    commands = [
        f"approval propose --dir operator --output table.proposal limits allowance_slot={slot}",
        *(f"approval approve --dir device{index} table.proposal --yes" for index in range(3)),
        "approval submit --dir operator table.proposal",
    ]
    is_amended = all(cluster.try_command(command).status == 0 for command in commands)
    assert is_amended or not is_control
    cluster.stop_processes(["node"])
    cluster.start_participants(["node"])
    time.sleep(3)
    assert retry_until(lambda: peers.usable.issuperset(channels))
    outcome = peers.wait_for_outcome(peers.send_forward_msat(*channels, 30_000_000), 75)
    status = cluster.get_status()
    return (
        outcome == "fulfilled" or (outcome == "failed" and status["can_forward"] != "yes"),
        "a fulfilled forward, or a failed one and a problem in `status`",
        f"outcome {outcome} after 75 s, can_forward {status['can_forward']}, problems {status['problems']}",
    )


run_check(check_moved_table)
