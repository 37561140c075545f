"""With three lagging voters, one fee from the reserve makes every later forward hang.

--stopped: two voters are stopped instead, and only one witness lags. The control has one fault less.
"""

import subprocess
import sys
import time

from checks import wait_until
from ledger_faults import FaultyLedger
from node_actions import get_funding_spend
from onchain_harness import NODE, open_channels, run_check
from wire_htlcs import get_removal, process_messages, request_forward

LAG_BLOCKS = 4
AMOUNT_MSAT = 100_000_000


def is_forward_offered(channel):
    """Ignores the probe of a replaced commitment."""
    updates = channel.peer.parties[NODE].updates
    return any(int(update["add"]["amount_msat"]) == AMOUNT_MSAT for update in updates if "add" in update)


def check_forward(cluster, is_control):
    names = ["witness0", "witness1", "device4"][: 2 if is_control else 3]
    stopped_names = names[1:] if "--stopped" in sys.argv else []
    ledgers = [FaultyLedger(cluster, name) for name in names if name not in stopped_names]
    cluster.start_node()
    incoming, outgoing, closing = open_channels(cluster, [0, 900_000_000, 400_000_000])
    closing.socket.close()
    arguments = ["channel", "close", "--force", "--timeout-s", "2", "--dir", str(cluster.node_directory)]
    subprocess.run([cluster.binary, *arguments, closing.channel_id.hex()], capture_output=True)
    cluster.mine_and_wait(0 if get_funding_spend(closing) else 1)
    wait_until(lambda: get_funding_spend(closing), "a close that the reserve pays for")
    for ledger in ledgers:
        ledger.fix_tip(cluster.get_height())
    for name in stopped_names:
        cluster.kill_participant(name)
    cluster.call_ledger("simmine", LAG_BLOCKS)
    time.sleep(4)
    request_forward(incoming, outgoing, AMOUNT_MSAT, cluster.get_height() + 100)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and not (is_forward_offered(outgoing) or get_removal(incoming, 0)):
        process_messages(outgoing, 1)
        process_messages(incoming, 1)
    is_offered, status = is_forward_offered(outgoing), cluster.get_status()
    is_reported = any(problem["code"] == "stale_voters" for problem in status["problems"])
    return (
        is_offered or (not is_control and get_removal(incoming, 0) == "fail" and is_reported),
        "a forward on two other channels is offered, or failed back while `status` reports stale_voters",
        f"offered {is_offered} and removal {get_removal(incoming, 0)}, "
        f"with can_forward {status['can_forward']}, "
        f"problems {status['problems']}, update_margin {status['update_margin']}",
    )


run_check(check_forward)
