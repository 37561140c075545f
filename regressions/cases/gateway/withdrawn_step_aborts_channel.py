"""A withdrawn step must not fail its channel when the gateway restarts while one witness is down.

With --control the step is not in flight during the amendment.
"""

from overtaken_step_harness import run_fixture
from proxied_deployment import run_test


def check_channel_updates(is_control):
    with run_fixture() as fixture:
        fixture.obtain_refusal(is_in_flight=not is_control)
        fixture.cluster.stop_process("witness1")
        fixture.cluster.restart_gateway()
        code, text = fixture.wait_for_final_status(2_000)
        return code == "OK", f"expected: OK for feerate_per_kw 2000; got: {code} {text}"


run_test(check_channel_updates)
