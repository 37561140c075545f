"""Runs a gateway on the cluster of `rotation_harness`."""

from contextlib import contextmanager

from gateway_channel import GatewayChannel
from gateway_harness import GatewayCluster
from rotation_harness import require_true, wait_until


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


def open_unfunded_channel(cluster, gateways):
    """Returns a ready channel with 400,000 sat of ours, and its funding, which the peer has withheld."""
    fund_script, fundings = gateways.fund_script, []

    def evict_funding(script, amount_sat):
        txid, index = fund_script(script, amount_sat)
        fundings.append(cluster.call_ledger("getrawtransaction", txid[::-1].hex()))
        cluster.call_ledger("simevict", txid[::-1].hex())
        return txid, index

    gateways.fund_script = evict_funding
    channel = GatewayChannel(gateways, push_msat=400_000_000)
    gateways.fund_script = fund_script
    return channel, fundings[0]


def wait_for_catch_up(cluster, name):
    """Waits until the replacement of `name`, which starts without slots, votes."""

    def is_voting():
        log = cluster.read_log(name)[cluster.log_offsets[name] :]
        return "caught up; voting" in log

    require_true(wait_until(is_voting, 60), f"{name} did not start")
