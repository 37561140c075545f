"""`history` must exit with 2, as for other invalid arguments, if --until is not later than --from.

In the control it is later.
"""

from node_harness import run_node_command, run_scenario


def check_status(cluster, is_control):
    until, expected_status = ("2027-01-03", 0) if is_control else ("2027-01-02", 2)
    status, output = run_node_command(cluster, "history", "--from", "2027-01-02", "--until", until)
    return None if status == expected_status else f"expected exit status {expected_status}, got {status}: {output}"


run_scenario(check_status)
