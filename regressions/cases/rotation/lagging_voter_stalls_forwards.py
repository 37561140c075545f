"""Without witnesses, one device whose bitcoind is down stalls each new forward.

`--witnesses`: the default roster, in which one device is stopped and both witnesses have no bitcoind.
`--control` leaves the ledger's address unchanged.
"""

import sys

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario
from sim_peers import Peers


def check_forward(cluster, is_control):
    has_witnesses = "--witnesses" in sys.argv
    cluster.set_up(witness_count=2 if has_witnesses else 0)
    cluster.start_all()
    peers = Peers(cluster, 3)
    first, second, third = peers.open_channels([0, 1, 2])
    expiry_height = cluster.get_height() + 30
    held_id = peers.hold_forward(second, third, expiry_height=expiry_height)
    # The harness has reserved this port, and nothing listens on it.
    stopped_ledger_url = cluster.ledger_url if is_control else f"http://{cluster.allocate_address()}"
    for name in ["witness0", "witness1"] if has_witnesses else ["device4"]:
        cluster.stop_process(name)
        path = cluster.directory / name / "config.toml"
        path.write_text(path.read_text().replace(cluster.ledger_url, stopped_ledger_url))
        cluster.start_participant(name)
    if has_witnesses:
        cluster.stop_process("device4")

    # A trimmed HTLC needs no allowance, so it shows that an update quorum votes.
    def forward_trimmed_htlc():
        return peers.wait_for_outcome(peers.send_forward(first, second, 100)) == "fulfilled"

    require_true(retry_until(forward_trimmed_htlc, 60), f"no update quorum: {peers.outcomes}")
    outcome = peers.wait_for_outcome(peers.send_forward(first, second), 30)
    peers.resolve_htlc(third, held_id)
    held_outcome = peers.wait_for_outcome(held_id, 30)
    status = cluster.get_status()
    print_log(status["can_forward"], status["problems"], peers.disconnect_count)
    cluster.generate_blocks(expiry_height + 45 - cluster.get_height(), 4, 0.7)
    is_closed = peers.is_funding_spent(second)
    return (
        (outcome == "fulfilled" or (outcome == "failed" and not is_control))
        and held_outcome == "fulfilled"
        and not is_closed,
        "a forward without a confirmation is failed back, an earlier one is fulfilled, and their channel stays open",
        f"new forward {outcome}, earlier forward {held_outcome}, force closed {is_closed}, "
        f"with can_forward {status['can_forward']} and update_margin {status['update_margin']}",
    )


run_scenario(check_forward)
