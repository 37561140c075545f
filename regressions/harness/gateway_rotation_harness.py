"""Runs a gateway on the cluster of `rotation_harness`."""

from contextlib import contextmanager

from gateway_harness import GatewayCluster


@contextmanager
def attach_gateway(cluster):
    """Starts the voters, the watchtower and a gateway of `cluster`, and yields a `GatewayCluster` for them."""
    for name in cluster.voters:
        cluster.start_voter(name)
    cluster.start_watchtower()
    gateways = GatewayCluster(cluster.root)
    gateways.config = {"ledger": {"url": cluster.ledger_url}}
    try:
        gateways.start_gateway()
        yield gateways
    finally:
        for process in gateways.extra_processes:
            process.kill()
            process.wait()
