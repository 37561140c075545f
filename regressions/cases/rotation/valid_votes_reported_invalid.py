"""A sealed voter that lacks a signature must not report the other voters' valid aborts as invalid files."""

from checks import require_true
from rotation_harness import Rotation, run_scenario


def check_error(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    rotation = Rotation(cluster, has_relay=False)
    rotation.generate_keys()

    def run_step(step, name):
        return cluster.try_command(f"rotation {step} --dir {name} {rotation.format_exchange(name)}")

    cluster.stop_process("node")
    require_true(run_step("drain", "node")[0] == 0, "no drain")
    # device4 publishes the last share points, and so signs first.
    for name in cluster.voters + cluster.voters[:5]:
        run_step("switch", name)
    others = [name for name in cluster.voters if name != "device4"]
    for name in others[:-1] if is_control else others:
        require_true(run_step("abort", name)[0] == 0, f"no abort on {name}")
    status, _, error = run_step("switch", "device4")
    is_correct = "invalid" not in error and (is_control or "a quorum has aborted it" in error)
    return is_correct, "no report of invalid files", f"status {status}: {error.strip()}"


run_scenario(check_error)
