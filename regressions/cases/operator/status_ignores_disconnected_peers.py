"""`status` must report a problem while no channel is usable.

Both peers disconnect, as when a firewall blocks the peer port. With --control they stay connected.
"""

from deployment import retry_until, run_check
from sim_peers import Peers


def check_status(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    peers.open_channels([(0, 1_000_000, 0), (1, 1_000_000, 500_000)])
    if not is_control:
        for peer_index in range(2):
            peers.set_offline(peer_index)
        assert retry_until(lambda: not any(row["is_usable"] for row in cluster.list_channels()))
    usable_count = sum(row["is_usable"] for row in cluster.list_channels())
    status = cluster.get_status()
    is_healthy = status["can_forward"] == "yes" and not status["problems"]
    return (
        is_healthy == (usable_count > 0),
        "can_forward 'yes' without problems only if a channel is usable",
        f"{usable_count=}, can_forward={status['can_forward']!r}, problems={status['problems']}",
    )


run_check(check_status)
