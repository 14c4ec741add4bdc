"""The record of a run: a folder of files, each with one JSON object a line and one process that writes it."""

import json
import threading
import time
import zlib
from pathlib import Path

CLOCK = Path("/proc/sys/kernel/random/boot_id").read_text().strip()  # the same for all who read one clock
TOPIC, PARTITIONS, RACKS = "audit", 12, 3
KEYED, KEYED_PARTITIONS = "keyed", 3
FLOODED = {"bulk": (6, 64 << 20), "drip": (288, 2 << 20)}  # the heavy load's topics: partitions, and bytes that each keeps
AGING, AGING_PARTITIONS = [f"aging{number}" for number in range(8)], 6  # the topics whose retention keeps changing
SHORT_RETENTION, TURN = 10, 5  # seconds: what each of them keeps during its turn, and how long that lasts
LEDGER, BALANCES = "ledger", "balances"  # the topics of transactions, of which the second is compacted
LEDGER_LOGS, BALANCE_LOGS = [f"{LEDGER}/{number}" for number in range(6)], [f"{BALANCES}/{number}" for number in range(2)]
BILLERS, BILLED_PARTITIONS = ["billed-java", "billed-librdkafka"], 3  # each a group that copies the ledger, and its output
TRANSACTION_TIMEOUT = 6  # seconds
KEPT, TRIMMED, SIZED, REBORN = "cold-kept", "cold-trimmed", "cold-sized", "cold-reborn"  # the tiered topics, by what deletes from them
COLD_PARTITIONS, COLD_RECORD_BYTES, SIZED_BYTES = 2, 2000, 1 << 20
COLD_LOGS = [f"{topic}/{number}" for topic in (KEPT, TRIMMED, SIZED) for number in range(COLD_PARTITIONS)]


class Recorder:
    def __init__(self, folder, name):
        self.file = open(folder / f"{name}.jsonl", "a", buffering=1)
        self.lock = threading.Lock()

    def note(self, what, **fields):
        line = json.dumps({"what": what, "at": round(time.time(), 4), **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")


def name_of(value):
    """`writer:number:checksum`, so that a record with one changed byte is another record."""
    return f"{value.split(b' ', 1)[0].decode(errors='replace')}:{zlib.crc32(value):x}"
