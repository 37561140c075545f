"""Runs the reference node's commands, and prepares and inspects its ledger."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from checks import TIMEOUT_S, require_true
from cluster import Cluster
from taproot import decode_taproot_address
from wire_channel import (
    WireChannel,
)

PENDING_STATUS = 3
# Gives the node a balance from which it can forward and pay a closing fee.
PUSH_MSAT = 400_000_000


def create_invoice(cluster: Cluster, amount_msat: int) -> bytes:
    """Returns the payment hash of a new invoice."""
    output = cluster.run_command("invoice", "--dir", cluster.node_directory, "--amount-msat", amount_msat)
    return bytes.fromhex(json.loads(output)["payment_hash"])


def get_wallet_script(cluster: Cluster) -> bytes:
    return decode_taproot_address(cluster.run_command("wallet", "address", "--dir", cluster.node_directory))


def fund_wallet(cluster: Cluster) -> None:
    """Gives the wallet confirmed outputs for anchor spends and HTLC transactions."""
    wallet_script = get_wallet_script(cluster)
    for _ in range(4):
        cluster.fund_script(wallet_script, 200_000)
    cluster.mine_and_wait(1)


def suspend_confirmations(cluster: Cluster, estimate_sat_per_vb: int = 2) -> None:
    """Keeps all transactions but the faucet's in the mempool, until the next `simsetbehavior`."""
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 100_000, "estimate_sat_per_vb": estimate_sat_per_vb})


def get_funding_spend(channel: WireChannel) -> Any:
    """Returns the report of the mempool or confirmed transaction that spends the funding output, or None."""
    outpoint = f"{channel.peer.funding_txid[::-1].hex()}:{channel.peer.funding_index}"
    return channel.cluster.call_ledger("simgetspend", outpoint)


@contextmanager
def start_command(cluster: Cluster, *arguments: object) -> Iterator[subprocess.Popen[str]]:
    """Runs a command on the node's directory in the background, with stderr in stdout, and kills it on exit."""
    command = [cluster.binary, *map(str, arguments), "--dir", str(cluster.node_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def allow_payments(cluster: Cluster) -> None:
    cluster.amend_limits("daily_spending_limit_sat=2000000")


def expect_pending_close(channel: WireChannel, *options: object) -> None:
    with start_command(channel.cluster, "channel", "close", channel.channel_id.hex(), *options) as closing:
        output = closing.communicate(timeout=TIMEOUT_S)[0]
    require_true(closing.returncode == PENDING_STATUS, f"expected a pending close, got: {output}")
