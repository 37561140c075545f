"""The tutorial's `forward` in `sim-console` must succeed after the first example of docs/accounting.md.

With --control no fee is set.
"""

import os
import subprocess

from deployment import run_check

COMMANDS = "open 0 1000000\nopen 1 1000000 500000\nforward 0 1 20000000\n"


def check_forward(cluster, is_control):
    cluster.start_funded()
    if not is_control:
        cluster.run_command("fees set --dir node --base-msat 1000 --proportional-ppm 250")
    process = subprocess.run(
        [cluster.binary, "sim-console", "--dir", "node"],
        cwd=cluster.directory,
        env=os.environ | cluster.environment,
        input=COMMANDS,
        capture_output=True,
        text=True,
        timeout=120,
    )
    last_line = (process.stdout + process.stderr).splitlines()[-1]
    expected = "channel 0: payment 0 fulfilled"
    return expected in process.stdout, repr(expected), repr(last_line)


run_check(check_forward)
