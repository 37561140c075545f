"""After a failover, a second withdrawal takes the input of an evicted one, for which the command has exited with 0.

With --control nothing is evicted.
"""

from deployment import run_check
from evicted_withdrawal_scenario import check_second_withdrawal

EXPECTED_FAILURE = r"second_status=0, paid_sat=600000"

run_check(lambda cluster, is_control: check_second_withdrawal(cluster, "node1", not is_control))
