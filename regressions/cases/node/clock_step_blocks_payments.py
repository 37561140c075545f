"""A payment must succeed once the voters' clocks have returned from a forward step of 25 hours.

One payment precedes the step, and a payment and a `channel open` are attempted during it.
In the control no clock steps.
"""

import os
import subprocess
import time

from checks import CheckError, wait_until
from node_actions import allow_payments, start_command
from node_harness import send_failure
from onchain_harness import open_channels, run_check
from payment_harness import start_payment
from peer import NODE, PEER
from taproot import hash_bytes
from wire_channel import ERROR, OPEN_CHANNEL
from wire_htlcs import process_messages, process_until_idle, send_fulfillment

OFFSET_S = 25 * 3600
SOURCE = f"""#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *time) {{
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME && access(MARKER, F_OK) == 0) time->tv_sec += {OFFSET_S};
    return result;
}}"""


def run_payment(channel, preimage):
    """Returns the exit status and output of `pay`. The peer fails each HTLC with another hash, such as a probe."""

    def answer_and_poll():
        process_messages(channel, 0.1)
        htlc_id, offers = len(channel.peer.parties[PEER].updates), channel.peer.parties[NODE].updates
        if htlc_id < len(offers):
            process_until_idle(channel)
            if offers[htlc_id]["add"]["payment_hash"] == hash_bytes(preimage):
                send_fulfillment(channel, htlc_id, preimage)
            else:
                send_failure(channel, htlc_id)
            channel.send_commitment()
            process_until_idle(channel)
        return process.poll() is not None and len(channel.peer.parties[PEER].updates) == len(offers)

    with start_payment(channel, preimage) as process:
        wait_until(answer_and_poll, "the exit of pay", 60)
        return process.returncode, " ".join(process.communicate()[0].split())


def check_payment(cluster, is_control):
    library, marker = cluster.directory / "clock.so", cluster.directory / "clock-step"
    command = ["cc", "-shared", "-fPIC", f'-DMARKER="{marker}"', "-xc", "-", "-o", library]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    for name in list(cluster.config["voters"])[:4]:
        cluster.kill_participant(name)
        cluster.start_participant(name)
    del os.environ["LD_PRELOAD"]
    cluster.wait_for_voters()
    cluster.start_node()
    allow_payments(cluster)
    (channel,) = open_channels(cluster, [400_000_000])
    result = run_payment(channel, os.urandom(32))
    if result[0] != 0:
        raise CheckError(f"expected exit status 0 for the payment before the step, got {result}")

    def wait_for_clocks():
        time.sleep(3)
        cluster.wait_for_voters()
        channel.reestablish_channel()

    if not is_control:
        marker.touch()
    wait_for_clocks()
    run_payment(channel, os.urandom(32))
    with start_command(
        cluster, "channel", "open", "--peer-id", channel.node_id.hex(), "--amount-sat", 100_000
    ) as process:
        temporary_id = channel.expect_message(OPEN_CHANNEL)[32:64]
        channel.send_message(ERROR, temporary_id, bytes(2))
        process.wait(30)
    marker.unlink(missing_ok=True)
    wait_for_clocks()
    result = run_payment(channel, os.urandom(32))
    return result[0] == 0, "exit status 0 for the payment after the step", result


run_check(check_payment)
