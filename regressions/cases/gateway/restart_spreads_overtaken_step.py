"""One voter has voted for a step that an amendment then makes invalid. The other voters restart, one at a time.
The step must be withdrawn, and the channel must take the next update.

With --control no voter restarts.
"""

from checks import require_true
from deployment import retry_until
from overtaken_step_harness import FEERATE_PER_KW, run_fixture
from proxied_deployment import run_test


def check_step_is_withdrawn(is_control):
    with run_fixture() as fixture:
        cluster = fixture.cluster
        fixture.set_links("stall_requests", first_voter_index=1)
        fixture.sign_fee_update(timeout_s=1)
        fixture.set_links("reset")
        fixture.amend_max_feerate(FEERATE_PER_KW - 1)
        for name in [] if is_control else cluster.voters[1:]:
            cluster.stop_process(name)
            cluster.start_participant(name)
            require_true(
                retry_until(lambda name=name: len(cluster.search_log(name, "caught up; voting")) == 2), f"{name} votes"
            )
        fixture.set_links("open")
        codes = [fixture.wait_for_final_status(feerate_per_kw) for feerate_per_kw in (FEERATE_PER_KW, 2_000)]
        return [code for code, _ in codes] == [
            "FAILED_PRECONDITION",
            "OK",
        ], f"expected: FAILED_PRECONDITION, then OK; got: {codes}"


run_test(check_step_is_withdrawn)
