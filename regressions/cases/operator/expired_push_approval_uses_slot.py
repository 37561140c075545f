"""`channel open` with an expired push approval consumes the reserved slot, so a new approval for it fails too.

With --control the approval is valid.
"""

import time

from deployment import run_check
from sim_peers import Peers

LIFETIME_S = 20


def check_open(cluster, is_control):
    cluster.start_funded(wallet_outputs=(30_000_000,))
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    peer_id = cluster.list_channels()[0]["peer_id"]
    act = f"push --slot {cluster.run_command('channel reserve --dir node').strip()} --amount-msat 30000000"
    command = f"channel open --dir node --peer-id {peer_id} --amount-sat 500000 --push-approval"
    statuses = []
    if not is_control:
        path = cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} {act}")
        time.sleep(LIFETIME_S + 1)
        statuses.append(cluster.run_logged(f"{command} {path}").status)
    statuses.append(cluster.run_logged(f"{command} {cluster.approve_admin_operation(act)}").status)
    cluster.run_logged("channel list --dir node")
    return statuses in ([1, 0], [0]), "exit status 1 if expired, then 0 with a new approval", f"{statuses}"


run_check(check_open)
