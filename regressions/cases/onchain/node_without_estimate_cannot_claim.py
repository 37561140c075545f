"""If only the node's bitcoind lacks a fee estimate, the devices refuse all its claims, so it punishes no breach.

Both watchtowers are stopped, so that the node's resolver is alone. In the control, no bitcoind has an estimate.
"""

from contextlib import suppress

from checks import CheckError, wait_until
from ledger_faults import FaultyLedger
from node_actions import get_funding_spend
from onchain_harness import WATCHTOWER_NAMES, open_channels, run_check
from wire_htlcs import expect_removal, process_until_idle

CLAIM_TIMEOUT_S = 45
MAX_ANCHOR_BTC = 0.00001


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
    txid = get_funding_spend(channel)["txid"]
    outputs = [(vout, cluster.call_ledger("gettxout", txid, vout, False)) for vout in range(4)]
    balance_outpoints = [f"{txid}:{vout}" for vout, output in outputs if output and output["value"] > MAX_ANCHOR_BTC]
    # No block arrives meanwhile, so the penalty needs no further block to be retried.
    with suppress(CheckError):
        wait_until(
            lambda: all(cluster.call_ledger("simgetspend", outpoint) for outpoint in balance_outpoints),
            "claims of both balances in the mempool",
            CLAIM_TIMEOUT_S,
        )
    cluster.call_ledger("simmine", 1)
    claimed_sat = cluster.call_ledger("simgetbalance", script)
    errors = [line for line in (cluster.directory / "node.log").read_text().splitlines() if "keeps failing" in line]
    return (
        claimed_sat > 980_000,
        "a penalty in the block after the breach",
        f"{claimed_sat} sat after 1 block; {errors[-1:]}",
    )


run_check(check_penalty)
