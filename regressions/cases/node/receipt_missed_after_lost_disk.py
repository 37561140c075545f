"""After one voter has lost its disk, a standby misses a stored receipt: it fails one part and fulfills the other.

Both witnesses miss the receipt, and only device0 gets the release. device1 is then wiped and rebuilt. Paused voters fix
the standby's quorums, as in partial_invoice_after_partition.
--control: device1 restarts with its disk.
"""

import os
import select
import shutil
import signal
from contextlib import ExitStack

from checks import require_true, wait_until
from multi_part_harness import (
    describe_partial_settlement,
    list_watchtower_pids,
    pause_processes,
    prepare_standby,
    settle_part,
    start_host,
)
from node_harness import run_scenario
from receipt_harness import interrupt_release

AMOUNTS_MSAT = [490_000_000, 10_000_000]


def check_invoice(cluster, is_control):
    standby, pids = prepare_standby(cluster), cluster.voter_pids
    watchtower_pause = ExitStack()

    def pause_watchtowers(*_):
        watchtower_pause.enter_context(pause_processes(list_watchtower_pids(cluster)))

    large, small, _ = interrupt_release(cluster, AMOUNTS_MSAT, 200, 5, 1, pause_watchtowers)
    with pause_processes(pids[:1]):
        watchtower_pause.close()
        cluster.stop_last_process(signal.SIGKILL)
        # A pidfd is readable once every thread has exited, and so has released the store's lock.
        descriptor = os.pidfd_open(pids[1])
        os.kill(pids[1], signal.SIGKILL)
        require_true(select.select([descriptor], [], [], 60)[0], "device1 has not exited")
        if not is_control:
            shutil.rmtree(cluster.directory / "device1/data")
        cluster.start_process("voter", "--dir", cluster.directory / "device1")
        wait_until(lambda: "caught up" in (cluster.directory / "voter.log").read_text(), "the start of device1")
        with pause_processes(pids[4:5]):
            start_host(cluster, standby)
            require_true(settle_part(large, 60), "the standby left the large part unsettled")
    with pause_processes(pids[-2:]):
        cluster.restart_node()
        require_true(settle_part(small, 60), "the standby left the small part unsettled")
    return describe_partial_settlement([large, small], AMOUNTS_MSAT)


run_scenario(check_invoice)
