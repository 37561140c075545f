"""Applies the undo logs of host_faults.c, as a power loss would."""

import os
import random
import struct
from pathlib import Path

PAGE_SIZE = 4096
ENTRY_HEADER = struct.Struct("<3q")


def read_unsynced_writes(log: bytes) -> list[tuple[int, int, bytes]]:
    """Returns the offset, the previous file size and the previous bytes of each write that no sync covers."""
    position, synced_size, writes = 0, 0, []
    while position + ENTRY_HEADER.size <= len(log):
        offset, file_size, byte_count = ENTRY_HEADER.unpack_from(log, position)
        position += ENTRY_HEADER.size + byte_count
        if offset < 0:
            synced_size = max(synced_size, file_size)
        elif position <= len(log):
            writes.append((position, (offset, file_size, log[position - byte_count : position])))
    return [write for end, write in writes if end > synced_size]


def discard_unsynced_writes(undo_directory: Path, mode: str) -> int:
    """Reverts unsynced writes of a process that has exited, and returns how many were unsynced.

    `mode` is `all`, `suffix` (each file keeps a prefix of its writes) or `pages` (each page does).
    """
    write_count = 0
    for path in undo_directory.glob("*.file"):
        log_path = path.with_suffix(".log")
        writes = read_unsynced_writes(log_path.read_bytes()) if log_path.exists() else []
        write_count += len(writes)
        first_lost = 0 if mode == "all" else random.randint(0, len(writes))
        first_lost_by_page: dict[int, int] = {}
        with path.open("r+b", 0) as file:
            for index, (offset, file_size, data) in reversed(list(enumerate(writes))):
                if index >= first_lost:
                    file.truncate(file_size)
                for page in range(offset // PAGE_SIZE, -(-(offset + len(data)) // PAGE_SIZE)):
                    start, end = max(offset, page * PAGE_SIZE), min(offset + len(data), (page + 1) * PAGE_SIZE)
                    page_limit = random.randint(0, len(writes)) if mode == "pages" else first_lost
                    if index >= first_lost_by_page.setdefault(page, page_limit):
                        os.pwrite(file.fileno(), data[start - offset : end - offset], start)
    for path in undo_directory.iterdir():
        path.unlink()
    return write_count
