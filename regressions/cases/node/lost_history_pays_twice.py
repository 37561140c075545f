"""After the loss of `data/payments`, an approval pays a hash again that was paid under the daily limit.

--control: the node restarts with its directory intact.
"""

import os
import shutil
import signal

from checks import require_true
from node_actions import PUSH_MSAT, allow_payments
from node_harness import run_node_command, run_scenario
from payment_harness import AMOUNT_MSAT, approve_payment, build_terms, run_payment
from wire_setup import get_summary, open_ready_channel


def check_payment(cluster, is_control):
    allow_payments(cluster)
    channel, preimage = open_ready_channel(cluster, PUSH_MSAT), os.urandom(32)
    status, output = run_payment(channel, preimage)
    require_true(status == 0, output)
    cluster.stop_last_process(signal.SIGKILL)
    stopped_status, _ = run_node_command(cluster, "pay", "--peer-id", channel.node_id.hex(), *build_terms(preimage))
    if not is_control:
        shutil.rmtree(cluster.node_directory / "data" / "payments")
    cluster.start_node()
    channel.reestablish_channel()
    status, output = run_payment(channel, preimage, "--approval", approve_payment(cluster, preimage))
    statuses = [stopped_status, status]
    paid_msat = PUSH_MSAT - get_summary(channel)["local_balance_msat"]
    if (paid_msat, statuses) == (AMOUNT_MSAT, [3, 0]) and preimage.hex() in output:
        return None
    return f"expected {AMOUNT_MSAT} msat paid and exit statuses [3, 0], got {paid_msat} msat and {statuses}: {output}"


run_scenario(check_payment)
