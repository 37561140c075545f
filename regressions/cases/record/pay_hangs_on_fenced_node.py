"""A standby takes over while `pay` waits on the first node. Once the recipient has settled, `pay` must
exit with 0 or 3. --control: no failover."""

import time

from proxied_deployment import (
    HOLD,
    Cluster,
    Peers,
    require_value,
    run_test,
    wait_until,
)


def check_pay(is_control):
    cluster = Cluster(limits="daily_spending_limit_sat = 1000000\n")
    cluster.start_all()
    peers = Peers(cluster, 1)
    [channel] = peers.open_channels([(0, 2_000_000, 1_000_000)])
    payment_id, _, arguments = peers.create_invoice(0, HOLD)
    cluster.start_process("pay", f"pay --dir node {arguments} --amount-msat 50000000")
    require_value(peers.wait_offered(payment_id), "the payment is offered")
    time.sleep(2)
    if not is_control:
        cluster.start_participant("standby")
        require_value(
            wait_until(lambda: cluster.call_node("get_info")["Ok"]["usable_channel_count"], 60),
            "the peer has moved to the standby",
        )
    peers.resolve_htlc(channel, payment_id)
    require_value(wait_until(lambda: ("out", "fulfilled") in peers.changes[payment_id]), "the payment is settled")
    wait_until(lambda: not cluster.is_running("pay"), 100)
    status = cluster.processes["pay"].poll()
    return (
        status in (0, 3),
        f"expected exit status 0 or 3 within 100 s of the settlement; got "
        f"{'a running command' if status is None else status}",
    )


run_test(check_pay)
