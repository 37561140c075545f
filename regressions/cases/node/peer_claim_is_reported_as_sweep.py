"""A peer's claim of an HTLC that pays the node's address must be a `deposit`, without a fee of ours.

The node's own claim of its balance on that commitment must be a `sweep`.
--control: the peer's claim pays its own script.
"""

import onchain_harness
from checks import wait_until
from node_actions import PUSH_MSAT, allow_payments, get_funding_spend, get_wallet_script
from node_harness import read_history, run_node_command
from onchain_harness import open_channels, run_check
from payment_harness import AMOUNT_MSAT, start_payment
from peer import NODE, PEER
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle

PREIMAGE = bytes([7]) * 32


def check_entries(cluster, is_control):
    cluster.start_node()
    allow_payments(cluster)
    [channel] = open_channels(cluster, [PUSH_MSAT])
    with start_payment(channel, PREIMAGE):
        channel.receive_update(UPDATE_ADD)
        process_until_idle(channel)
    run_node_command(cluster, "channel", "close", "--force", channel.channel_id.hex())
    wait_until(lambda: get_funding_spend(channel), "the node's commitment")
    cluster.mine_and_wait(1)
    _, (htlc,) = channel.list_htlc_outputs(NODE, channel.get_latest_number(NODE))
    if not is_control:
        onchain_harness.PEER_SCRIPT = get_wallet_script(cluster)
    cluster.call_ledger("simminetransactions", [channel.build_htlc_claim(htlc, PREIMAGE, 1_000)])
    cluster.mine_and_wait(channel.peer.parties[PEER].config["to_self_delay"])

    def list_entries():
        entries = (entry for entry in read_history(cluster) if entry["kind"] in ("deposit", "sweep"))
        return [(entry["kind"], entry["amount_msat"] // 1000, -(entry["fee_msat"] or 0) // 1000) for entry in entries]

    def list_own_entries():
        return [entry for entry in list_entries() if entry[1] + entry[2] == (PUSH_MSAT - AMOUNT_MSAT) // 1000]

    def mine_until_swept():
        cluster.mine_and_wait(1)
        return list_own_entries()

    wait_until(mine_until_swept, "the entry of the node's balance")
    [own_entry] = list_own_entries()
    actual = own_entry[0], [entry for entry in list_entries() if entry[1] == 49_000]
    expected = "sweep", [] if is_control else [("deposit", 49_000, 0)]
    return actual == expected, f"the kind of the node's claim, and the peer's entries {expected}", actual


run_check(check_entries)
