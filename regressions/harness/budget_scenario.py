"""Forwards in flight whose claims only their budgets can pay for, around an event such as a rotation."""

import sys
from typing import NamedTuple

from checks import require_true
from deployment import retry_until
from sim_peers import HOLD, Peers

USES_ANCHORS = "--anchors" in sys.argv
# The daily limit keeps the pool and the wallet from paying.
LIMITS = f"daily_fee_limit_sat = 0\nallow_anchor_channels = {str(USES_ANCHORS).lower()}\n"
MARKET_SAT_PER_VB = 50
GAP_BLOCKS = 50
# A watchtower closes this long after an outgoing expiry, and this long before an incoming one.
GRACE_BLOCKS, CLAIM_BLOCKS = 4, 13


class Claim(NamedTuple):
    """An HTLC whose claim must confirm by `deadline`, and whose channel closes by `close_height`."""

    channel: bytes
    amount_sat: int
    close_height: int
    deadline: int


class Forwards:
    """Peers 0 and 1 have a paid forward whose sender is offline. Peer 3 holds one from peer 2 until its timeout."""

    def __init__(self, cluster):
        self.cluster, self.peers = cluster, Peers(cluster, 4, "--anchors" * USES_ANCHORS)
        peers = self.peers
        self.channels = peers.open_channels([(index, 5_000_000, index % 2 * 3_000_000) for index in range(4)])
        self.expiry, self.claims = cluster.get_height() + 60, []
        self.hold_forward(400_000)
        payment_id = peers.hold_forward(*self.channels[:2], 500_000, self.expiry)
        peers.wait_until_idle(*self.channels)
        peers.set_offline(0)
        require_true(retry_until(lambda: 0 not in peers.connected), "peer 0 stays connected")
        peers.resolve_htlc(self.channels[1], payment_id)
        require_true(retry_until(lambda: ("outgoing", "fulfilled") in peers.changes[payment_id]), "no fulfillment")
        incoming_expiry = self.expiry + GAP_BLOCKS
        self.claims.append(Claim(self.channels[0], 500_000, incoming_expiry - CLAIM_BLOCKS, incoming_expiry))

    def hold_forward(self, amount_sat):
        """Adds a forward that peer 3 holds, as soon as the cluster accepts one."""

        def is_offered():
            payment_id = self.peers.send_forward(*self.channels[2:], amount_sat, HOLD, self.expiry)
            retry_until(lambda: payment_id in self.peers.outcomes or self.peers.wait_until_offered(payment_id, 0.1))
            return payment_id not in self.peers.outcomes

        self.peers.wait_until_usable(self.channels[2:])
        require_true(retry_until(is_offered, 60, 0.5), f"no forward of {amount_sat} sat")
        self.peers.wait_until_idle(*self.channels[2:])
        self.claims.append(Claim(self.channels[3], amount_sat, self.expiry + GRACE_BLOCKS, self.expiry + 17))

    def find_spend(self, claim):
        """Returns the spend of the HTLC once its commitment has confirmed, and until then that of the funding."""
        close = self.cluster.get_spend(*self.peers.outpoints[claim.channel])
        if not close or not close["height"]:
            return close
        for vout, value_sat in enumerate(list_values_sat(self.cluster, close["txid"])):
            if value_sat == claim.amount_sat:
                return self.cluster.get_spend(close["txid"], vout)
        raise ValueError(f"close {close['txid']} has no HTLC of {claim.amount_sat} sat")

    def is_claimed(self, claim):
        close, spend = self.cluster.get_spend(*self.peers.outpoints[claim.channel]), self.find_spend(claim)
        return bool(spend and spend["height"] and spend["txid"] != close["txid"])

    def list_lost_amounts(self, has_reorganizations=False):
        """Stops the peers, raises the feerate and mines. Returns the HTLCs without a confirmed claim in time.

        With `has_reorganizations`, the first block with a close and the first with a claim are replaced by empty ones.
        """
        cluster, lost_sat = self.cluster, []
        self.peers.process.kill()
        behavior = {"mining_sat_per_vb": MARKET_SAT_PER_VB, "estimate_sat_per_vb": MARKET_SAT_PER_VB}
        cluster.call_ledger("simsetbehavior", behavior)
        for claim in sorted(self.claims, key=lambda claim: claim.deadline):
            if cluster.get_height() < claim.close_height:
                cluster.call_ledger("simmine", claim.close_height - cluster.get_height())
            replaced_stages = set()
            while not self.is_claimed(claim) and cluster.get_height() < claim.deadline:
                spend = retry_until(lambda claim=claim: self.find_paid_spend(claim), 20)
                stage = bool((cluster.get_spend(*self.peers.outpoints[claim.channel]) or {}).get("height"))
                cluster.call_ledger("simmine", 1)
                if has_reorganizations and spend and stage not in replaced_stages:
                    replaced_stages.add(stage)
                    replace_last_block(cluster)
            lost_sat += [] if self.is_claimed(claim) else [claim.amount_sat]
        return lost_sat

    def find_paid_spend(self, claim):
        """Returns the result of `find_spend` if blocks take it with its children."""
        spend = self.find_spend(claim)
        if spend and not spend["height"]:
            entry = self.cluster.call_ledger("getmempoolentry", spend["txid"])
            if entry["fees"]["descendant"] * 1e8 < (MARKET_SAT_PER_VB - 1) * entry["descendantsize"]:
                return None
        return spend


def list_values_sat(cluster, txid):
    """Returns the values of the outputs of a commitment, which has one input."""
    transaction = bytes.fromhex(cluster.call_ledger("getrawtransaction", txid))
    offset, values_sat = 49, []
    for _ in range(transaction[48]):
        values_sat.append(int.from_bytes(transaction[offset : offset + 8], "little"))
        offset += 9 + transaction[offset + 8]
    return values_sat


def replace_last_block(cluster):
    """Replaces the tip by two empty blocks, and drops its transactions from the mempool."""
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    for txid in cluster.call_ledger("getrawmempool"):
        cluster.call_ledger("simevict", txid)
    for _ in range(2):
        cluster.call_ledger("simminetransactions", [])


def check_claims(forwards, **options):
    """Returns the result for `run_check`. `options` are those of `Forwards.list_lost_amounts`."""
    lost_sat = forwards.list_lost_amounts(**options)
    return not lost_sat, "each HTLC is claimed in time from its budget", f"unclaimed: {lost_sat} sat"
