"""Reads a record: one JSON event on each line, with the BOLT messages, command results, faults and blocks."""

import bisect
import hashlib
import io
import json
import lzma
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple, Self

Event = dict[str, Any]
Outpoint = tuple[bytes, int]
# A message's sender, or the change of a connection.
PEER, NODE, CONNECTED, DISCONNECTED = range(4)


class Message(NamedTuple):
    time: float
    peer: int
    side: int
    data: bytes

    @property
    def type(self) -> int:
        return int.from_bytes(self.data[:2])

    @property
    def channel_id(self) -> bytes:
        return self.data[2:34]

    def read_integer(self, offset: int, size: int = 8) -> int:
        return int.from_bytes(self.data[offset : offset + size])


class Transaction(NamedTuple):
    txid: bytes
    height: int
    outpoints: list[Outpoint]
    # Each output's value in sat, and its script.
    outputs: list[tuple[int, bytes]]
    witnesses: list[list[bytes]]
    lock_time: int
    sequence: int


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


class BlockReader(io.BytesIO):
    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def read_count(self) -> int:
        count = self.read_integer(1)
        return count if count < 253 else self.read_integer(2 << count - 253)

    def read_script(self) -> bytes:
        return self.read(self.read_count())

    def read_transaction(self, height: int) -> Transaction:
        version = self.read(4)
        has_witnesses = self.getvalue()[self.tell()] == 0
        start = self.seek(2 * has_witnesses, io.SEEK_CUR)
        inputs = [
            ((self.read(32), self.read_integer(4)), self.read_script(), self.read_integer(4))
            for _ in range(self.read_count())
        ]
        outputs = [(self.read_integer(8), self.read_script()) for _ in range(self.read_count())]
        body = self.getvalue()[start : self.tell()]
        witnesses = [[self.read_script() for _ in range(has_witnesses and self.read_count())] for _ in inputs]
        lock_time = self.read(4)
        txid, outpoints = hash_bytes(hash_bytes(version + body + lock_time)), [item[0] for item in inputs]
        return Transaction(
            txid, height, outpoints, outputs, witnesses, int.from_bytes(lock_time, "little"), inputs[0][2]
        )


class Record:
    """Times are in seconds from the start of the load."""

    def __init__(self, events: list[Event]) -> None:
        self.start = next(event for event in events if event["kind"] == "start")
        self.options, start_time = self.start["options"], self.start["time"]
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            event.update({key: event[key] - start_time for key in ("time", "start", "attempt_start") if key in event})
            self.events[event["kind"]].append(event)
        self.messages = [
            Message(event["time"], event["peer"], event["side"], bytes.fromhex(event["data"]))
            for event in self.events.pop("message", [])
        ]
        self.transactions: list[Transaction] = []
        for event in self.events.pop("ledger", []):
            for height, block in enumerate(event["blocks"], 1):
                reader = BlockReader(bytes.fromhex(block)[80:])
                self.transactions += [reader.read_transaction(height) for _ in range(reader.read_count())]

    @classmethod
    def read_file(cls, path: Path) -> Self:
        data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        # A running session can be in the middle of the last line.
        return cls([json.loads(line) for line in data.split(b"\n")[:-1]])

    def get_height(self, time: float) -> int:
        blocks = self.events["block"]
        return int(blocks[max(0, bisect.bisect(blocks, time, key=lambda event: event["time"]) - 1)]["height"])

    def list_faults(self, *prefixes: str) -> list[Event]:
        return [event for event in self.events["fault"] if event["fault"].startswith(prefixes)]
