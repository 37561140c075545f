"""After a takeover, the standby offers a forward that was only held, wraps its failure, and refuses replays.

The first replayed onion is only in the standby's copy of the history, and the second is in a step's note.
--control: the first host restarts instead.
"""

from checks import require_true
from host_pair import HostPair
from node_actions import PUSH_MSAT
from peer import build_addition
from rotation_harness import run_scenario
from wire_channel import COMMITMENT_SIGNED, UPDATE_ADD
from wire_htlcs import fail_with_message, request_forward, require_replay_refusal
from wire_setup import open_ready_channel

AMOUNT_MSAT, MESSAGE = 5_000_000, b"\x20\x02"


def check_onions(cluster, is_control):
    cluster.set_up()
    hosts = HostPair(cluster)
    cluster.start_participants([*cluster.voters, "watchtower", "node"])
    hosts.take_over("node")
    hosts.start_host("node2")
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    hosts.wait_for_ready_standby()
    expiry = cluster.get_height() + 200
    addition = build_addition(AMOUNT_MSAT, expiry + 40)

    request_forward(incoming, outgoing, AMOUNT_MSAT, expiry)
    fail_with_message(outgoing, outgoing.receive_update(UPDATE_ADD), MESSAGE)
    require_true(incoming.receive_failure() == (1, MESSAGE), "the first forward did not fail")
    # It commits the history. The steps of the replay then drop the tag from the note.
    cluster.run_command("history --dir node")
    require_replay_refusal(incoming, addition, incoming.sent_onions[0])

    incoming.add_forward(addition, outgoing, AMOUNT_MSAT, expiry)
    incoming.send_commitment()
    incoming.expect_message(COMMITMENT_SIGNED)
    cluster.stop_process("node")
    if is_control:
        hosts.start_host("node")
    hosts.take_over("node" if is_control else "node2")
    cluster.config = cluster.read_node_config()
    for channel in (outgoing, incoming):
        channel.reestablish_channel()
    incoming.send_revocation()
    fail_with_message(outgoing, outgoing.receive_update(UPDATE_ADD), MESSAGE)
    failure = incoming.receive_failure()
    for htlc_id in (0, 2):
        require_replay_refusal(incoming, addition, incoming.sent_onions[htlc_id])
    return failure == (1, MESSAGE), "the next peer's failure", failure


run_scenario(check_onions)
