"""A step for which all 7 voters have voted must survive an amendment and a restart of the cluster.

With --control the new `max_feerate_per_kw` still allows the step.
"""

from overtaken_step_harness import FEERATE_PER_KW, run_fixture
from proxied_deployment import run_test


def check_step_is_finished(is_control):
    with run_fixture() as fixture:
        cluster = fixture.cluster
        fixture.set_links("stall_replies")
        fixture.sign_fee_update(timeout_s=1)
        fixture.host.gateway.kill_process()
        fixture.amend_max_feerate(FEERATE_PER_KW if is_control else FEERATE_PER_KW - 1)
        for name in cluster.voters:
            cluster.stop_process(name)
            cluster.start_participant(name)
        fixture.set_links("open")
        fixture.host.start_gateway()
        code, text = fixture.wait_for_final_status()
        return code == "OK", f"expected: OK; got: {code} {text}"


run_test(check_step_is_finished)
