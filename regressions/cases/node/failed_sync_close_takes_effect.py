"""After a failed `fsync` of its log, the node must exit, and `channel close --force` must report a pending result.

The record is in the file, so the restarted node can close the channel. The control has no fault.
--mutual: `channel close` replaces `channel close --force`.
"""

import subprocess
import sys

from deployment import retry_until, run_check
from sim_peers import Peers

# While the file `fault` exists, syncs of the step log fail.
LIBRARY_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "data/client/") && access("fault", F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check_close(cluster, is_control):
    library_path = f"{cluster.directory}/failing_sync.so"
    command = ["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.environment["LD_PRELOAD"] = library_path
    cluster.start_funded()
    (channel,) = Peers(cluster, 1).open_channels([(0, 4_000_000, 2_000_000)])

    if not is_control:
        (cluster.directory / "fault").write_text("")
    options = "" if "--mutual" in sys.argv else "--force"
    status = cluster.run_logged(f"channel close --dir node {channel.hex()} {options}").status
    if is_control:
        return status == 0, "exit status 0", f"exit status {status}"
    has_exited = bool(retry_until(lambda: cluster.processes["node"].poll() is not None))
    is_correct, got = has_exited and status == 3, f"has_exited={has_exited}, exit status {status}"
    if has_exited and status == 1:
        # A deferred write can stop the node before the command connects.
        cluster.environment.pop("LD_PRELOAD")
        cluster.start_participants(["node"])
        assert cluster.wait_until_healthy(), "the node did not restart"
        is_correct = not retry_until(lambda: cluster.list_channels()[0]["phase"] != "ready", 10, 0.5)
        got += f", is_open={is_correct}"
    return is_correct, "an exit of the node, and exit status 3, or 1 with an open channel", got


run_check(check_close)
