"""A withdrawn step whose call got FAILED_PRECONDITION must not be certified after a relaxed limit and a restart.

With --control the step is not in flight during the first amendment.
"""

from overtaken_step_harness import run_fixture
from proxied_deployment import run_test


def check_refusal_is_final(is_control):
    with run_fixture() as fixture:
        fixture.obtain_refusal(is_in_flight=not is_control)
        numbers = [fixture.channel.call_slot("GetChannel").next_counterparty_commitment_number]
        fixture.amend_max_feerate(25_000)
        fixture.cluster.restart_gateway()
        numbers.append(fixture.channel.call_slot("GetChannel").next_counterparty_commitment_number)
        return numbers == [1, 1], f"expected: next_counterparty_commitment_number [1, 1]; got: {numbers}"


run_test(check_refusal_is_final)
