"""A restarted node must restore an evicted withdrawal, and give its input to no other.

With --control nothing is evicted.
"""

from deployment import run_check
from evicted_withdrawal_scenario import check_second_withdrawal

run_check(lambda cluster, is_control: check_second_withdrawal(cluster, "node", not is_control))
