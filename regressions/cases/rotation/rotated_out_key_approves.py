"""The key of a device that a rotation has replaced must not count toward an approval.

Two consoles approve a withdrawal, device4 is replaced, and its old directory then adds the third signature.
--control: the withdrawal is proposed, and gets its two approvals, after the rotation.
"""

from case_result import print_log
from deployment import DESTINATION
from rotation_harness import Rotation, run_scenario

ACT = f"withdrawal --address {DESTINATION} --amount-sat 15000000"


def check_old_key(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    file_name = None if is_control else cluster.approve_admin_operation(ACT, devices=(0, 1))
    rotation = Rotation(cluster, replaced=["device4"]).run_all_steps()
    cluster.wait_until_ready()
    file_name = file_name or cluster.approve_admin_operation(ACT, devices=(0, 1))
    withdraw = f"wallet withdraw --dir node --approval {file_name}"
    print_log("with two approvals:", cluster.try_command(withdraw))
    print_log(
        "old key:", cluster.try_command(f"approval approve --dir device4-before-{rotation.name} --yes {file_name}")
    )
    status, output, error = cluster.try_command(withdraw)
    print_log("with the old key's approval:", status, output, error)
    cluster.generate_blocks(3)
    paid_sat = cluster.get_balance(DESTINATION)
    return paid_sat == 0, "a refused withdrawal", f"exit status {status}, and {paid_sat} sat at the destination"


run_scenario(check_old_key)
