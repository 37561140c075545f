"""`approval submit` exits with 1, "will not take effect later", for an amendment that four voters have recorded.

The repetition comes after the proposal's expiry. With --control it comes before.
"""

import time

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario

LIFETIME_S = 20
STOPPED_VOTERS = ["device4", "witness0", "witness1"]


def check_submission(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    for name in STOPPED_VOTERS:
        cluster.stop_process(name)
    file_name = cluster.approve_admin_operation(f"--expires-in-s {600 if is_control else LIFETIME_S} suspend")
    submit = f"approval submit --dir operator {file_name}"
    require_true(cluster.run_logged(submit)[0] == 3, "the first submission is not pending")
    time.sleep(LIFETIME_S + 1)
    status, _, error = cluster.run_logged(submit)
    for name in STOPPED_VOTERS:
        cluster.start_participant(name)

    def get_summary():
        return cluster.run_command("status --dir node").splitlines()[0]

    require_true(retry_until(lambda: "suspend" in get_summary().lower(), 30, 1), "the amendment did not take effect")
    return (
        status == 3,
        "exit status 3 while four voters have the amendment",
        f"exit status {status} ({error.strip()[:70]}), and then: {get_summary()}",
    )


run_scenario(check_submission)
