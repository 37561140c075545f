"""A `pay` that is in flight at a failover never returns, although the second node completes the payment.

--control: no second node starts.
"""

import os
import shutil

from checks import require_true
from node_actions import PUSH_MSAT, allow_payments, start_command
from node_harness import poll_until, run_scenario
from ports import reserve_port
from taproot import hash_bytes
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, send_fulfillment
from wire_setup import get_summary, open_ready_channel

AMOUNT_MSAT = 50_000_000
EXIT_TIMEOUT_S = 75


def start_second_node(cluster):
    """Starts a node with the same keys, an empty disk and other ports, and directs later commands to it."""
    directory = cluster.directory / "second_node"
    shutil.copytree(cluster.node_directory, directory, ignore=shutil.ignore_patterns("data", "control.token"))
    config_text = (directory / "config.toml").read_text()
    for key in ("peer_listen", "control_listen"):
        address = f"127.0.0.1:{reserve_port()}"
        config_text = config_text.replace(f'"{cluster.config["node"][key]}"', f'"{address}"')
        cluster.config["node"][key] = address
    (directory / "config.toml").write_text(config_text)
    cluster.node_directory = directory
    cluster.start_node()


def check_payment(cluster, is_control):
    allow_payments(cluster)
    channel, preimage = open_ready_channel(cluster, PUSH_MSAT), os.urandom(32)
    terms = ("--payment-hash", hash_bytes(preimage).hex(), "--amount-msat", AMOUNT_MSAT)
    with start_command(cluster, "pay", "--peer-id", channel.node_id.hex(), *terms) as process:
        channel.receive_update(UPDATE_ADD)
        process_until_idle(channel)
        if not is_control:
            start_second_node(cluster)
            channel.reestablish_channel()
        send_fulfillment(channel, 0, preimage)
        channel.send_commitment()
        process_until_idle(channel)
        require_true(get_summary(channel)["local_balance_msat"] == PUSH_MSAT - AMOUNT_MSAT, "the payment is unsettled")
        poll_until(lambda: process.poll() is not None, EXIT_TIMEOUT_S)
        if process.poll() in (0, 3):
            return None
        result = "no exit" if process.poll() is None else f"exit status {process.poll()}"
    return f"expected exit status 0 or 3 from pay, got {result} within {EXIT_TIMEOUT_S} s of the settlement"


run_scenario(check_payment)
