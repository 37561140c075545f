"""The node reveals an invoice's preimage for one part, after the standby has failed the other.

The first host loses its links to the voters when it writes the receipt. Only the large part's peer reconnects to the
standby. The first host is then restarted, as in "Failover to a second host" in docs/operations.md.
--control: the first host restarts without a failover.
"""

import signal

from multi_part_harness import (
    cut_links_at_receipt,
    describe_partial_settlement,
    insert_proxies,
    prepare_standby,
    restore_links,
    send_first_parts,
    settle_part,
    start_host,
)
from node_harness import run_scenario

AMOUNTS_MSAT = [490_000_000, 10_000_000]


def check_invoice(cluster, is_control):
    first_host, standby = (cluster.node_directory, cluster.config["node"]), prepare_standby(cluster)
    proxies = insert_proxies(cluster)
    cluster.restart_node()
    channels = send_first_parts(cluster, AMOUNTS_MSAT)
    cut_links_at_receipt(cluster, channels[-1], proxies)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    start_host(cluster, first_host if is_control else standby)
    settle_part(channels[0])
    if not is_control:
        start_host(cluster, first_host)
    settle_part(channels[1])
    return describe_partial_settlement(channels, AMOUNTS_MSAT)


run_scenario(check_invoice)
