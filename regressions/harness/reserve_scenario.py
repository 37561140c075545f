"""Paid forwards whose upstream peers go offline, while the node is stopped and the wallet is empty."""

from contextlib import suppress
from typing import NamedTuple

from checks import CheckError, wait_until
from node_actions import get_funding_spend
from onchain_harness import NODE, open_channels, wait_for_watchtower_passes
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
RESERVE_SAT = 10_000_000
PENDING_HTLC_SAT = 1_000
# A watchtower closes one block later.
START_BLOCKS = 14


class Forward(NamedTuple):
    """A paid forward with its own incoming channel, which has `pending_count` more HTLCs."""

    amount_sat: int
    pending_count: int = 0
    expiry_offset: int = 0


def create_forwards(cluster, forwards, funding_sat):
    """Returns the incoming channel and the expiry of each of `forwards`."""
    outgoing_indexes, totals_sat = [], [0]
    for forward in forwards:
        total_sat = forward.amount_sat + PENDING_HTLC_SAT * forward.pending_count
        if totals_sat[-1] + total_sat > 0.88 * funding_sat:
            totals_sat.append(0)
        totals_sat[-1] += total_sat
        outgoing_indexes.append(len(totals_sat) - 1)
    pushes_msat, channels = [0] * len(forwards) + [950 * funding_sat] * len(totals_sat), []
    for start in range(0, len(pushes_msat), 8):
        channels += open_channels(cluster, pushes_msat[start : start + 8], funding_sat)
    incomings, outgoings = channels[: len(forwards)], channels[len(forwards) :]
    height, htlc_counts, expiries = cluster.get_height(), [0] * len(outgoings), []
    for index, (incoming, forward, outgoing_index) in enumerate(
        zip(incomings, forwards, outgoing_indexes, strict=True)
    ):
        outgoing, preimage = outgoings[outgoing_index], index.to_bytes(32)
        for pending_index in range(forward.pending_count):
            pending_preimage = (1000 * index + 100 + pending_index).to_bytes(32)
            request_forward(incoming, outgoing, PENDING_HTLC_SAT * 1000, height + 500, pending_preimage)
            outgoing.receive_update(UPDATE_ADD)
            process_until_idle(incoming)
        outgoing_expiry = height + 25 + forward.expiry_offset
        expiries.append(request_forward(incoming, outgoing, forward.amount_sat * 1000, outgoing_expiry, preimage))
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(incoming)
        incoming.socket.close()
        send_fulfillment(outgoing, htlc_counts[outgoing_index] + forward.pending_count, preimage)
        htlc_counts[outgoing_index] += forward.pending_count + 1
        outgoing.commit_updates()
        process_until_idle(outgoing)
    return incomings, expiries


def start_maintenance(cluster):
    """Raises `fee_reserve_sat` by 2,000,000, and waits until a maintenance transaction is in the mempool."""
    cluster.amend_limits(f"fee_reserve_sat={RESERVE_SAT + 2_000_000}")
    for _ in range(5):
        with suppress(CheckError):
            return wait_until(lambda: cluster.call_ledger("getrawmempool"), "a maintenance transaction", 20)
        cluster.mine_blocks(1)
    raise CheckError("no watchtower has broadcast a maintenance transaction")


def double_fee_outputs(cluster):
    """Doubles the fee outputs and `fee_reserve_sat`, which by default back only 22 forwards of 100,000 sat."""
    cluster.run_command("sim-fee-outputs", "--dir", cluster.node_directory)
    cluster.mine_blocks(3)
    cluster.amend_limits(f"fee_reserve_sat={2 * RESERVE_SAT}")


def list_unclaimed_amounts(cluster, forwards, feerates, funding_sat=1_000_000, failing_methods=(), output_count=1):
    """Returns the amounts of those of `forwards` that have no confirmed claim at their expiry.

    `feerates` maps a number of blocks before the first expiry to `(mining_sat_per_vb, estimate_sat_per_vb)`, which
    apply after the watchtowers' passes at that height. The reserve's pool has `output_count` equal outputs.
    """
    if len(forwards) > 20:
        double_fee_outputs(cluster)
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    for _ in range(output_count):
        cluster.fund_script(cluster.get_account_script("--fee-reserve"), RESERVE_SAT // output_count)
    cluster.mine_and_wait(1)
    incomings, expiries = create_forwards(cluster, forwards, funding_sat)
    cluster.kill_participant("node")
    wait_for_watchtower_passes(cluster)
    cluster.call_ledger("simmine", min(expiries) - START_BLOCKS - cluster.get_height())
    htlc_lists = [channel.list_htlc_outputs(NODE, channel.get_latest_number(NODE))[1] for channel in incomings]
    paid_htlcs = [max(htlcs, key=lambda htlc: htlc["amount_msat"]) for htlcs in htlc_lists]

    def format_state(channel, htlc):
        """Returns `c` for a close and `h` for an HTLC transaction, in upper case once it is confirmed."""
        for letter, spend in (("h", cluster.get_spend(htlc["txid"], htlc["vout"])), ("c", get_funding_spend(channel))):
            if spend:
                return letter.upper() if spend.get("height") else letter
        return "."

    unclaimed_indexes = set()
    while True:
        wait_for_watchtower_passes(cluster)
        height, states = cluster.get_height(), "".join(map(format_state, incomings, paid_htlcs))
        print(min(expiries) - height, states)
        unclaimed_indexes |= {
            index for index, expiry in enumerate(expiries) if expiry <= height and states[index] != "H"
        }
        if all(state == "H" or expiry <= height for state, expiry in zip(states, expiries, strict=True)):
            return [forwards[index].amount_sat for index in sorted(unclaimed_indexes)]
        if rates := feerates.get(min(expiries) - height):
            errors = {method: {"code": -32603, "message": "Internal error"} for method in failing_methods}
            behavior = {"mining_sat_per_vb": rates[0], "estimate_sat_per_vb": rates[1], "errors": errors}
            cluster.call_ledger("simsetbehavior", behavior)
        cluster.call_ledger("simmine", 1)


def check_all_claimed(cluster, forwards, feerates, **options):
    """Returns the result for `run_check`. The arguments are those of `list_unclaimed_amounts`."""
    amounts_sat = list_unclaimed_amounts(cluster, forwards, feerates, **options)
    return not amounts_sat, "each paid forward is claimed by its expiry", f"unclaimed at expiry: {amounts_sat} sat"
