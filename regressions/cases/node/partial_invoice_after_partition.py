"""After one failover, the standby fulfills some parts of an invoice and fails the others.

When the first host writes the receipt, a partition leaves it only one voter, which records the preimage of every part.
Whether the standby's reads include that voter is random, so each run tries several invoices.
--control: no partition precedes the failover.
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

EXPECTED_FAILURE = r"got it for \d+ msat"

AMOUNTS_MSAT = [12_500_000] * 32
# The voter that stays reachable in each attempt.
VOTER_INDEXES = (6, 5, 4, 3, 2, 1, 0)


def check_invoice(cluster, is_control):
    first_host, standby = (cluster.node_directory, cluster.config["node"]), prepare_standby(cluster)
    proxies = insert_proxies(cluster)
    for voter_index in VOTER_INDEXES:
        cluster.stop_last_process()
        start_host(cluster, first_host)
        channels = send_first_parts(cluster, AMOUNTS_MSAT)
        other_proxies = proxies[:voter_index] + proxies[voter_index + 1 :]
        cut_links_at_receipt(cluster, channels[-1], [] if is_control else other_proxies)
        cluster.stop_last_process(signal.SIGKILL)
        start_host(cluster, standby)
        restore_links(proxies)
        for channel in channels:
            settle_part(channel, 3)
        if violation := describe_partial_settlement(channels, AMOUNTS_MSAT):
            return violation
    return None


run_scenario(check_invoice)
