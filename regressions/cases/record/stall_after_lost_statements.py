"""The node is killed after it signs a forward and before the peer's revocation arrives. New HTLCs are then suspended,
and the standby takes over. The forward must settle. --control: no suspension."""

import time

from checks import require_true
from deployment import retry_until
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import Peers


def check_settlement(is_control):
    cluster = ProxiedDeployment()
    cluster.start_all()
    peers = Peers(cluster, 2, options="--round-trip-ms 1000")
    incoming, outgoing = peers.open_channels([(peer, 2_000_000, 1_000_000) for peer in range(2)])
    path = cluster.approve_admin_operation("suspend")
    payment_id = peers.send_forward_msat(incoming, outgoing, 50_000_000)
    require_true(
        retry_until(
            lambda: all(channel["pending_htlc_count"] for channel in cluster.try_node_call("list_channels")["Ok"]),
            30,
            0.02,
        ),
        "the forward is certified",
    )
    time.sleep(0.7)
    cluster.stop_process("node")
    if not is_control:
        cluster.run_command(f"approval submit --dir operator {path}")
    cluster.start_participant("standby")
    outcome = peers.wait_for_outcome(payment_id, 70)
    error_count = len(cluster.search_log("standby", "cannot advance"))
    return (
        outcome is not None,
        f"expected a settled forward within 70 s; got outcome {outcome} and {error_count} errors 'the channel cannot "
        "advance'",
    )


run_test(check_settlement)
