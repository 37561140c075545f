"""An approved payment that has timed out on chain is refused as "paid or in flight", even with a new approval.

With --control the peer fails the payment off chain instead.
"""

import time

from deployment import retry_until, run_check
from sim_peers import FAIL, HOLD, Peers

AMOUNT_SAT = 100_000
LIFETIME_S = 20


def check_retry(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    incoming, first, second = peers.open_channels(
        [(0, 4_000_000, 0), (1, 4_000_000, 2_000_000), (1, 4_000_000, 1_000_000)]
    )
    invoice = peers.create_invoice(incoming, first)
    act = f"payment --payment-hash {invoice[1]} --amount-msat {AMOUNT_SAT * 1000}"
    command = peers.build_pay_command(first, invoice, AMOUNT_SAT, FAIL if is_control else HOLD)
    attempt = cluster.spawn_process(
        "pay", f"{command} --approval " + str(cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} {act}"))
    )
    expiry_time = time.time() + LIFETIME_S
    assert retry_until(lambda: peers.changes[invoice[0]])
    # The held HTLC expires, so the node closes its channel and times it out.
    cluster.mine_until_exit("pay", 200, 0.2)
    assert attempt.wait(30) == 1
    assert ("outgoing", "fulfilled") not in peers.changes[invoice[0]]
    time.sleep(max(2, expiry_time + 2 - time.time()))
    assert cluster.wait_until_healthy() and second in peers.usable
    command = peers.build_pay_command(second, invoice, AMOUNT_SAT)
    result = cluster.run_logged(f"{command} --approval {cluster.approve_admin_operation(act)}")
    return (
        result.status == 0,
        "exit status 0 for the retry with a new approval",
        f"exit status {result.status} ({result.stderr.strip()!r})",
    )


run_check(check_retry)
