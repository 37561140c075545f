"""Runs a gateway on a `Deployment`."""

from contextlib import contextmanager

from gateway_channel import GatewayChannel


@contextmanager
def attach_gateway(cluster):
    """Starts the voters, the watchtower and a gateway of `cluster`, and kills the gateway on exit."""
    cluster.start_participants([*cluster.voters, "watchtower"])
    cluster.start_gateway()
    yield
    cluster.gateway.kill_process()


def open_unfunded_channel(cluster):
    """Returns a ready channel with 400,000 sat of ours, and its funding, which the peer has withheld."""
    fund_script, fundings = cluster.fund_script, []

    def evict_funding(script, amount_sat):
        txid, index = fund_script(script, amount_sat)
        fundings.append(cluster.call_ledger("getrawtransaction", txid[::-1].hex()))
        cluster.call_ledger("simevict", txid[::-1].hex())
        return txid, index

    cluster.fund_script = evict_funding
    channel = GatewayChannel(cluster, push_msat=400_000_000)
    cluster.fund_script = fund_script
    return channel, fundings[0]
