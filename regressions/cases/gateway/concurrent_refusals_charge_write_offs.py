"""Concurrent UpdateRoutes calls with several write-offs each pass the dry run, and a refused one keeps some charges.

The limit admits three write-offs, and each of the two calls has two. A single one of the refused call must
fit afterward, also if it is the call's last.
--control: the calls are sequential.
"""

from concurrent.futures import ThreadPoolExecutor

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 9_000_000


def check_write_offs():
    def write_off_htlcs(channel, htlc_ids=(0, 1)):
        changes = [{"write_off_htlc": htlc_id} for htlc_id in htlc_ids]
        return gateway.wait_for_verdict("UpdateRoutes", slot=channel.slot, changes=changes)

    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_write_off_limit_sat=30000")
        pairs = [(GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)) for _ in range(2)]
        expiry = cluster.get_height() + 25
        for incoming, outgoing in pairs:
            for htlc_id in range(2):
                incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
                route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
                incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": htlc_id, "route": route}}])
                source = {"ticket": htlc_id, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
                outgoing.commit_updates(NODE, build_addition(AMOUNT_MSAT, expiry, bytes(32), **source))
        cluster.mine_blocks(25)
        cluster.wait_for_voters()
        channels = [incoming for incoming, _ in pairs]
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            statuses = list(executor.map(write_off_htlcs, channels))
        last_status = write_off_htlcs(channels[statuses[0] == "OK"], [1])
        actual, expected = [*sorted(statuses), last_status], ["FAILED_PRECONDITION", "OK", "OK"]
        return actual == expected, expected, actual


run_check(check_write_offs)
