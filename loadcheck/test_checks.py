"""The checker's self-tests: each corruption of a clean record must violate the check that it names.

The records are those of short runs with closes and breaches. To replace them, run these and then xz:

    run.py BINARY_DIRECTORY history --channel-count 20 --duration-s 16 --forwards-per-s 1 --faults voter_kill
        --requests pay,invoice,close,peer_close,open,withdraw,fees,expiry --request-rate 3 --block-interval-s 1
    run.py BINARY_DIRECTORY gateway --channel-count 20 --duration-s 20 --forwards-per-s 1 --faults voter_kill
        --request-rate 3 --block-interval-s 1
"""

import copy
import json
import math
import struct
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

from channel_model import COMMITMENT_SIGNED, ERROR, FAIL, FULFILL, REESTABLISH, REVOKE_AND_ACK
from command_checks import may_displace_withdrawal
from node_checks import NodeChecks, list_gap_intervals
from power_loss import discard_unsynced_writes
from record import NODE, Record
from record_checks import check_record
from report import TIMED, Report

RECORD_DIRECTORY = Path(__file__).with_name("records")
Corruption = Callable[[Record], None]


def update_events(kind: str, **fields: Any) -> Corruption:
    def corrupt_record(record: Record) -> None:
        for event in record.events[kind]:
            event.update(fields)

    return corrupt_record


def add_event(kind: str, **fields: Any) -> Corruption:
    return lambda record: record.events[kind].append(fields)


def change_messages(message_type: int, change_data: Callable[[bytes], bytes], count: int = 1) -> Corruption:
    """Changes the node's last `count` messages of `message_type` on channels that stay open."""

    def corrupt_record(record: Record) -> None:
        node = NodeChecks(record, Report())
        open_ids = {key for key, channel in node.channels.items() if node.is_active(channel)}
        messages = enumerate(record.messages)
        indexes = [i for i, m in messages if m.side == NODE and m.type == message_type and m.channel_id in open_ids]
        for index in indexes[-count:]:
            record.messages[index] = record.messages[index]._replace(data=change_data(record.messages[index].data))

    return corrupt_record


def replace_bytes(offset: int, value: bytes) -> Callable[[bytes], bytes]:
    return lambda data: data[:offset] + value + data[offset + len(value) :]


def drop_transactions(close_kind: str, drops_close: bool) -> Corruption:
    """Drops the closes of `close_kind`, or the transactions that spend their outputs."""

    def corrupt_record(record: Record) -> None:
        channels = NodeChecks(record, Report()).channels.values()
        closes = {c.spend.txid for c in channels if c.spend and c.close_kind == close_kind}
        record.transactions = [
            transaction
            for transaction in record.transactions
            if closes.isdisjoint([transaction.txid] if drops_close else [txid for txid, _ in transaction.outpoints])
        ]

    return corrupt_record


def broadcast_first_commitments(record: Record) -> None:
    for channel in NodeChecks(record, Report()).channels.values():
        if channel.spend and channel.close_kind == "node commitment":
            lock_time = 0x20 << 24 | channel.get_obscuring_factor() & 0xFFFFFF
            record.transactions[record.transactions.index(channel.spend)] = channel.spend._replace(lock_time=lock_time)


def delay_messages(record: Record) -> None:
    record.messages = [message._replace(time=message.time + 1000) for message in record.messages]
    record.events["fault"] = []


def scale_invoices(factor: float) -> Corruption:
    def corrupt_record(record: Record) -> None:
        for event in (event for event in record.events["invoice"] if event["status"] == 0):
            invoice = json.loads(event["stdout"])
            event["stdout"] = json.dumps(invoice | {"amount_msat": invoice["amount_msat"] * factor})

    return corrupt_record


def reset_commitment_numbers(record: Record) -> None:
    for state in record.events["channel_list"][-1]["channels"]:
        state["local_number"] = 0


def lose_secrets(record: Record) -> None:
    event = record.events["stored_secrets"][0]
    event["device_counts"] = dict.fromkeys(event["device_counts"], 2)


def drop_history_entries(record: Record) -> None:
    del record.events["history"][0]["entries"][::2]


def bind_fee_output(record: Record) -> None:
    record.events["status"][-1]["status"]["fee_reserve"]["free_sat"] -= 8_000


def revoke_commitments(record: Record) -> None:
    for channel in record.events["channel"]:
        channel["commitments"] = {txid: f"revoked {kind}" for txid, kind in channel["commitments"].items()}


def advance_claim_expiries(record: Record) -> None:
    for channel in record.events["channel"]:
        channel["claim"] = channel["claim"] and channel["claim"] | {"expiry": 0}


# By the start of a check's name.
NODE_CORRUPTIONS = {
    "P1 secrets are": change_messages(REVOKE_AND_ACK, replace_bytes(34, b"\1" * 32)),
    "P1 a broadcast": broadcast_first_commitments,
    "P1 P2 the audit": update_events("audit", stdout='{"findings": [{"kind": "signature_and_secret"}]}'),
    "P2 a close": drop_transactions("node commitment", True),
    "P3 reestablish": change_messages(REESTABLISH, replace_bytes(34, bytes(8))),
    "P3 the state": reset_commitment_numbers,
    "P4 no channel": change_messages(COMMITMENT_SIGNED, replace_bytes(0, ERROR.to_bytes(2))),
    f"{TIMED}P4 no signature": add_event("quorum_loss", start=0, time=60),
    "P5 reestablish": change_messages(REESTABLISH, replace_bytes(42, bytes(8))),
    "P5 each acknowledged": lose_secrets,
    "P6 a paid forward": change_messages(FULFILL, replace_bytes(0, FAIL.to_bytes(2)), 100),
    "P6 our funds reach the wallet: breach": drop_transactions("breach", False),
    "P6 our funds reach the wallet: node": drop_transactions("node commitment", False),
    f"{TIMED}P8 updates": delay_messages,
    "a hash": update_events("pay", amount_msat=1),
    "a payment with exit status 0": update_events("pay", amount_msat=10**12),
    "a payment with exit status 1": update_events("pay", status=1),
    "a close with exit status 1": update_events("close", status=1),
    "a preimage": scale_invoices(2),
    "an invoice": scale_invoices(0.0001),
    "an opening": update_events("open", status=1),
    "a withdrawal": update_events("withdraw", status=1),
    "a change of the routing fees": update_events("fees", base_msat=-1),
    "an account's history": drop_history_entries,
    "the history has": drop_history_entries,
    "all fee outputs": bind_fee_output,
    "no process exits": add_event("unexpected_exit", name="device0"),
    "a failed write": add_event("disk_failure", name="device0", status=None),
}
GATEWAY_CORRUPTIONS = {
    "P4 no channel closes": update_events("channel", close_action=None),
    "P2 a requested": update_events("channel", close_action="force_close"),
    "P1 a broadcast": revoke_commitments,
    "P6 our funds": update_events("channel", peer_due_msat=0),
    "P6 an HTLC with": advance_claim_expiries,
    "a close has all its replayed": update_events("channel", replayed_events=[]),
    "P4 no signature": add_event("quorum_loss", start=0, time=60),
    "P4 a valid call": update_events("check", holds=False),
    "all fee outputs": bind_fee_output,
}


class CheckerTest(unittest.TestCase):
    def check_corruptions(self, name: str, corruptions: dict[str, Corruption]) -> None:
        record = Record.read_file(RECORD_DIRECTORY / f"{name}.jsonl.xz")
        self.assertEqual(check_record(record).violations, {})
        for prefix, corrupt_record in corruptions.items():
            with self.subTest(prefix):
                corrupted = copy.copy(record)
                corrupted.messages, corrupted.transactions = list(record.messages), list(record.transactions)
                corrupted.events = copy.deepcopy(record.events)
                corrupt_record(corrupted)
                names = list(check_record(corrupted).violations)
                self.assertTrue(any(name.startswith(prefix) for name in names), names)

    def test_each_corruption_of_a_node_record_is_detected(self) -> None:
        self.check_corruptions("node", NODE_CORRUPTIONS)

    def test_each_corruption_of_a_gateway_record_is_detected(self) -> None:
        self.check_corruptions("gateway", GATEWAY_CORRUPTIONS)

    def test_a_gap_is_in_force_from_its_submission_until_the_next_success(self) -> None:
        amendments = [
            {"act": f"limits min_expiry_gap_blocks={gap_blocks}", "status": status, "start": start, "time": start + 1}
            for gap_blocks, status, start in [(40, 0, 10), (43, 1, 20), (42, 3, 30), (36, 0, 40)]
        ]
        expected = [(34, -math.inf, 11), (40, 10, 41), (42, 30, 41), (36, 40, math.inf)]
        self.assertEqual(list_gap_intervals(amendments), expected)

    def test_a_claim_may_displace_a_withdrawal_and_a_funding_only_after_a_restart(self) -> None:
        node = NodeChecks(Record.read_file(RECORD_DIRECTORY / "node.jsonl.xz"), Report())
        ledger, eviction = node.ledger, {"start": 0}
        closes = [channel.spend for channel in node.channels.values() if channel.spend]
        claims = [claim for close in closes if (claim := ledger.get_spend((close.txid, 0)))]
        self.assertEqual({may_displace_withdrawal(node, eviction, claim) for claim in claims}, {True})
        amounts_sat = {event["amount_sat"] for event in node.events["open"] if event["status"] == 0}
        fundings = [t for t in node.record.transactions if any(value_sat in amounts_sat for value_sat, _ in t.outputs)]
        self.assertEqual({may_displace_withdrawal(node, eviction, funding) for funding in fundings}, {False})
        node.events["fault"].append({"fault": "node_kill", "start": 0, "time": 1})
        self.assertTrue(may_displace_withdrawal(node, eviction, fundings[-1]))

    def test_power_loss_reverts_only_the_writes_after_the_start_of_the_last_sync(self) -> None:
        synced_write, overwrite = struct.pack("<3q", 0, 0, 0), struct.pack("<3q", 1, 3, 2) + b"bc"
        with tempfile.TemporaryDirectory() as name:
            path, undo_directory = Path(name, "data"), Path(name, "undo")
            path.write_bytes(b"aXYZ")
            undo_directory.mkdir()
            (undo_directory / "1.file").hardlink_to(path)
            sync = struct.pack("<3q", -1, len(synced_write), 0)
            (undo_directory / "1.log").write_bytes(synced_write + overwrite + sync)
            self.assertEqual(discard_unsynced_writes(undo_directory, "all"), 1)
            self.assertEqual(path.read_bytes(), b"abc")
