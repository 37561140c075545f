"""`wallet withdraw` fails with the node stopped if three devices dial out, although all seven voters are healthy.

With --control only two devices dial out.
"""

import signal

from checks import require_true
from deployment import DESTINATION, retry_until
from rotation_harness import run_scenario


def check_withdrawal(cluster, is_control):
    cluster.set_up(slot_pool_size=4, dialing_voters=["device0", "device1", "device2"][: 2 if is_control else 3])
    cluster.start_all()
    require_true(retry_until(lambda: cluster.get_status()["update_margin"] == 2), "a voter is not healthy")
    file_name = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --amount-sat 100000")
    cluster.stop_process("node", signal.SIGTERM)
    results = [cluster.run_logged(f"wallet withdraw --dir node --approval {file_name}") for _ in range(2)]
    cluster.generate_blocks(1)
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        paid_sat == 100_000,
        "100000 sat are paid with the node stopped",
        f"{paid_sat} sat, exit statuses {[status for status, _, _ in results]}: "
        f"{results[-1][2].strip().splitlines()[-1]}",
    )


run_scenario(check_withdrawal)
