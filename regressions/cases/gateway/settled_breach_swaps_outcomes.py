"""After a failover, the gateway swaps the outcomes of two own parts that differ only in their expiry.

The peer confirms a revoked commitment, and claims the part with the higher ticket. The other one is punished.
--control: the failover comes 20 blocks after the settlement of the breach, instead of 110.
"""

from checks import require_true, wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from onchain_harness import ClaimingChannel
from peer import NODE, PEER, build_addition

EXPECTED_OUTCOMES = [(0, "htlc_failed"), (1, "htlc_fulfilled")]


def list_outcomes(reader):
    kinds = ((event, event.WhichOneof("kind")) for event in list(reader.events))
    return sorted({(getattr(event, kind).backing.ticket, kind) for event, kind in kinds if kind.startswith("htlc_f")})


def check_events():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=2000000")
        channel = GatewayChannel(cluster, NODE)
        channel.htlc_signatures, verify_commitment = {}, channel.peer.verify_commitment

        def store_signatures(number, signature, nonce, htlc_signatures):
            channel.htlc_signatures[number] = htlc_signatures
            verify_commitment(number, signature, nonce, htlc_signatures)

        channel.peer.verify_commitment = store_signatures
        expiry = cluster.get_height() + 30
        for ticket in range(2):
            channel.commit_updates(NODE, build_addition(50_000_000, expiry + ticket, kind="ALLOWANCE", ticket=ticket))
        reader = EventReader(gateway)
        number = len(channel.peer.parties[PEER].commitments) - 1
        channel.commit_updates(NODE, build_addition(1_000_000, expiry, bytes([1]) * 32, kind="ALLOWANCE", ticket=2))
        channel.commit_updates(PEER, {"fail": 2})
        _, htlcs = ClaimingChannel.list_htlc_outputs(channel, PEER, number)
        htlc = next(htlc for htlc in htlcs if htlc["cltv_expiry"] == expiry + 1)
        claim = ClaimingChannel.build_htlc_claim(channel, htlc, bytes(32), 0)
        cluster.call_ledger("simminetransactions", [channel.peer.signed_commitments[number].hex(), claim])

        def mine_until_resolved():
            cluster.mine_slowly(1)
            return "resolved" in reader.list_kinds(channel.slot)

        wait_until(mine_until_resolved, "the resolution of the breach")
        require_true(list_outcomes(reader) == EXPECTED_OUTCOMES, f"before the failover: {list_outcomes(reader)}")
        gateway.kill_process()
        cluster.mine_blocks(20 if IS_CONTROL else 110)
        reader = EventReader(cluster.start_gateway(cluster.copy_node_directory("standby")))
        wait_until(lambda: "resolved" in reader.list_kinds(channel.slot), "the standby's resolution")
        return list_outcomes(reader) == EXPECTED_OUTCOMES, EXPECTED_OUTCOMES, list_outcomes(reader)


run_check(check_events)
