"""Controls `lnquorum sim-peers`. crates/testkit/src/peers/api.rs has the encoding."""

import collections
import hashlib
import socket
import struct
import threading
import time

import blake3
import coincurve

from checks import TIMEOUT_S, require_true
from deployment import EVENT_TIMEOUT_S, retry_until

FULFILL, FAIL, HOLD = range(3)
SEED = blake3.blake3(bytes(8), derive_key_context="lnquorum simulated peers v1").digest()
MAX_OPENING_COUNT = 64


def derive_bytes(tag, index):
    return blake3.blake3(struct.pack("<Q", index) + tag, key=SEED).digest()


def derive_peer_id(peer_index):
    return coincurve.PrivateKey(derive_bytes(b"node", peer_index)).public_key.format().hex()


def derive_hash(payment_id):
    return hashlib.sha256(derive_bytes(b"preimage", payment_id)).hexdigest()


def encode_payload(payment_id, resolution):
    return struct.pack("<QB", payment_id, resolution).ljust(32, b"\0").hex()


def format_recipient(peer_index, payment_id, resolution=FULFILL):
    """Returns the arguments of `lnquorum pay` for a payment that the peer answers with `resolution`."""
    recipient = f"--peer-id {derive_peer_id(peer_index)} --payment-hash {derive_hash(payment_id)}"
    return f"{recipient} --payload {encode_payload(payment_id, resolution)}"


class Peers:
    def __init__(self, cluster, peer_count, options="", node_addresses=None):
        """The peers dial `node_addresses`, by default every node host of `cluster`."""
        self.cluster, address = cluster, cluster.allocate_address()
        host, port = address.split(":")
        nodes = " ".join(f"--node {node}" for node in node_addresses or cluster.peer_addresses.values())
        self.process = cluster.spawn_process(
            f"peers{port}",
            f"sim-peers --listen {address} {nodes} --node-id {cluster.node_id.hex()} "
            f"--ledger-url {cluster.ledger_url} --peer-count {peer_count} {options}",
        )
        self.socket = require_true(
            retry_until(lambda: socket.create_connection((host, port))), "sim-peers did not start"
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(b"lnqpeer\x02" + struct.pack("<II", 0, 1))
        self.connected, self.usable, self.funded, self.open_failures = set(), set(), {}, {}
        self.peer_indexes, self.outpoints, self.outcomes, self.snapshots = {}, {}, {}, {}
        self.channels_by_peer, self.changes = collections.defaultdict(list), collections.defaultdict(list)
        self.errors, self.transactions, self.on_htlc = [], [], None
        self.request_count = self.payment_count = self.disconnect_count = 0
        self.lock = threading.RLock()
        threading.Thread(target=self.read_events, daemon=True).start()
        require_true(retry_until(lambda: len(self.connected) == peer_count, 90), "the peers did not connect")

    def read_events(self):
        stream = self.socket.makefile("rb")
        try:
            stream.read(8)
            while len(header := stream.read(4)) == 4:
                frame = stream.read(int.from_bytes(header, "big"))
                self.handle_event(*struct.unpack_from("<IB", frame, 8), frame[13:])
        except OSError:
            pass

    def handle_event(self, peer_index, kind, body):
        if kind == 0:
            self.connected.add(peer_index)
        elif kind == 1:
            self.connected.discard(peer_index)
            self.disconnect_count += 1
            self.usable.difference_update(self.channels_by_peer[peer_index])
        elif kind == 2:
            self.open_failures[struct.unpack_from("<I", body)[0]] = body[8:].decode()
        else:
            self.handle_channel_event(peer_index, body[:32], body[32], body[33:])

    def handle_channel_event(self, peer_index, channel, kind, body):
        if kind == 0:
            self.peer_indexes[channel] = peer_index
            self.channels_by_peer[peer_index].append(channel)
            self.outpoints[channel] = body[-36:-4][::-1].hex(), struct.unpack("<I", body[-4:])[0]
            if body[0]:
                self.funded[struct.unpack_from("<I", body, 1)[0]] = channel
        elif kind == 1:
            self.usable.add(channel)
        elif kind == 2:
            payment_id, offerer, change = struct.unpack_from("<QBB", body)
            self.changes[payment_id].append(
                (["incoming", "outgoing"][offerer], ["added", "fulfilled", "failed"][change])
            )
            if offerer == 0 and change:
                self.outcomes[payment_id] = self.changes[payment_id][-1][1]
            if self.on_htlc:
                self.on_htlc(channel, payment_id, *self.changes[payment_id][-1])
        elif kind == 4:
            self.outcomes[struct.unpack_from("<Q", body)[0]] = f"not offered: {body[12:].decode()}"
        elif kind in (5, 6, 9):
            self.errors.append(
                (channel.hex(), {5: "error", 6: "violation", 9: "failed action"}[kind], body[4:].decode())
            )
        elif kind == 7:
            self.transactions.append((channel, body[4:36][::-1].hex()))
        elif kind == 10:
            keys = "is_usable is_idle peer_number node_number peer_msat node_msat htlc_count".split()
            self.snapshots[channel] = dict(zip(keys, struct.unpack_from("<BBQQQQI", body), strict=False))

    def send_command(self, body):
        with self.lock:
            self.socket.sendall(struct.pack(">I", len(body)) + body)

    def send_action(self, channel, body):
        self.send_command(b"\x01" + channel + body)

    def request_channel(self, peer_index, funding_sat=1_000_000, push_sat=500_000):
        self.request_count += 1
        self.send_command(struct.pack("<BIIQQ", 0, peer_index, self.request_count, funding_sat, push_sat * 1000))
        return self.request_count

    def open_channels(self, specifications, timeout_s=90):
        """Returns a usable channel for each peer index, or for each (peer_index, funding_sat, push_sat)."""
        cluster, request_ids = self.cluster, []

        def count_pending():
            return self.request_count - len(self.funded) - len(self.open_failures)

        for terms in specifications:
            request_ids.append(
                self.request_channel(*terms) if isinstance(terms, tuple) else self.request_channel(terms)
            )
            retry_until(lambda: count_pending() < MAX_OPENING_COUNT, timeout_s, 0.005)
        retry_until(lambda: {*self.funded, *self.open_failures}.issuperset(request_ids), timeout_s)
        require_true(self.funded.keys() >= set(request_ids), f"no funding: {self.open_failures}")
        channels = [self.funded[request_id] for request_id in request_ids]
        for txid in {self.outpoints[channel][0] for channel in channels}:
            is_broadcast = retry_until(lambda txid=txid: cluster.call_ledger("simgettransaction", txid), timeout_s)
            require_true(is_broadcast, f"the funding {txid} was not broadcast")
        cluster.generate_blocks(6)
        self.wait_until_usable(channels, timeout_s)
        # The voters and the watchtowers poll the ledger.
        time.sleep(1.5)
        return channels

    def wait_until_usable(self, channels, timeout_s=TIMEOUT_S):
        """Waits for the peers and for the node. Either can be first, and the node refuses HTLCs until it is ready."""

        def is_usable_on_node():
            summaries = self.cluster.try_node_call("list_channels")["Ok"]
            usable_ids = {summary["channel_id"] for summary in summaries if summary["is_usable"]}
            return usable_ids.issuperset(channel.hex() for channel in channels)

        require_true(
            retry_until(lambda: self.usable.issuperset(channels), timeout_s), "a channel is unusable on a peer"
        )
        require_true(retry_until(is_usable_on_node, timeout_s), "a channel is unusable on the node")

    def allocate_payment_id(self):
        with self.lock:
            self.payment_count += 1
            return self.payment_count

    def send_forward(self, incoming, outgoing, amount_sat=20_000, resolution=FULFILL, expiry_height=None):
        """`expiry_height` is that of the outgoing HTLC, by default 400 blocks ahead."""
        expiry_height = expiry_height or self.cluster.get_height() + 400
        return self.send_forward_msat(incoming, outgoing, amount_sat * 1000, resolution, expiry_height=expiry_height)

    def send_forward_msat(
        self,
        incoming,
        outgoing,
        amount_msat,
        resolution=FULFILL,
        fee_msat=0,
        distance=100,
        gap=50,
        payment_id=None,
        expiry_height=None,
    ):
        """The outgoing HTLC expires at `expiry_height`, or `distance` blocks after `cluster.height`."""
        payment_id, expiry = payment_id or self.allocate_payment_id(), expiry_height or self.cluster.height + distance
        self.send_action(
            incoming,
            struct.pack("<BQBQIB", 0, payment_id, 0, amount_msat + fee_msat, expiry + gap, 1)
            + outgoing
            + struct.pack("<QIB", amount_msat, expiry, resolution),
        )
        return payment_id

    def wait_for_outcome(self, payment_id, timeout_s=EVENT_TIMEOUT_S):
        return retry_until(lambda: self.outcomes.get(payment_id), timeout_s, 0.01)

    def wait_for_forward(self, incoming, outgoing, timeout_s=EVENT_TIMEOUT_S):
        """Repeats a forward until it is fulfilled or `timeout_s` has passed, and returns its last outcome."""
        deadline_s, outcome = time.monotonic() + timeout_s, None
        while outcome != "fulfilled" and time.monotonic() < deadline_s:
            time.sleep(0.5 if outcome else 0)
            outcome = self.wait_for_outcome(
                self.send_forward(incoming, outgoing), max(2, deadline_s - time.monotonic())
            )
        return outcome

    def run_forward(self, incoming, outgoing, amount_sat):
        return self.wait_for_outcome(
            self.send_forward(incoming, outgoing, amount_sat, FULFILL, self.cluster.get_height() + 100)
        )

    def wait_until_offered(self, payment_id, timeout_s=EVENT_TIMEOUT_S):
        return retry_until(lambda: ("outgoing", "added") in self.changes[payment_id], timeout_s, 0.01)

    def hold_forward(self, incoming, outgoing, amount_sat=20_000, expiry_height=None):
        payment_id = self.send_forward(incoming, outgoing, amount_sat, HOLD, expiry_height)
        require_true(self.wait_until_offered(payment_id), f"no held forward: {self.outcomes.get(payment_id)}")
        return payment_id

    def create_invoice(self, incoming, outgoing):
        """Returns the id and the hash of a forward that has failed."""
        payment_id = self.hold_forward(incoming, outgoing, 5000, self.cluster.get_height() + 100)
        self.resolve_htlc(outgoing, payment_id, FAIL)
        require_true(self.wait_for_outcome(payment_id) == "failed", "the forward did not fail")
        self.changes[payment_id].clear()
        return payment_id, derive_hash(payment_id)

    def build_pay_command(self, channel, invoice, amount_sat, resolution=FULFILL):
        """Returns the `pay` command for `invoice`, which the peer of `channel` answers with `resolution`."""
        recipient = format_recipient(self.peer_indexes[channel], invoice[0], resolution)
        return f"pay --dir node {recipient} --amount-msat {amount_sat * 1000}"

    def resolve_htlc(self, channel, payment_id, resolution=FULFILL):
        self.send_action(channel, struct.pack("<BQB", 1, payment_id, resolution))

    def send_invoice_part(self, channel, payment_hash, amount_msat, distance=150):
        payment_id = self.allocate_payment_id()
        self.send_action(
            channel,
            struct.pack("<BQB", 0, payment_id, 1)
            + bytes.fromhex(payment_hash)
            + struct.pack("<QIB", amount_msat, self.cluster.height + distance, 0),
        )
        return payment_id

    def send_shutdown(self, channel, fee_sat=None):
        self.send_action(channel, b"\x03" + (struct.pack("<BQ", 1, fee_sat) if fee_sat else b"\0"))

    def broadcast_commitment(self, channel, choice=0):
        self.send_action(channel, bytes([4, choice]))

    def claim_htlcs(self, channel):
        self.send_action(channel, b"\x05")

    def set_offline(self, peer, is_offline=True):
        self.send_command(struct.pack("<BBIB", 2, 1, peer, int(is_offline)))

    def drop_at_message(self, peer, message_type, drop_point):
        self.send_command(struct.pack("<BBIBHB", 2, 1, peer, 2, message_type, drop_point))

    def get_snapshot(self, channel):
        self.snapshots.pop(channel, None)
        self.send_action(channel, b"\x07")
        return retry_until(lambda: self.snapshots.get(channel), interval_s=0.01)

    def wait_until_idle(self, *channels):
        """Waits until no update of `channels` is outstanding, and the node has stored each peer's last secret."""

        def is_idle(channel):
            snapshot, summaries = self.get_snapshot(channel), self.cluster.try_node_call("list_channels")["Ok"]
            numbers = {summary["channel_id"]: summary["remote_number"] for summary in summaries}
            return snapshot["is_idle"] and numbers[channel.hex()] == snapshot["peer_number"]

        require_true(retry_until(lambda: all(map(is_idle, channels))), "a channel is not idle")

    def wait_for_close(self, channel):
        """Waits until the mempool or a block has a spend of the funding output."""
        require_true(retry_until(lambda: self.cluster.get_spend(*self.outpoints[channel])), "no close was broadcast")

    def is_funding_spent(self, channel):
        return self.cluster.call_ledger("gettxout", *self.outpoints[channel], False) is None
