"""After a failover, the standby fulfills one part of an invoice and fails the other.

When the first host writes the receipt, a partition leaves it only one voter, which gets all its requests.
Paused voters fix the standby's quorums: they omit that voter while the first part settles, and include it after a
restart of the standby, while the second part settles.
--control: no partition precedes the failover.
"""

import signal

from checks import require_true
from multi_part_harness import (
    cut_links_at_receipt,
    describe_partial_settlement,
    insert_proxies,
    list_watchtower_pids,
    pause_processes,
    prepare_standby,
    send_first_parts,
    settle_part,
    start_host,
)
from node_harness import run_scenario

AMOUNTS_MSAT = [490_000_000, 10_000_000]


def check_invoice(cluster, is_control):
    standby, proxies = prepare_standby(cluster), insert_proxies(cluster)
    cluster.restart_node()
    channels = send_first_parts(cluster, AMOUNTS_MSAT)
    watchtower_pids = list_watchtower_pids(cluster)
    require_true(watchtower_pids, "the cluster has no watchtower process")
    # A watchtower's poll would copy that voter's preimages to the others.
    with pause_processes(watchtower_pids):
        cut_links_at_receipt(cluster, channels[-1], [] if is_control else proxies[1:])
        for channel, paused_pids in zip(channels, (cluster.voter_pids[:1], cluster.voter_pids[-2:]), strict=True):
            cluster.stop_last_process(signal.SIGKILL)
            with pause_processes(paused_pids):
                start_host(cluster, standby)
                require_true(settle_part(channel, 60), "the standby left a part unsettled")
    return describe_partial_settlement(channels, AMOUNTS_MSAT)


run_scenario(check_invoice)
