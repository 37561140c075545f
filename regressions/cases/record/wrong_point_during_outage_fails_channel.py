"""device4 reports wrong term points while device0 and device3 restart. No channel may fail.
--control: device4 is honest."""

import json
import time

from checks import require_true
from deployment import retry_until
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import Peers

RESTARTED_DEVICES = ("device0", "device3")


def check_channels(is_control):
    cluster = ProxiedDeployment()
    cluster.simulated_voters = {"device4": 0}
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(peer, 2_000_000, 1_000_000) for peer in range(2)])
    with open(cluster.directory / "device4.behavior", "w") as file:
        json.dump(None if is_control else "wrong_point", file)
    time.sleep(0.5)

    def send_forwards(timeout_s):
        return all(
            peers.wait_for_outcome(peers.send_forward_msat(incoming, outgoing, 15_000_000), timeout_s) == "fulfilled"
            for _ in range(30)
        )

    def list_errors():
        return [text for _, kind, text in peers.errors if kind == "error"]

    require_true(send_forwards(30), "forwards with one lying device")
    for name in RESTARTED_DEVICES:
        cluster.stop_process(name)
    send_forwards(3)
    for name in RESTARTED_DEVICES:
        cluster.start_participant(name)
    retry_until(lambda: list_errors() or peers.payment_count in peers.outcomes, 40)
    return not list_errors(), f"expected no failed channel; got the errors {list_errors()}"


run_test(check_channels)
