"""After a failover, the node must restore an evicted withdrawal of the other host, and give its input to no other.

With --control nothing is evicted.
"""

from deployment import run_check
from evicted_withdrawal_scenario import check_second_withdrawal

run_check(lambda cluster, is_control: check_second_withdrawal(cluster, "node1", not is_control))
