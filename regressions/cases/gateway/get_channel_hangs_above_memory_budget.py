"""Above the voters' memory budget, a restarted gateway never answers GetChannel for a channel that the peer has closed.

--control: the usage stays below the budget.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from checks import require_true
from deployment import retry_until
from gateway_channel import GatewayChannel
from gateway_harness import EventReader
from gateway_rotation_harness import attach_gateway
from peer import build_addition
from rotation_harness import run_scenario

# `max_slot_count` selects the smallest budget of 64 MiB, which about 311 full channels exceed.
LIMITS = "max_slot_count = 10000\nallow_anchor_channels = true\n"
CHANNEL_COUNT, CONTROL_FILLED_COUNT = 330, 250


def check_closed_channel(cluster, is_control):
    cluster.set_up(limits=LIMITS)
    with attach_gateway(cluster), ThreadPoolExecutor(4) as executor:
        cluster.uses_anchors, cluster.mine_blocks = True, lambda block_count: None
        closed, *others = executor.map(lambda _: GatewayChannel(cluster), range(CHANNEL_COUNT))
        del cluster.mine_blocks
        cluster.mine_blocks(3)
        additions, is_full = [build_addition(1000, cluster.get_height() + 500)] * 483, threading.Event()
        changes = [{"cancel_ticket": 2 * index + 1} for index in range(2040)]

        def fill_channel(channel):
            if not is_full.is_set():
                request = {"holder_commitment": channel.build_peer_commitment(*additions), "route_changes": changes}
                if cluster.gateway.call_once("UpdateChannel", slot=channel.slot, **request)[0] != "OK":
                    is_full.set()

        list(executor.map(fill_channel, others[:CONTROL_FILLED_COUNT] if is_control else others))
        require_true(is_full.is_set() != is_control, f"is_full={is_full.is_set()} with is_control={is_control}")
        reader = EventReader(cluster.gateway)
        cluster.broadcast_transaction(closed.peer.signed_commitments[0])
        cluster.mine_blocks(3)
        require_true(retry_until(lambda: "close_confirmed" in reader.list_kinds(closed.slot)), "no close_confirmed")
        cluster.gateway.kill_process()
        gateway = cluster.start_gateway()
        others[0].call_slot("GetChannel")
        status, _ = gateway.call_once("GetChannel", 30, slot=closed.slot)
        return status == "OK", "GetChannel returns OK for the closed channel", status


run_scenario(check_closed_channel)
