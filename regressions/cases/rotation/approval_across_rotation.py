"""`approval approve` must not report success, and then leave a proposal file that no command accepts."""

from rotation_harness import Rotation, run_scenario

EXPECTED_FAILURE = r"approve exited with 0 .*submit with 1 .*does not verify"


def check_approval_across_rotation(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    file_name = cluster.approve_act("limits daily_spending_limit_sat=5000", devices=(0, 1))
    if not is_control:
        Rotation(cluster).run_all_steps()
        cluster.wait_until_ready()

    # A console may refuse the file, or discard the old approvals, which devices 0 and 1 then repeat.
    approve_status, output, _ = cluster.run_command(f"approval approve --dir device2 --yes {file_name}")
    for index in (0, 1):
        cluster.run_command(f"approval approve --dir device{index} --yes {file_name}")
    submit_status, _, error = cluster.run_command(f"approval submit --dir operator {file_name}")
    last_line = (output.strip().splitlines() or [""])[-1]
    actual = f"approve exited with {approve_status} ({last_line}), submit with {submit_status} ({error.strip()})"
    return approve_status == 1 or submit_status == 0, "`approve` refuses the file, or `submit` accepts it", actual


run_scenario(check_approval_across_rotation)
