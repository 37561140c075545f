"""After the plan's destination is changed, `recover sweep` reports funds at an address that got none.

The first payout is still in the mempool when the new plan is approved.
With --control the first plan is approved and submitted, but never swept.
"""

import json

from deployment import DESTINATION, VOTERS, retry_until, run_check

NEW_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def list_unpaid_outputs(cluster, sweep_name):
    """Lists the outputs of the accounts whose spend in the mempool is not a payout of process `sweep_name`.

    Each account and each range of values has its own payout, so their number says nothing.
    """
    sweep_log = cluster.read_log(sweep_name)
    outputs = json.loads(cluster.run_command("wallet outputs --dir device0 --json"))
    return [output for output in outputs if f"txid={output['spending_txid']}" not in sweep_log]


def check_changed_destination(cluster, is_control):
    cluster.start_funded()
    cluster.stop_processes(["node"] + cluster.watchtowers + VOTERS[3:])
    cluster.freeze_devices([0, 1, 2])
    cluster.run_command(f"recover plan --dir rescue --destination {DESTINATION} --output old.proposal --yes")
    cluster.approve_proposal("old.proposal")
    cluster.run_command("approval submit --dir device0 old.proposal")
    if not is_control:
        cluster.spawn_process("old-sweep", "recover sweep --slot-count 0 --dir rescue --plan old.proposal")
        assert retry_until(lambda: not list_unpaid_outputs(cluster, "old-sweep"), 60)
        cluster.stop_processes(["old-sweep"])

    # docs/recovery.md, "The destination must change"
    cluster.run_command(f"recover plan --dir rescue --destination {NEW_DESTINATION} --output new.proposal --yes")
    cluster.approve_proposal("new.proposal")
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan new.proposal")
    retry_until(lambda: not list_unpaid_outputs(cluster, "sweep"), 60)
    status = cluster.mine_until_exit("sweep", 40, 0.5)
    last_line = cluster.read_log("sweep").splitlines()[-1]
    old_sat, new_sat = cluster.get_balance(DESTINATION), cluster.get_balance(NEW_DESTINATION)
    return (
        status == 0 and old_sat == 0 and f"{NEW_DESTINATION} has received {new_sat} sat" in last_line,
        "funds at the destination that `sweep` reports",
        f"exit status {status}, {last_line!r}, {new_sat} sat there and {old_sat} sat at the replaced destination",
    )


run_check(check_changed_destination)
