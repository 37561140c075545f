"""`status` has no lag and no copy progress for a voter that dials out.

--control: the voter listens.
"""

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario


def check_status(cluster, is_control):
    cluster.set_up(slot_pool_size=4, dialing_voters=[] if is_control else ["device0"])
    cluster.start_all()
    require_true(retry_until(lambda: cluster.get_status()["update_margin"] == 2), "a voter is not healthy")

    def read_figures():
        voter = cluster.get_status()["voters"][0]
        return voter["lag_step_count"], (voter["history"] or {}).get("missing_count")

    is_correct = retry_until(lambda: read_figures() == (0, 0), 10)
    return bool(is_correct), "a lag of 0 and no secret to copy", read_figures()


run_scenario(check_status)
