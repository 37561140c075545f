"""`status` must report that K devices are set to prune their history, because then none does.

With --control K-1 devices are.
"""

from deployment import retry_until, run_check


def check_status(cluster, is_control):
    for index in range(2 if is_control else 3):
        path = f"device{index}/config.toml"
        (cluster.directory / path).write_text("recent_history_count = 10000\n" + (cluster.directory / path).read_text())
    cluster.start_funded()
    assert retry_until(lambda: all(voter["history"] for voter in cluster.get_status()["voters"]))
    codes = [problem["code"] for problem in cluster.get_status()["problems"]]
    expected = [] if is_control else ["blocked_pruning"]
    return codes == expected, expected, codes


run_check(check_status)
