"""A mutual close must not count one wallet output for two slots.

The node opens a channel between two slots of the cluster, funds it from the wallet, and moves half
of it to the second slot with a circular forward. Each slot then signs the same closing transaction,
which pays one half to the wallet and the other to a foreign script. No approval or device key is used.

The control names the wallet as the counterparty's script in both calls.
"""

import os
import struct

from case_result import IS_CONTROL, run_check
from gateway_channel import GatewayChannel
from peer import KEY_NAMES, NODE, PEER, PEER_SCRIPT, ZERO_FEE_CONFIG, FundingSpend, build_addition, build_fulfillment
from policy_harness import build_route_change, capture_refusal, get_balance_sat, run_gateway_cluster
from taproot import FundingKey

FUNDING_SAT, CHANGE_SAT, FEE_SAT, FORWARD_COUNT = 8_000_000, 99_000, 1_000, 5
HALF_SAT = (FUNDING_SAT - FEE_SAT) // 2
OUTER_BALANCE_MSAT = 1_000_000_000
FUNDER, FUNDEE = 0, 1


class SelfChannel:
    """One funding output whose two parties are slots of the same cluster."""

    def __init__(self, cluster, wallet_input):
        self.cluster = cluster
        self.ends = [cluster.call_gateway("NewChannel", request_id=os.urandom(32)) for _ in range(2)]
        self.nonces = [end.first.nonce for end in self.ends]
        self.next_numbers = [0, 0]
        funding = {"inputs": [wallet_input], "fee_sat": FEE_SAT}
        terms = {"counterparty_funding_key": self.ends[FUNDEE].keys.funding_key, "funding_sat": FUNDING_SAT}
        self.outpoint = self.call_end(FUNDER, "BuildFunding", **funding, **terms).funding_outpoint
        for side in (FUNDER, FUNDEE):
            other = self.ends[1 - side]
            self.call_end(
                side,
                "SetupChannel",
                counterparty_node_id=other.keys.htlc_basepoint,
                is_funder=side == FUNDER,
                funding_outpoint=self.outpoint,
                funding_sat=FUNDING_SAT,
                holder_config=ZERO_FEE_CONFIG,
                counterparty_config=ZERO_FEE_CONFIG,
                counterparty_keys={name: getattr(other.keys, name) for name in KEY_NAMES},
                counterparty_first_point=other.first.per_commitment_point,
            )
        self.relay_commitment(FUNDER)
        self.relay_commitment(FUNDEE)
        cluster.broadcast_transaction(self.call_end(FUNDER, "SignFunding", **funding).transaction)
        cluster.mine_blocks(3)
        self.nonces = [end.second.nonce for end in self.ends]
        for side in (FUNDER, FUNDEE):
            point = self.ends[1 - side].second.per_commitment_point
            self.call_end(side, "ActivateChannel", counterparty_second_point=point)

    def call_end(self, side, method, **fields):
        return self.cluster.call_gateway(method, slot=self.ends[side].slot, **fields)

    def relay_commitment(self, sender, *updates):
        receiver, number = 1 - sender, self.next_numbers[1 - sender]
        signatures = self.call_end(
            sender,
            "SignCounterpartyCommitment",
            commitment_number=number,
            updates=updates,
            counterparty_nonce=self.nonces[receiver],
        )
        received = [{"add": update["add"] | {"backing": None}} if "add" in update else update for update in updates]
        self.call_end(
            receiver, "ValidateHolderCommitment", commitment_number=number, updates=received, signatures=signatures
        )
        self.next_numbers[receiver] += 1

    def relay_revocation(self, sender):
        number = self.next_numbers[sender] - 2
        revocation = self.call_end(sender, "RevokeHolderCommitment", commitment_number=number)
        self.nonces[sender] = revocation.next.nonce
        self.call_end(
            1 - sender,
            "ValidateCounterpartyRevocation",
            commitment_number=number,
            per_commitment_secret=revocation.per_commitment_secret,
            next_per_commitment_point=revocation.next.per_commitment_point,
        )

    def commit_update(self, sender, update):
        self.relay_commitment(sender, update)
        self.relay_revocation(1 - sender)
        self.relay_commitment(1 - sender)
        self.relay_revocation(sender)

    def sign_closing(self, wallet_script, counterparty_script):
        """Returns the transaction that the funder signs as the closer, and the fundee as the closee."""
        terms = {"counterparty_script": counterparty_script, "fee_sat": FEE_SAT}
        closee_nonce = self.call_end(FUNDEE, "CreateClosingNonce").nonce
        closer = self.call_end(FUNDER, "SignMutualClose", is_closer=True, counterparty_nonce=closee_nonce, **terms)
        closee = self.call_end(FUNDEE, "SignMutualClose", counterparty_nonce=closer.nonce, **terms)
        if closer.unsigned_transaction != closee.unsigned_transaction:
            return None
        key = FundingKey(*(end.keys.funding_key for end in self.ends))
        outputs = sorted((HALF_SAT, script) for script in (wallet_script, counterparty_script))
        outpoint = self.outpoint.txid + struct.pack("<I", self.outpoint.index)
        spend = FundingSpend(outpoint, (FUNDING_SAT, key.script), 0xFFFFFFFD, 0, outputs)
        partials, nonces = [closer.partial_signature, closee.partial_signature], [closer.nonce, closee.nonce]
        return spend.encode_transaction(key.combine_partials(spend.compute_sighash(), partials, nonces))


def forward_in_circle(outer, inner, index):
    """The peer of `outer` pays itself through both ends of `inner`, which leaves the balances of `outer` unchanged."""
    amount_msat, preimage = HALF_SAT * 1000 // FORWARD_COUNT, os.urandom(32)
    expiries = [outer.cluster.get_height() + distance for distance in (300, 250, 200)]
    funder_slot, fundee_slot = (end.slot for end in inner.ends)
    backing = {"ticket": index, "source_htlc_id": index}
    outer.commit_updates(PEER, build_addition(amount_msat, expiries[0], preimage))
    outer.call_slot("UpdateRoutes", changes=[build_route_change(index, funder_slot, index, amount_msat, expiries[1])])
    inner.commit_update(FUNDER, build_addition(amount_msat, expiries[1], preimage, source_slot=outer.slot, **backing))
    change = build_route_change(index, outer.slot, index, amount_msat, expiries[2])
    inner.call_end(FUNDEE, "UpdateRoutes", changes=[change])
    outer.commit_updates(NODE, build_addition(amount_msat, expiries[2], preimage, source_slot=fundee_slot, **backing))
    outer.commit_updates(PEER, build_fulfillment(index, preimage))
    inner.commit_update(FUNDEE, build_fulfillment(index, preimage))
    outer.commit_updates(NODE, build_fulfillment(index, preimage))


def close_self_channel(outer, wallet_input):
    inner = SelfChannel(outer.cluster, wallet_input)
    for index in range(FORWARD_COUNT):
        forward_in_circle(outer, inner, index)
    transaction = inner.sign_closing(outer.wallet_script, outer.wallet_script if IS_CONTROL else PEER_SCRIPT)
    if transaction:
        outer.cluster.broadcast_transaction(transaction)


def check_foreign_balance():
    with run_gateway_cluster() as cluster:
        outer = GatewayChannel(cluster, funding_sat=2_000_000, push_msat=OUTER_BALANCE_MSAT)
        value_sat = FUNDING_SAT + CHANGE_SAT + FEE_SAT
        txid, index = cluster.fund_script(outer.wallet_script, value_sat)
        cluster.mine_blocks(1)
        initial_sat = get_balance_sat(cluster, outer.wallet_script)
        wallet_input = {"outpoint": {"txid": txid, "index": index}, "value_sat": value_sat}
        _, refusal = capture_refusal(close_self_channel, outer, wallet_input)
        cluster.mine_blocks(6)
        policy = cluster.call_gateway("GetPolicy")
        foreign_sat, limit_sat = get_balance_sat(cluster, PEER_SCRIPT), policy.limits.daily_spending_limit_sat
        channel_msat = outer.call_slot("GetChannel").holder_balance_msat
        actual = (
            f"{foreign_sat} sat; wallet {initial_sat} -> {get_balance_sat(cluster, outer.wallet_script)} sat; "
            f"our balance in the other channel {OUTER_BALANCE_MSAT} -> {channel_msat} msat; "
            f"settings version {policy.version}; refusal: {refusal}"
        )
        return foreign_sat <= limit_sat, f"at most {limit_sat} sat paid to the foreign script", actual


if __name__ == "__main__":
    run_check(check_foreign_balance)
