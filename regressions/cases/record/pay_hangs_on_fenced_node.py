"""A standby takes over while `pay` waits on the first node. Once the recipient has settled, `pay` must
exit with 0 or 3. --control: no failover."""

from checks import require_true
from deployment import retry_until
from proxied_deployment import ProxiedDeployment, run_test
from sim_peers import HOLD, Peers, format_recipient


def check_pay(is_control):
    cluster = ProxiedDeployment(limits="daily_spending_limit_sat = 1000000\n")
    cluster.start_all()
    peers = Peers(cluster, 1)
    [channel] = peers.open_channels([(0, 2_000_000, 1_000_000)])
    payment_id = peers.allocate_payment_id()
    arguments = format_recipient(0, payment_id, HOLD)
    cluster.spawn_process("pay", f"pay --dir node {arguments} --amount-msat 50000000")
    require_true(peers.wait_until_offered(payment_id), "the payment is offered")
    peers.wait_until_idle(channel)
    if not is_control:
        cluster.start_participant("standby")
        require_true(
            retry_until(lambda: cluster.try_node_call("get_info")["Ok"]["usable_channel_count"], 60),
            "the peer has moved to the standby",
        )
    peers.resolve_htlc(channel, payment_id)
    require_true(retry_until(lambda: ("outgoing", "fulfilled") in peers.changes[payment_id]), "the payment is settled")
    retry_until(lambda: not cluster.is_running("pay"), 100)
    status = cluster.processes["pay"].poll()
    return (
        status in (0, 3),
        f"expected exit status 0 or 3 within 100 s of the settlement; got "
        f"{'a running command' if status is None else status}",
    )


run_test(check_pay)
