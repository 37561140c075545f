"""Control of processes that are not children of the script."""

import os
import select
import signal


def kill_and_wait(pid: int) -> None:
    """Sends SIGKILL, and waits until every thread has exited, and so has released the store's lock."""
    with open(os.pidfd_open(pid)) as descriptor:
        os.kill(pid, signal.SIGKILL)
        select.select([descriptor], [], [])
