"""Without witnesses, a lost device must be replaceable once the channel of its unfinished step is resolved."""

import signal
import time

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

CONFIRMATION_COUNT = 600


def check_replacement_of_lost_device(cluster, is_control):
    cluster.set_up(witness_count=0)
    cluster.start_all()
    peers = Peers(cluster, 2, "--no-close-on-error")
    closed, other = peers.open_channels(range(2))
    if is_control:
        require_true(peers.wait_for_forward(closed, other) == "fulfilled", "no forward")
    time.sleep(3)

    # device4 fails permanently during an update of `closed`.
    cluster.processes["device4"].send_signal(signal.SIGSTOP)
    peers.send_forward(closed, other, amount_sat=200)
    time.sleep(0.4)
    cluster.stop_process("device4")
    time.sleep(2)
    cluster.run_command(f"channel close --dir node --force {closed.hex()}")
    cluster.generate_blocks(CONFIRMATION_COUNT, 25)
    require_true(peers.is_funding_spent(closed), "the close did not confirm")
    cluster.wait_until_resolved(cluster.voters[:4])

    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    names = [*rotation.prepare_switch(), rotation.start_step("drain", "node", "--timeout-s 20")]
    name = retry_until(lambda: next((name for name in names if cluster.processes[name].poll() is not None), None), 60)
    status = name and cluster.wait_for_exit(name)
    expected = f"the rotation completes after {CONFIRMATION_COUNT} confirmations of the close"
    return status == 0, expected, f"{name} exited with {status}, {cluster.read_last_line(name or names[-1])}"


run_scenario(check_replacement_of_lost_device)
