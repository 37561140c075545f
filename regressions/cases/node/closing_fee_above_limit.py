"""A mutual close at `max_closing_fee_sat` disconnects the peer forever if the rest of our balance is dust.

Our balance is 25,100 sat, and the estimate 400 sat/vB.
--control: our balance is 25,400 sat.
"""

from checks import CheckError
from node_actions import start_command
from node_harness import run_scenario
from wire_channel import CLOSING_COMPLETE, SHUTDOWN
from wire_setup import open_ready_channel


def check_closing_fee(cluster, is_control):
    channel, errors = open_ready_channel(cluster, 25_400_000 if is_control else 25_100_000), []
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 400})
    with start_command(cluster, "channel", "close", channel.channel_id.hex()):
        for _ in range(4):
            channel.socket.settimeout(20)
            channel.expect_message(SHUTDOWN)
            channel.send_shutdown()
            try:
                channel.expect_message(CLOSING_COMPLETE)
                return None
            except CheckError as error:
                if "no message of type" in str(error):
                    return None
                errors.append(str(error))
            channel.reestablish_channel()
    return f"expected closing_complete or an open connection, got on {len(errors)} of 4 connections: {errors[-1]}"


run_scenario(check_closing_fee)
