"""One device reports wrong term points. `audit --colluders all` must not report a violation. --control: the device
is honest."""

import json
import time

from checks import require_true
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import Peers


def check_audit(is_control):
    cluster = ProxiedDeployment()
    cluster.simulated_voters = {"device0": 0}
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(peer, 2_000_000, 1_000_000) for peer in range(2)])
    with open(cluster.directory / "device0.behavior", "w") as file:
        json.dump(None if is_control else "wrong_point", file)
    time.sleep(0.5)
    for _ in range(40):
        require_true(
            peers.wait_for_outcome(peers.send_forward_msat(incoming, outgoing, 15_000_000)) == "fulfilled",
            "a fulfilled forward",
        )
    time.sleep(1)
    result = cluster.try_command("audit --json --colluders all " + " ".join(f"--dir {name}" for name in cluster.voters))
    findings = json.loads(result.stdout)["findings"]
    return (
        result.status == 0,
        f"expected exit status 0 with {int(not is_control)} faulty device; got {result.status} and {len(findings)} "
        f"findings {findings[:1]}",
    )


run_test(check_audit)
