"""`rotation drain --wait` must exit with 3 after five minutes without a manifest, and the node must resume.

No voter runs `rotation switch`. Once the command waits, its monotonic clock runs 60 times as fast.
In the control the clock keeps its rate, and the voters switch.
"""

import subprocess

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

PAUSE_TIMEOUT_S, CLOCK_RATE = 300, 60
SOURCE = f"""#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
static _Atomic long long start_ns;
int clock_gettime(clockid_t id, struct timespec *time) {{
    int result = syscall(SYS_clock_gettime, id, time);
    if (id != CLOCK_MONOTONIC || access(MARKER, F_OK) != 0) return result;
    long long now_ns = time->tv_sec * 1000000000LL + time->tv_nsec;
    if (start_ns == 0) start_ns = now_ns;
    now_ns = start_ns + (now_ns - start_ns) * {CLOCK_RATE};
    *time = (struct timespec){{now_ns / 1000000000, now_ns % 1000000000}};
    return result;
}}"""


def check_timeout(cluster, is_control):
    library, marker = cluster.directory / "clock.so", cluster.directory / "fast-clock"
    command = ["cc", "-shared", "-fPIC", f'-DMARKER="{marker}"', "-xc", "-", "-o", library]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    rotation = Rotation(cluster, has_relay=False)
    rotation.generate_keys()
    name = rotation.start_step("drain", "node", prefix=("env", f"LD_PRELOAD={library}"))
    require_true(retry_until(lambda: "Waiting for manifest.bin" in cluster.read_log(name), 60), "no drain")
    if is_control:
        rotation.wait_for_steps(rotation.prepare_switch())
    else:
        marker.touch()
    status = cluster.wait_for_exit(name, 60)
    outcome = None if status is None else peers.wait_for_forward(*channels, 60)
    last_line = cluster.read_last_line(name)
    has_reason = is_control or f"within a pause of {PAUSE_TIMEOUT_S}s" in last_line
    expected_status = 0 if is_control else 3
    return (
        status == expected_status and has_reason and outcome == "fulfilled",
        f"status {expected_status}, and a fulfilled forward",
        f"status {status} ({last_line}), forward: {outcome}",
    )


run_scenario(check_timeout)
