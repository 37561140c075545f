"""`wallet withdraw` exits with 0 although another confirmed transaction has spent one part's inputs.

A channel is funded between the approval of `withdrawal --all` and its use.
With --control no channel is funded.
"""

from deployment import DESTINATION, run_check
from sim_peers import Peers

WALLET_SAT, RESERVE_SAT, MAX_FEE_SAT = 30_000_000, 1_000_000, 10_000


def check_withdrawal(cluster, is_control):
    cluster.start_funded(wallet_outputs=(WALLET_SAT,), reserve_outputs=(RESERVE_SAT,))
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    path = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all")
    if not is_control:
        peer_id = cluster.list_channels()[0]["peer_id"]
        cluster.run_command(f"channel open --dir node --peer-id {peer_id} --amount-sat 500000")
    cluster.generate_blocks(3, 1, 0.3)
    result = cluster.run_logged(f"wallet withdraw --dir node --approval {path}")
    cluster.generate_blocks(3)
    paid_sat, approved_sat = cluster.get_balance(DESTINATION), WALLET_SAT + RESERVE_SAT
    assert result.status == 0 or not is_control
    return (
        result.status != 0 or paid_sat >= approved_sat - MAX_FEE_SAT,
        f"exit status 0 only if the destination gets the approved {approved_sat} sat less fees",
        f"exit status {result.status}, {paid_sat} sat at the destination, "
        f"{cluster.get_balance(cluster.wallet_address)} sat "
        "in the wallet",
    )


run_check(check_withdrawal)
