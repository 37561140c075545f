"""If only the node's bitcoind lacks a fee estimate, the devices refuse all its claims, so it punishes no breach.

Both watchtowers are stopped, so that the node's resolver is alone. In the control, no bitcoind has an estimate.
"""

import time

from ledger_faults import FaultyLedger
from onchain_harness import WATCHTOWER_NAMES, open_channels, run_check
from wire_htlcs import expect_removal, process_until_idle


def omit_estimate(call, _):
    if call["method"] == "estimatesmartfee":
        return {
            "id": call["id"],
            "result": {"errors": ["Insufficient data or no feerate found"], "blocks": 0},
            "error": None,
        }


def check_penalty(cluster, is_control):
    FaultyLedger(cluster, "node").intercept_call = omit_estimate
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 5, "lacks_estimate": is_control})
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    channel.send_update(cluster.build_peer_update())
    channel.commit_updates()
    expect_removal(channel, 0, "fail")
    process_until_idle(channel)
    for name in WATCHTOWER_NAMES:
        cluster.kill_participant(name)
    channel.mine_commitment(0)
    script = cluster.get_account_script().hex()
    for _ in range(144):
        time.sleep(0.5)
        cluster.call_ledger("simmine", 1)
        if (claimed_sat := cluster.call_ledger("simgetbalance", script)) > 980_000:
            break
    errors = [line for line in (cluster.directory / "node.log").read_text().splitlines() if "keeps failing" in line]
    return (
        claimed_sat > 980_000,
        "a penalty within the contest delay",
        f"{claimed_sat} sat after 144 blocks; {errors[-1:]}",
    )


run_check(check_penalty)
