"""Uneven load on the reference node, from simulated peers and from its commands."""

import itertools
import json
import os
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from deployment import retry_until
from operator_load import approve_admin_operation
from session import Session, draw_amount_msat
from sim_peers import FAIL, FULFILL, HOLD, Peers, derive_hash, derive_peer_id, format_recipient
from wire_relay import WireRelay

FUNDING_SAT = 8_000_000
ROUTING_FEE_MSAT = 5_000
# The arguments of `Peers.broadcast_commitment`.
COMMITMENT_CHOICES = {"newest_revoked": 2, "latest": 0, "random_revoked": 3}


class NodeLoad:
    def __init__(self, session: Session) -> None:
        self.session, self.cluster, self.sleep_between = session, session.cluster, session.sleep_between
        channel_count = session.options.channel_count
        self.peer_count = max(2, channel_count // 2)
        relay = WireRelay(session, self.peer_count)
        self.peers: Any = Peers(self.cluster, self.peer_count, node_addresses=[f"127.0.0.1:{relay.port}"])
        terms = [(index % self.peer_count, FUNDING_SAT, FUNDING_SAT // 2) for index in range(channel_count)]
        self.channels: list[bytes] = self.peers.open_channels(terms, 600)
        self.cumulative_weights = list(itertools.accumulate((rank + 3) ** -0.9 for rank in range(channel_count)))
        # Each opening has its own amount, which identifies its channel.
        self.funding_amounts_sat = itertools.count(3_000_001)
        self.closing_channels: set[bytes] = set()
        # Cycles give even a short run each kind of close.
        self.node_close_modes = itertools.cycle(["offline", "mutual", "connected", "mutual"])
        self.peer_close_actions = itertools.cycle([*COMMITMENT_CHOICES, "shutdown"])
        self.held_payment_ids: set[int] = set()
        # By channel and payment id, the time or the height at which the recipient resolves a held HTLC.
        self.due_times: dict[tuple[bytes, int], float] = {}
        self.due_heights: dict[tuple[bytes, int], int] = {}
        # The height from which a channel's peer claims its HTLCs on the ledger.
        self.claim_heights: dict[bytes, int] = {}
        self.peers.on_htlc = self.handle_htlc
        session.block_callbacks.append(self.handle_block)

    def start_load(self) -> None:
        self.session.repeat_action(self.send_forwards, 0.001)
        self.session.repeat_action(self.resolve_due_htlcs, 0.1)
        requests: list[tuple[str, Callable[[], None], float]] = [
            ("pay", self.send_payment, 1.5),
            ("approved_pay", partial(self.send_payment, True), 4),
            ("invoice", self.receive_payment, 1),
            ("interrupted_invoice", self.receive_interrupted_payment, 8),
            ("interrupted_pay", self.send_interrupted_payment, 30),
            ("close", self.close_from_node, 12),
            ("peer_close", self.close_from_peer, 12),
            ("open", self.open_channel, 6),
            ("expiry", self.send_expiring_forward, 10),
            ("peer_drop", self.drop_peer, 1),
        ]
        for name, action, interval_s in requests:
            self.session.repeat_request(name, action, interval_s, True)

    def draw_channel(self) -> bytes:
        """Prefers a few busy channels, and also draws recently opened ones."""
        for _ in range(20):
            channel = random.choices(self.channels, cum_weights=self.cumulative_weights)[0]
            if random.random() < 0.1:
                channel = random.choice(list(self.peers.peer_indexes)[-30:])
            if channel not in self.closing_channels:
                break
        return channel

    def handle_htlc(self, channel: bytes, payment_id: int, direction: str, change: str) -> None:
        if direction == "outgoing" and payment_id in self.held_payment_ids and change == "added":
            # After the load, blocks come too fast for a long hold.
            hold_s = 0 if self.session.stop_event.is_set() else random.uniform(0.2, 12)
            self.due_times[channel, payment_id] = time.monotonic() + hold_s

    def resolve_due_htlcs(self) -> None:
        for (channel, payment_id), due_time in list(self.due_times.items()):
            if due_time < time.monotonic():
                changes = [change for direction, change in self.peers.changes[payment_id] if direction == "outgoing"]
                self.due_times.pop((channel, payment_id), None)
                # A payment can have several parts on one channel, and each action resolves one.
                if 2 * changes.count("added") > len(changes):
                    self.peers.resolve_htlc(channel, payment_id, FULFILL if payment_id % 4 else FAIL)
                    self.due_times[channel, payment_id] = time.monotonic() + 2

    def handle_block(self) -> None:
        self.resolve_due_htlcs()
        for key, height in list(self.due_heights.items()):
            if height <= self.cluster.height and self.due_heights.pop(key, 0):
                self.peers.resolve_htlc(*key, random.choice([FULFILL, FAIL]))
        for channel, height in list(self.claim_heights.items()):
            if height <= self.cluster.height:
                self.peers.claim_htlcs(channel)

    def send_forwards(self) -> None:
        """Sends forwards for a few seconds, at a multiple of the mean rate."""
        rate = self.session.options.forwards_per_s * random.choice([0.3, 0.7, 1, 1, 2])
        next_time = time.monotonic()
        end_time = next_time + random.uniform(1, 4)
        while (next_time := next_time + random.expovariate(rate)) < end_time:
            if self.session.stop_event.wait(next_time - time.monotonic()):
                return
            payment_id = self.peers.allocate_payment_id()
            if (resolution := random.choices([FULFILL, FAIL, HOLD], [80, 12, 8])[0]) == HOLD:
                self.held_payment_ids.add(payment_id)
            fee_msat = ROUTING_FEE_MSAT if random.random() < 0.9 else random.randrange(2000)
            channels = self.draw_channel(), self.draw_channel()
            self.peers.send_forward_msat(*channels, draw_amount_msat(), resolution, fee_msat, payment_id=payment_id)

    def disconnect_peer(self, channel: bytes, block_count: int) -> None:
        peer, end_height = self.peers.peer_indexes[channel], self.cluster.height + block_count
        self.peers.set_offline(peer)
        retry_until(lambda: self.cluster.height >= end_height, 1000, 0.2)
        self.peers.set_offline(peer, False)

    def send_expiring_forward(self) -> None:
        """Sends forwards that the recipient resolves near their expiry or never, while the sender may be offline."""
        incoming, outgoing = random.sample(self.channels, 2)
        distance, mode = random.randrange(21, 26), random.choice(["near_expiry", "near_expiry", "never", "offline"])
        for _ in range(random.choice([1, 1, 3])):
            amount_msat = draw_amount_msat()
            payment_id = self.peers.send_forward_msat(incoming, outgoing, amount_msat, HOLD, ROUTING_FEE_MSAT, distance)
            if mode != "never":
                block_count = 4 if mode == "offline" else distance + random.randrange(-2, 5)
                self.due_heights[outgoing, payment_id] = self.cluster.height + block_count
        self.claim_heights[incoming] = 0
        self.claim_heights.setdefault(outgoing, self.cluster.height + random.choice([0, distance + 15]))
        if mode == "offline":
            self.peers.wait_until_offered(payment_id, 5)
            self.disconnect_peer(incoming, distance + random.randrange(30, 41))

    def send_payment(self, is_approved: bool = False, holding_peer: int | None = None) -> None:
        peer, amount_msat = self.peers.peer_indexes[self.draw_channel()], draw_amount_msat()
        resolution = random.choices([FULFILL, FAIL, HOLD], [5, 2, 3])[0]
        if holding_peer is not None:
            peer, resolution = holding_peer, HOLD
        elif random.random() < 0.1:
            # No single channel has this balance.
            amount_msat = random.randrange(520, 600) * FUNDING_SAT
        payment_id = self.peers.allocate_payment_id()
        payment_hash, arguments = derive_hash(payment_id), format_recipient(peer, payment_id, resolution)
        if resolution == HOLD:
            self.held_payment_ids.add(payment_id)
        if is_approved:
            act = f"payment --payment-hash {payment_hash} --amount-msat {amount_msat}"
            if not (path := approve_admin_operation(self.session, act)):
                return
            arguments += f" --approval {path}"
        terms = {"payment_hash": payment_hash, "amount_msat": amount_msat, "is_approved": is_approved}
        for _ in range(3):
            self.session.run_command("pay", f"pay --dir NODE {arguments} --amount-msat {amount_msat}", **terms)
            self.sleep_between(0.3, 20)
            if self.session.stop_event.is_set():
                return

    def create_invoice(self, part_count: int) -> tuple[str, list[int]] | None:
        """Returns the payment hash, and the amounts of the parts that pay it."""
        amounts_msat = [draw_amount_msat() for _ in range(part_count)]
        result = self.session.run_command("invoice", f"invoice --dir NODE --amount-msat {sum(amounts_msat)}")
        return (json.loads(result.stdout)["payment_hash"], amounts_msat) if result.status == 0 else None

    def receive_payment(self) -> None:
        """Pays an invoice in parts, and then tries to pay it again."""
        if invoice := self.create_invoice(random.choice([1, 2, 3, 5])):
            for _ in range(2):
                for amount_msat in invoice[1]:
                    is_late = "expiry" in self.session.enabled and random.random() < 0.03
                    distance = random.randrange(18, 28) if is_late else 150
                    self.peers.send_invoice_part(self.draw_channel(), invoice[0], amount_msat, distance)
                    self.sleep_between(0.001, 1)
                self.sleep_between(0.05, 15)
                if self.session.stop_event.is_set():
                    return

    def interrupt_channel(self, channel: bytes) -> None:
        self.claim_heights[channel] = 0
        if random.random() < 0.5:
            self.disconnect_peer(channel, random.randrange(10, 40))
        else:
            random.choice([self.close_from_node, self.close_from_peer])(channel)

    def receive_interrupted_payment(self) -> None:
        """Sends parts that expire soon, and interrupts the first one's channel around the last one's arrival."""
        channels = random.sample(self.channels, random.choice([2, 3]))
        if not (invoice := self.create_invoice(len(channels))):
            return
        payment_hash, amounts_msat = invoice
        for channel, amount_msat in zip(channels[:-1], amounts_msat, strict=False):
            self.peers.send_invoice_part(channel, payment_hash, amount_msat, random.randrange(22, 46))
        time.sleep(random.uniform(0.5, 2))
        if interrupts_first := random.random() < 0.5:
            self.session.start_thread(self.interrupt_channel, channels[0])
            self.sleep_between(0.005, 6)
        self.peers.send_invoice_part(channels[-1], payment_hash, amounts_msat[-1], random.randrange(22, 46))
        if not interrupts_first:
            self.sleep_between(0.02, 0.6)
            self.interrupt_channel(channels[0])

    def send_interrupted_payment(self) -> None:
        peer = self.peers.peer_indexes[random.choice(self.channels)]
        self.session.start_thread(self.send_payment, random.random() < 0.5, peer)
        time.sleep(random.uniform(0.2, 2))
        for channel in list(self.peers.channels_by_peer[peer]):
            self.session.start_thread(self.interrupt_channel, channel)

    def mark_closing(self, channel: bytes | None) -> bytes:
        channel = channel or self.draw_channel()
        self.closing_channels.add(channel)
        self.claim_heights[channel] = 0
        return channel

    def close_from_node(self, channel: bytes | None = None) -> None:
        channel, mode = self.mark_closing(channel), next(self.node_close_modes)
        # A connected peer answers a force close with its own commitment, which replaces ours.
        if mode == "offline":
            self.session.start_thread(self.disconnect_peer, channel, 4)
            time.sleep(0.2)
        arguments = f"channel close --dir NODE {channel.hex()} --timeout-s 30" + " --force" * (mode != "mutual")
        self.session.run_command("close", arguments, channel_id=channel.hex(), is_forced=mode != "mutual")

    def close_from_peer(self, channel: bytes | None = None) -> None:
        channel, action = self.mark_closing(channel), next(self.peer_close_actions)
        self.session.write_event("peer_close", channel_id=channel.hex(), action=action)
        if action == "shutdown":
            self.peers.send_shutdown(channel, random.choice([None, 1000]))
        else:
            self.peers.broadcast_commitment(channel, COMMITMENT_CHOICES[action])

    def open_channel(self) -> None:
        peer, amount_sat = random.randrange(self.peer_count), next(self.funding_amounts_sat)
        if random.random() < 0.4:
            self.peers.request_channel(peer, FUNDING_SAT, FUNDING_SAT // 2)
        else:
            arguments = f"channel open --dir NODE --peer-id {derive_peer_id(peer)} --amount-sat {amount_sat}"
            self.session.run_command("open", arguments, amount_sat=amount_sat)

    def drop_peer(self) -> None:
        peer = self.peers.peer_indexes[self.draw_channel()]
        if random.random() < 0.8:
            self.peers.drop_at_message(peer, random.choice([128, 130, 131, 132, 133, 136]), random.randrange(4))
        else:
            self.peers.set_offline(peer)
            self.sleep_between(0.1, 8)
            self.peers.set_offline(peer, False)

    def hold_forwards(self) -> None:
        """Leaves forwards in flight that expire together, which their recipients then claim on the ledger."""
        for _ in self.channels:
            channels, distance = (self.draw_channel(), self.draw_channel()), random.randrange(30, 34)
            self.peers.send_forward_msat(*channels, draw_amount_msat(), HOLD, ROUTING_FEE_MSAT, distance)
            time.sleep(0.05)

    def abandon_channels(self) -> None:
        """Has peers close and breach channels, and claim every HTLC that they can, once the node is lost."""
        for _ in range(len(self.channels) // 8):
            self.close_from_peer()
        self.claim_heights.update(dict.fromkeys(self.peers.peer_indexes, 0))

    def wait_until_idle(self) -> list[dict[str, Any]]:
        """Returns the node's channels once no open one has an HTLC, or after a timeout."""

        def is_idle() -> bool:
            self.resolve_due_htlcs()
            channels = self.cluster.try_node_call("list_channels")["Ok"]
            return not any(state["phase"] == "ready" and state["pending_htlc_count"] for state in channels)

        # An incomplete payment's parts fail after 60 s.
        retry_until(is_idle, 90, 0.5)
        return list(retry_until(lambda: self.cluster.try_node_call("list_channels")["Ok"], 60) or [])

    def verify_channels(self) -> None:
        """Offers an HTLC with an unknown hash on each open channel, and records the node's states afterward."""
        states = [state for state in self.wait_until_idle() if state["phase"] == "ready"]
        channels = {bytes.fromhex(state["channel_id"]) for state in states} - self.closing_channels
        outcomes: dict[bytes, str | None] = dict.fromkeys(channels)
        # A disconnection that `drop_peer` has armed can discard a probe.
        for _ in range(3):
            remaining = [channel for channel, outcome in outcomes.items() if outcome != "failed"]
            retry_until(partial(self.peers.usable.issuperset, remaining), 30)
            payment_ids = {}
            for channel in remaining:
                payment_ids[channel] = self.peers.send_invoice_part(channel, os.urandom(32).hex(), 1000)
                time.sleep(0.01)
            retry_until(partial(set(payment_ids.values()).issubset, self.peers.outcomes), 30)
            outcomes.update({channel: self.peers.outcomes.get(payment_ids[channel]) for channel in remaining})
        self.session.write_event("probes", outcomes={channel.hex(): outcome for channel, outcome in outcomes.items()})
        self.session.write_event("channel_list", channels=self.wait_until_idle())

    def record_stored_secrets(self, secrets: list[bytes]) -> None:
        """Records how many devices have each of `secrets` in their stores."""
        # A page boundary can split a secret, so its first or last 8 bytes suffice.
        parts = {int.from_bytes(part, sys.byteorder): s.hex() for s in secrets for part in (s[:8], s[-8:])}
        counts = dict.fromkeys(parts.values(), 0)
        for name in self.cluster.devices:
            paths = (self.cluster.directory / name / "data/store").rglob("*")
            data = b"".join(path.read_bytes() for path in paths if path.is_file()).replace(bytes(64), b"")
            view, size = memoryview(data + bytes(8)), len(data) // 8 * 8
            found = (parts.keys() & view[offset : offset + size].cast("Q") for offset in range(8))
            for secret in {parts[part] for part in itertools.chain(*found)}:
                counts[secret] += 1
        self.session.write_event("stored_secrets", device_counts=counts)

    def finish_record(self) -> None:
        notes = [(channel_id, text) for channel_id, kind, text in self.peers.errors if kind == "violation"]
        self.session.write_event("peer_violations", notes=notes)
