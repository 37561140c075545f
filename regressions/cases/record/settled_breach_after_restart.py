"""The node is down while a watchtower punishes a breach and 120 blocks pass. After its start, the forward
on that channel must fail back, and the channel must be `closed`. --control: only 60 blocks pass."""

import signal
import time

from checks import require_true
from deployment import retry_until
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import HOLD, Peers


def check_fail_back(is_control):
    cluster = ProxiedDeployment()
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(peer, 2_000_000, 1_000_000) for peer in range(2)])
    payment_id = peers.send_forward_msat(incoming, outgoing, 50_000_000, HOLD, distance=400)
    require_true(peers.wait_until_offered(payment_id), "the forward is offered")
    peers.wait_until_idle(incoming, outgoing)
    cluster.stop_process("node", signal.SIGTERM)
    peers.broadcast_commitment(outgoing, 2)
    peers.wait_for_close(outgoing)
    cluster.generate_blocks(1)
    require_true(
        retry_until(lambda: any(cluster.search_log(name, "broadcast a claim") for name in cluster.watchtowers)),
        "a watchtower's penalty",
    )
    cluster.generate_blocks(10, 1, 0.3)
    cluster.generate_blocks(50 if is_control else 110)
    time.sleep(3)
    cluster.start_participant("node")

    def get_result():
        return peers.outcomes.get(payment_id), next(
            channel["phase"]
            for channel in cluster.try_node_call("list_channels")["Ok"]
            if channel["channel_id"] == outgoing.hex()
        )

    require_true(retry_until(lambda: incoming in peers.usable, 60), "the incoming channel is reestablished")
    expected = ("failed", "closed")
    for _ in range(20):
        if retry_until(lambda: get_result() == expected, 3.5):
            break
        cluster.generate_blocks(1)
    return get_result() == expected, f"expected (incoming HTLC, breached channel) = {expected}; got {get_result()}"


run_test(check_fail_back)
