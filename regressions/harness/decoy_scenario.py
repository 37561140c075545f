"""A gateway's caller causes a decoy close for each output of the reserve's pool, beside a paid forward.

Blocks take 60 sat/vB, and the estimate is accurate. The decoy is an unsigned route of 1,100,000 sat into a channel with
227 small HTLCs. Its close cannot confirm, and its cap is 550,000 sat.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_gateway_cluster
from onchain_harness import set_mempool_policy, wait_for_watchtower_passes
from peer import NODE, PEER, build_addition, build_fulfillment
from reserve_scenario import EXTERNAL_ADDRESS, RESERVE_SAT, double_fee_outputs
from taproot import decode_taproot_address

FORWARD_SAT, DECOY_SAT, SMALL_MSAT, SAT_PER_VB = 2_400_000, 1_100_000, 1_000_000, 60


def route_htlcs(source, target, htlc_ids, amount_msat, expiry):
    route = {"slot": target.slot, "amount_msat": amount_msat, "cltv_expiry": expiry}
    changes = [{"route_htlc": {"htlc_id": htlc_id, "route": route | {"ticket": htlc_id}}} for htlc_id in htlc_ids]
    source.call_slot("UpdateRoutes", changes=changes)


def create_decoy(source, decoy, height):
    """Fills the commitment of `decoy`. Without `--control`, a watchtower must close it at `height` + 49."""
    preimages = [index.to_bytes(32) for index in range(114)]
    decoy.commit_updates(PEER, *(build_addition(SMALL_MSAT, height + 600, preimage) for preimage in preimages))
    source.commit_updates(PEER, *(build_addition(SMALL_MSAT, height + 600, preimage) for preimage in preimages[:113]))
    route_htlcs(source, decoy, range(113), SMALL_MSAT, height + 500)
    additions = [
        build_addition(SMALL_MSAT, height + 500, preimage, source_slot=source.slot, source_htlc_id=index, ticket=index)
        for index, preimage in enumerate(preimages[:113])
    ]
    decoy.commit_updates(NODE, *additions)
    if not IS_CONTROL:
        source.commit_updates(PEER, build_addition(DECOY_SAT * 1000, height + 600, b"\2" * 32))
        route_htlcs(source, decoy, [113], DECOY_SAT * 1000, height + 45)


def create_paid_forward(incoming, outgoing, expiry, forward_sat):
    preimage = b"\1" * 32
    incoming.commit_updates(PEER, build_addition(forward_sat * 1000, expiry, preimage))
    route_htlcs(incoming, outgoing, [0], forward_sat * 1000, expiry - 40)
    outgoing.commit_updates(NODE, build_addition(forward_sat * 1000, expiry - 40, preimage, source_slot=incoming.slot))
    outgoing.commit_updates(PEER, build_fulfillment(0, preimage))


def check_forward(
    is_forward_first,
    output_count=1,
    forward_sat=FORWARD_SAT,
    reserve_sat=RESERVE_SAT,
    estimate_sat_per_vb=SAT_PER_VB,
):
    """Returns the result for `run_check`. Unless `is_forward_first`, the forward follows the decoy's highest fee.

    The pool has `output_count` equal outputs, and a decoy for each.
    """
    with run_gateway_cluster() as cluster:
        set_mempool_policy(cluster)
        cluster.call_ledger("simsetsplitrejection", True)
        double_fee_outputs(cluster)
        cluster.amend_limits(f"max_unbudgeted_sat={RESERVE_SAT}")
        directory = cluster.node_directory
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
        cluster.run_command("wallet", "withdraw", "--dir", directory, "--approval", approval)
        address = cluster.run_command("wallet", "address", "--dir", directory, "--fee-reserve")
        for _ in range(output_count):
            cluster.fund_script(decode_taproot_address(address), reserve_sat // output_count)
        cluster.mine_blocks(1)
        gateway = cluster.start_gateway()
        incoming, outgoing, *decoy_channels = (
            GatewayChannel(cluster, PEER, 3_000_000, push_sat * 1000)
            for push_sat in (0, 2_900_000) + (0, DECOY_SAT + 113_000) * output_count
        )
        height = cluster.get_height()
        expiry = height + (75 if is_forward_first else 135)
        if is_forward_first:
            create_paid_forward(incoming, outgoing, expiry, forward_sat)
        for source, decoy in zip(decoy_channels[::2], decoy_channels[1::2], strict=True):
            create_decoy(source, decoy, height)
        gateway.kill_process()
        cluster.call_ledger(
            "simsetbehavior", {"mining_sat_per_vb": SAT_PER_VB, "estimate_sat_per_vb": estimate_sat_per_vb}
        )
        cluster.call_ledger("simmine", 48)
        for _ in range(12):
            wait_for_watchtower_passes(cluster)
            cluster.call_ledger("simmine", 1)
        if not is_forward_first:
            wait_for_watchtower_passes(cluster)
            gateway = cluster.start_gateway()
            create_paid_forward(incoming, outgoing, expiry, forward_sat)
            gateway.kill_process()
            cluster.call_ledger("simmine", expiry - 14 - cluster.get_height())
        commitment = incoming.peer.build_commitment(NODE, len(incoming.peer.parties[NODE].commitments) - 1)[0]
        vout = [value_sat for value_sat, _ in commitment.outputs].index(forward_sat)
        htlc_outpoint, is_claimed = f"{commitment.compute_txid()[::-1].hex()}:{vout}", False
        while not is_claimed and cluster.get_height() < expiry:
            wait_for_watchtower_passes(cluster)
            cluster.call_ledger("simmine", 1)
            is_claimed = bool((cluster.call_ledger("simgetspend", htlc_outpoint) or {}).get("height"))
        return is_claimed, f"the paid forward of {forward_sat} sat is claimed by its expiry", f"claimed {is_claimed}"
