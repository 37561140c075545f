"""The devices restart with clocks 20 s behind, and then deny the signature of an evicted withdrawal.

`wallet withdraw` exits with 1, and a miner confirms the transaction.
--control: they restart with correct clocks.
"""

import subprocess
import time

from checks import require_true
from deployment import DESTINATION
from rotation_harness import run_scenario

OFFSET_S = 20
SOURCE = f"""#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *time) {{
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec -= {OFFSET_S};
    return result;
}}"""


def check_withdrawal(cluster, is_control):
    library = cluster.directory / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, text=True, check=True)
    cluster.set_up()
    cluster.start_all()
    time.sleep(3)
    command = "wallet withdraw --dir node --approval "
    command += str(cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --amount-sat 700000"))
    txid = cluster.run_command(command).strip()
    transaction = cluster.call_ledger("getrawtransaction", txid)
    error = {"code": -26, "message": "mempool min fee not met"}
    cluster.call_ledger("simsetbehavior", {"errors": {"submitpackage": error, "sendrawtransaction": error}})
    cluster.call_ledger("simevict", txid)
    for name in cluster.voters[:5]:
        cluster.stop_process(name)
        cluster.spawn_process(
            name, f"voter --dir {name}", prefix=() if is_control else ("env", f"LD_PRELOAD={library}")
        )
    time.sleep(OFFSET_S + 2)
    require_true(cluster.wait_until_ready(), "the cluster did not restart")
    status, _, output = cluster.try_command(command)
    cluster.call_ledger("simminetransactions", [transaction])
    got = f"exit status {status}, and {cluster.get_balance(DESTINATION)} sat paid: {output.strip()}"
    return status == 3, "exit status 3", got


run_scenario(check_withdrawal)
