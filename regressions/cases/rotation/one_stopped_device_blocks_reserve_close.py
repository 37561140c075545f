"""Without witnesses, one stopped device keeps the reserve from paying for a close, although no HTLC is in flight.

The wallet is empty, and there are two watchtowers. The table still has the allowance of the last settled forward.
`--control` omits that forward.
"""

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario
from sim_peers import Peers


def add_watchtower(cluster):
    cluster.initialize_participant("watchtower1", "watchtower1", "--exchange added")
    cluster.run_command(
        f"setup join --dir watchtower1 --manifest public/manifest.bin --fingerprint {cluster.fingerprint}"
    )
    proposal = cluster.approve_admin_operation("watchtowers --add added/watchtower1.identity")
    cluster.run_command(f"approval submit --dir operator {proposal}")
    cluster.start_participant("watchtower1")


def check_close(cluster, is_control):
    cluster.fund_address = lambda *arguments: None
    cluster.set_up(witness_count=0)
    del cluster.fund_address
    cluster.fund_address(cluster.reserve_address, 2_000_000, 10)
    cluster.start_all()
    add_watchtower(cluster)
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([0, 1])
    if not is_control:
        require_true(peers.wait_for_forward(incoming, outgoing) == "fulfilled", "no fulfilled forward")
    for channel in (incoming, outgoing):
        require_true(retry_until(lambda channel=channel: peers.get_snapshot(channel)["is_idle"]), "no idle channel")
    peers.process.kill()
    cluster.stop_process("device4")
    status, output, error = cluster.try_command(f"channel close --force --timeout-s 10 --dir node {outgoing.hex()}")
    for _ in range(30):
        if peers.is_funding_spent(outgoing):
            break
        cluster.generate_blocks(5, 5, 1)
    is_closed = peers.is_funding_spent(outgoing)
    return (
        is_closed,
        "the reserve pays for the force close within 150 blocks",
        f"closed {is_closed}, with {cluster.get_balance(cluster.reserve_address)} in the reserve; "
        f"channel close exited with {status}: {' '.join((output + error).split())}",
    )


run_scenario(check_close)
