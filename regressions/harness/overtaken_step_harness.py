"""A gateway whose `update_fee` step is in flight while an amendment lowers `max_feerate_per_kw`."""

from contextlib import contextmanager

from checks import require_true
from deployment import retry_until
from gateway_channel import GatewayChannel
from peer import NODE
from proxied_deployment import ProxiedDeployment

FEERATE_PER_KW = 10_000


class Fixture:
    def __init__(self):
        self.cluster = cluster = ProxiedDeployment(limits="allow_anchor_channels = true\n")
        cluster.fund_outputs(cluster.reserve_address, [1_000_000] * 20)
        cluster.create_fee_outputs()
        cluster.generate_blocks(6)
        cluster.start_participants(cluster.voters + cluster.watchtowers)

    def open_channel(self):
        self.cluster.uses_anchors = True
        self.cluster.start_gateway()
        self.channel = GatewayChannel(self.cluster, funder=NODE)

    def sign_fee_update(self, feerate_per_kw=FEERATE_PER_KW, timeout_s=10):
        return self.cluster.gateway.call_once(
            "SignCounterpartyCommitment",
            timeout_s,
            slot=self.channel.slot,
            commitment_number=1,
            counterparty_nonce=self.channel.peer.nonce.encode_public(),
            updates=[{"feerate_per_kw": feerate_per_kw}],
        )

    def wait_for_final_status(self, feerate_per_kw=FEERATE_PER_KW):
        """Repeats the call until its status is final. Returns that and the error's text."""

        def get_final_status():
            code, body = self.sign_fee_update(feerate_per_kw)
            return code in ("OK", "FAILED_PRECONDITION", "ABORTED") and (code, "" if code == "OK" else body)

        return require_true(retry_until(get_final_status, 60), "a final status")

    def set_links(self, mode, first_voter_index=0):
        for name in self.cluster.voters[first_voter_index:]:
            self.cluster.set_link("node", name, mode)

    def amend_max_feerate(self, feerate_per_kw):
        self.cluster.submit_admin_operation(f"limits max_feerate_per_kw={feerate_per_kw}")

    def obtain_refusal(self, is_in_flight):
        """Lowers the limit during an outage. If `is_in_flight`, two voters have voted for the step before."""
        self.set_links("stall_requests", first_voter_index=2)
        if is_in_flight:
            self.sign_fee_update(timeout_s=1)
        self.set_links("reset")
        self.amend_max_feerate(FEERATE_PER_KW - 1)
        self.set_links("open")
        require_true(retry_until(lambda: self.cluster.get_coordinator_version() == 1), "settings version 1")
        require_true(self.wait_for_final_status()[0] == "FAILED_PRECONDITION", "a refused fee update")


@contextmanager
def run_fixture():
    fixture = Fixture()
    fixture.open_channel()
    yield fixture
