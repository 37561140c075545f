"""`setup init` must be repeatable after an interruption, and then leave a voter with a store.

The command is interrupted while the relay is down. With --kill it is instead killed when it creates `data`.
With --control it is not interrupted, or with --kill it is killed before the key file is written.
"""

import signal
import subprocess
import sys

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>

int mkdir(const char *path, mode_t mode) {
    if (strcmp(basename(path), DIRECTORY_NAME) == 0) raise(SIGKILL);
    return mkdirat(AT_FDCWD, path, mode);
}
"""


def check_repetition(cluster, is_control):
    has_relay, relay_address = "--kill" not in sys.argv, cluster.allocate_address()
    command = (
        f"setup init --dir device0 --name device0 --exchange public --address {cluster.allocate_address()} "
        f"--ledger-url http://{cluster.allocate_address()} --no-passphrase "
        f"{f'--relay {relay_address}' if has_relay else ''}"
    )
    if has_relay and not is_control:
        cluster.spawn_process("init", command)
        require_true(
            retry_until(lambda: "retrying" in cluster.read_log("init")), "`setup init` does not wait for the relay"
        )
        cluster.stop_process("init", signal.SIGTERM)
    elif not has_relay:
        library_path = f"{cluster.directory}/killing_mkdir.so"
        definition = f'-DDIRECTORY_NAME="{"public" if is_control else "data"}"'
        compiler_command = ["cc", "-shared", "-fPIC", definition, "-o", library_path, "-x", "c", "-"]
        subprocess.run(compiler_command, input=LIBRARY_SOURCE, text=True, check=True)
        cluster.spawn_process("init", command, prefix=["env", f"LD_PRELOAD={library_path}"])
        require_true(cluster.wait_for_exit("init") == -signal.SIGKILL, "`setup init` was not killed at its mkdir")
    if has_relay:
        cluster.spawn_process("relay", f"setup relay --exchange relay --listen {relay_address}")
    status, _, error = cluster.run_logged(command)
    has_store = (cluster.directory / "device0/data/store").exists()
    return (
        status == 0 and has_store,
        "the repeated `setup init` exits with 0, and the voter has a store",
        f"exit status {status}, has_store={has_store}: {error.strip()}",
    )


run_scenario(check_repetition)
