"""A restarted gateway must repeat the event `closing` of a force close that has not confirmed yet.

The control opens a second stream without a restart.
"""

from checks import poll_value, require_true, wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from peer import NODE


def check_closing_event():
    with run_gateway_cluster() as cluster:
        reader = EventReader(cluster.start_gateway())
        channel = GatewayChannel(cluster, NODE)
        channel.call_slot("ForceClose")
        wait_until(lambda: "closing" in reader.list_kinds(channel.slot), "the first event closing")
        if not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.start_gateway()
        require_true(channel.call_slot("GetChannel").is_force_closing, "is_force_closing is not set")
        reader = EventReader(cluster.gateway)
        poll_value(lambda: "closing" in reader.list_kinds(channel.slot), 40)
        kinds = reader.list_kinds(channel.slot)
        return "closing" in kinds, "the event closing", kinds


run_check(check_closing_event)
