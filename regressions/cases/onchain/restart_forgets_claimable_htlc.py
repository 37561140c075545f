"""After a restart within 2 blocks of its expiry, a paid forward leaves the stake, and its channel is never closed."""

import subprocess
import time

from node_actions import fund_wallet
from onchain_harness import NODE, WATCHTOWER_NAMES, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment


def check_claim(cluster, is_control):
    cluster.start_node()
    fund_wallet(cluster)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    # The upstream peer stays offline from here on. The node pays the downstream peer 65 blocks before the expiry.
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    cluster.mine_and_wait(incoming_expiry - 18 - cluster.get_height())

    for name in ("node", *WATCHTOWER_NAMES):
        cluster.kill_participant(name)
    cluster.call_ledger("simmine", 16 if is_control else 17)
    for name in WATCHTOWER_NAMES:
        cluster.start_participant(name)
    cluster.start_node()

    arguments = ["channel", "close", "--force", "--timeout-s", "10", "--dir", str(cluster.node_directory)]
    closing = subprocess.run([cluster.binary, *arguments, incoming.channel_id.hex()], capture_output=True, text=True)
    for _ in range(10):
        time.sleep(1)
        cluster.mine_and_wait(1)
    txid, (htlc,) = incoming.list_htlc_outputs(NODE, incoming.get_latest_number(NODE))
    is_claimed = bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))
    output = " ".join((closing.stdout + closing.stderr).split())
    return (
        is_claimed,
        "the incoming HTLC of 800,000 sat is claimed",
        f"claimed {is_claimed}, funding output spent {incoming.is_funding_spent()}; "
        f"channel close --force exited with {closing.returncode}: {output}",
    )


run_check(check_claim)
