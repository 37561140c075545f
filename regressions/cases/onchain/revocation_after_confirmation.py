"""A commitment whose `revoke_and_ack` arrives after it has confirmed is not punished.

The voters certify no step after the close, so only the node has that secret. The control sends it before the block.
"""

from checks import wait_until
from onchain_harness import open_channels, run_check
from wire_channel import COMMITMENT_SIGNED


def check_penalty(cluster, is_control):
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    channel.send_update(cluster.build_peer_update())
    channel.send_commitment()
    channel.expect_message(COMMITMENT_SIGNED)
    if is_control:
        channel.send_revocation()
        wait_until(lambda: cluster.show_channel(channel)["remote_number"] >= 1, "a stored secret")
    channel.mine_commitment(0)
    wait_until(lambda: cluster.show_channel(channel)["resolution"], "an identified close")
    if not is_control:
        channel.send_revocation()
    script, deadline = cluster.get_account_script().hex(), cluster.get_height() + 143
    while (claimed_sat := cluster.call_ledger("simgetbalance", script)) < 980_000 and cluster.get_height() < deadline:
        cluster.call_ledger("simmine", 1)
        cluster.wait_for_node_height()
    return claimed_sat >= 980_000, "a penalty within the contest delay", f"{claimed_sat} sat"


run_check(check_penalty)
