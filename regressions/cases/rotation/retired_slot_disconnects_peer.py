"""A channel on a slot that a rotation has retired must close, without disconnecting its peer's healthy channel.

Without witnesses, device4 is lost while the node records `channel_ready`. In the control, it is lost after that step.
"""

import signal
from contextlib import suppress

from checks import CheckError, require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

MAX_DISCONNECT_COUNT = 2


def check_connection(cluster, is_control):
    cluster.set_up(witness_count=0)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels, request_id = peers.open_channels(range(2)), peers.request_channel(0)
    opening = require_true(retry_until(lambda: peers.funded.get(request_id)), "no funding")
    txid, output_index = peers.outpoints[opening]

    def find_mempool_entry():
        with suppress(CheckError):
            return cluster.call_ledger("getmempoolentry", txid)

    def list_heights():
        voter_heights = {voter["ledger_height"] for voter in cluster.get_status()["voters"]}
        return voter_heights | {cluster.try_node_call("get_info")["Ok"]["height"]}

    def list_channels():
        return cluster.try_node_call("list_channels")["Ok"]

    def count_usable_channels():
        return sum(channel["is_usable"] for channel in list_channels())

    require_true(retry_until(find_mempool_entry), "no funding in the mempool")
    # The paused peer sends `channel_ready` only after device4 has stopped.
    if not is_control:
        peers.process.send_signal(signal.SIGSTOP)
    cluster.generate_blocks(6)
    require_true(retry_until(lambda: list_heights() == {cluster.get_height()}), "no tip")
    require_true(not is_control or retry_until(lambda: count_usable_channels() == 3), "the channel is not usable")
    cluster.processes["device4"].send_signal(signal.SIGSTOP)
    peers.process.send_signal(signal.SIGCONT)
    require_true(retry_until(lambda: peers.disconnect_count), "the node did not lose its quorum")

    Rotation(cluster, ["device4"]).run_all_steps()
    require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward after the rotation")
    initial_count = peers.disconnect_count

    # The slot is not retired if the node lost its quorum before it proposed the step.
    is_retired = any("Retired slots:" in cluster.read_log(name) for name in cluster.processes)

    def has_expected_state():
        [spend] = cluster.call_ledger("gettxspendingprevout", [{"txid": txid, "vout": output_index}])
        is_spent = "spendingtxid" in spend
        return (is_spent, count_usable_channels()) == ((True, 2) if is_retired else (False, 3))

    is_reached = retry_until(has_expected_state)
    outcome = peers.wait_for_forward(*channels)
    count = peers.disconnect_count - initial_count
    phases = [channel["phase"] for channel in list_channels()]
    return (
        is_reached and outcome == "fulfilled" and count <= MAX_DISCONNECT_COUNT and not (is_control and is_retired),
        f"a close if and only if the slot is retired, a forward, and at most {MAX_DISCONNECT_COUNT} disconnections",
        f"{count} disconnections, {is_retired=}, {phases=}, forward: {outcome}",
    )


run_scenario(check_connection)
