"""The remedy of `conflicting_settings` must work in the state that prints it.

Two devices have an expired `suspend`, and a third is down. With --control no voter records the `suspend`.
"""

import time

from deployment import VOTERS, retry_until, run_check

LIFETIME_S = 20


def check_remedy(cluster, is_control):
    cluster.start_funded()
    clients = ["node"] + cluster.watchtowers
    cluster.stop_processes(clients)
    path = cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} suspend")
    expired_at_s = time.time() + LIFETIME_S
    cluster.stop_processes(VOTERS[2:])
    assert is_control or cluster.run_logged(f"approval submit --dir operator {path}").status == 3
    time.sleep(max(0, expired_at_s - time.time()))
    cluster.start_participants(VOTERS[2:] + clients)
    assert retry_until(lambda: cluster.get_status()["can_forward"] == "yes", 60, 1)
    cluster.stop_processes(["device2"])
    assert is_control or retry_until(lambda: "conflicting_settings" in str(cluster.get_status()["problems"]), 60, 0.5)
    text = cluster.run_logged("status --dir node").stdout

    acts = ["suspend", "resume"] if "propose and approve the same change" in text else []
    for index, act in enumerate([*acts, "limits max_dust_exposure_sat=26000"]):
        if error := submit_amendment(cluster, f"remedy{index}.proposal", act):
            return False, "exit status 0", error
    can_forward = retry_until(lambda: cluster.get_status()["can_forward"] == "yes", 60, 0.5)
    return bool(can_forward), "can_forward is yes", str(cluster.get_status()["problems"])


def submit_amendment(cluster, path, act):
    """Proposes, approves and submits `act`. Returns the first command's error, or None if all succeed."""
    commands = [f"approval propose --dir operator --output {path} {act}"]
    commands += [f"approval approve --dir device{index} {path} --yes" for index in (3, 4, 0)]
    commands += [f"approval submit --dir operator {path}"]
    for command in commands:
        result = cluster.run_logged(command)
        if result.status != 0:
            return f"{result.status} from `{command}`: {result.stderr.strip()}"
    return None


run_check(check_remedy)
