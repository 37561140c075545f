"""`status` must not report that the cluster can close while its voters are sealed and refuse every close."""

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario, seal_all_but_last
from sim_peers import Peers


def check_status_of_sealed_voters(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels(range(2))
    peers.hold_forward(incoming, outgoing, 100_000, cluster.get_height() + 30)
    rotation = Rotation(cluster)
    rotation.generate_keys()
    if not is_control:
        seal_all_but_last(rotation)

    def count_started_voters():
        states = [voter["state"] for voter in cluster.get_status("operator")["voters"]]
        return sum(state in ("ready", "sealed") for state in states)

    require_true(retry_until(lambda: count_started_voters() >= 6, 90, 0.5), "the voters did not resume")
    reports = [cluster.get_status(directory) for directory in ("node", "operator")]
    print_log(cluster.try_command("status --dir operator")[1])

    # The HTLC expires. The node closes 2 blocks later, and a watchtower 4.
    cluster.generate_blocks(36, 4)
    is_closed = bool(retry_until(lambda: cluster.generate_blocks(1) or peers.is_funding_spent(outgoing), 40, 4))
    claims = [(report["can_close"], report["close_margin"], report["healthy_voter_count"]) for report in reports]
    is_correct = all((can_close != "no") == is_closed for can_close, _, _ in claims)
    expected = "`status` reports can_close=no exactly if the expired HTLC's channel stays open"
    return is_correct, expected, f"is_closed={is_closed}, (can_close, close_margin, healthy_voter_count)={claims}"


run_scenario(check_status_of_sealed_voters)
