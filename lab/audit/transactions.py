"""librdkafka's transactions: writers of a ledger, its `read_committed` readers, and an application that copies it exactly once.

`Ledger.java` does the same with the official client, which has the newer flow."""

import itertools
import json
import logging
import random
import signal
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from clients import IMPATIENT
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from record import BALANCE_LOGS, BILLED_PARTITIONS, BILLERS, LEDGER, LEDGER_LOGS, TRANSACTION_TIMEOUT, Recorder

Entry = tuple[str, str | None]  # a log, and a key if it is compacted
QUIET = {**IMPATIENT, "log_level": 0, "logger": logging.Logger("unheard", logging.CRITICAL + 1)}
LAST_TRANSACTION = 5  # seconds before the end


def place(log: str) -> tuple[str, int]:
    topic, partition = log.split("/")
    return topic, int(partition)


def value_of(name: str) -> bytes:
    """It is padded so that segments fill."""
    return f"{name} ".encode() + bytes(random.randrange(600))


def draw_entries(writer: str) -> list[Entry]:
    """The first is in the ledger, which loses nothing, and so tells whether the transaction committed."""
    entries: list[Entry] = [(random.choice(LEDGER_LOGS), None) for _ in range(random.randint(1, 4))]
    key = int(random.paretovariate(0.5))
    return entries + [(BALANCE_LOGS[key % len(BALANCE_LOGS)], f"{writer}.{key}")] * random.randrange(2)


def persist(run: Namespace, call: Callable[[float], object]) -> None:
    """Repeats a call for as long as the client says that it may be repeated."""
    while True:
        try:
            call(TRANSACTION_TIMEOUT)
            return
        except KafkaException as failure:
            if not failure.args[0].retriable() or time.time() > run.end + 10:
                raise


def transactional(run: Namespace, name: str) -> Any:
    """A producer that has fenced all others of its name, or none if the run is over."""
    milliseconds = TRANSACTION_TIMEOUT * 1000
    settings = {
        "transactional.id": name,
        "transaction.timeout.ms": milliseconds,
        "socket.timeout.ms": milliseconds - 1000,
    }
    while time.time() < run.end:
        producer = Producer({"bootstrap.servers": run.bootstrap, **QUIET, **settings})
        with suppress(KafkaException):
            persist(run, producer.init_transactions)
            return producer
        time.sleep(0.5)
    return None


def finish(run: Namespace, producer: Any, commit: bool) -> tuple[str, str | None]:
    """The outcome as the application is told it, and the first error."""
    error = None
    try:
        if commit:
            try:
                persist(run, producer.commit_transaction)
                return "committed", None
            except KafkaException as failure:
                if not failure.args[0].txn_requires_abort():
                    raise
                error = failure.args[0].name()
        persist(run, producer.abort_transaction)
        return "aborted", error
    except KafkaException as failure:
        return "unknown", error or failure.args[0].name()


def write(run: Namespace, writer: str) -> None:
    """Most transactions commit. Some abort, some are left to time out, and some go on after a successor has begun."""
    recorder, names = Recorder(run.out, writer), (f"{writer}.{number}" for number in itertools.count())
    producer = transactional(run, name := next(names))
    for number in itertools.takewhile(
        lambda _: producer is not None and time.time() < run.end - LAST_TRANSACTION, itertools.count()
    ):
        transaction, entries, successor = f"{writer}:{number}", draw_entries(writer), None
        (plan,) = random.choices(["commit", "abort", "zombie", "abandon"], [75, 22, 2.7, 0.3])
        recorder.note("transaction", name=transaction, entries=entries, plan=plan)
        commit = False
        with suppress(KafkaException):
            producer.begin_transaction()
            for index, (log, key) in enumerate(entries):
                producer.produce(place(log)[0], value_of(f"{transaction}/{index}"), key, partition=place(log)[1])
            if plan != "commit" or random.random() < 0.3:
                producer.flush(TRANSACTION_TIMEOUT)
            commit = plan != "abort"
        if plan == "abandon":
            producer = transactional(run, name := next(names))
            continue
        if plan == "zombie" and (successor := transactional(run, name)) is None:
            break
        sent = time.time()
        outcome, error = finish(run, producer, commit)
        recorder.note("transaction end", name=transaction, sent=sent, outcome=outcome, error=error)
        if successor is not None or outcome == "unknown":
            producer = transactional(run, name) if successor is None else successor
        time.sleep(random.choice([0, 0.2]))
    recorder.note("finished", client=writer, unanswered=0)


def write_plainly(run: Namespace) -> None:
    """Records outside any transaction. A reader that does not get them is stuck."""
    recorder = Recorder(run.out, "plain")
    producer = Producer(
        {"bootstrap.servers": run.bootstrap, "enable.idempotence": True, "request.timeout.ms": 8000, **QUIET}
    )
    for number, log in enumerate(itertools.takewhile(lambda _: time.time() < run.end, itertools.cycle(LEDGER_LOGS))):

        def answered(error: Any, message: Any, log: str = log, name: str = f"plain:{number}") -> None:
            recorder.note(
                "plain write", log=log, name=name, offset=message.offset(), error=error.name() if error else 0
            )

        producer.produce(LEDGER, value_of(f"plain:{number}"), partition=place(log)[1], on_delivery=answered)
        producer.poll(0)
        time.sleep(0.05)
    recorder.note("finished", client="plain", unanswered=producer.flush(30))


def consumer_of(run: Namespace, group: str, settings: dict[str, object]) -> Any:
    usual = {
        "isolation.level": "read_committed",
        "enable.auto.commit": False,
        "check.crcs": True,
        "fetch.wait.max.ms": 100,
    }
    return Consumer({"bootstrap.servers": run.bootstrap, "group.id": group, **usual, **QUIET, **settings})


def seen(message: Any) -> list[object]:
    return [f"{message.topic()}/{message.partition()}", message.offset(), message.value().split(b" ")[0].decode()]


def read(run: Namespace, reader: str, logs: Sequence[str], until: float, settings: dict[str, object]) -> int:
    """From the start, until that time or until each log has ended. Returns how many have not."""
    recorder, ended = Recorder(run.out, reader), set[tuple[str, int]]()
    consumer = consumer_of(run, reader, {"auto.offset.reset": "error", **settings})
    consumer.assign([TopicPartition(*place(log), 0) for log in logs])
    while time.time() < until and len(ended) < len(logs):
        reads = []
        for message in consumer.consume(5000, 0.1):
            if not message.error():
                reads.append(seen(message))
            elif message.error().name() == "_PARTITION_EOF":
                ended.add((message.topic(), message.partition()))
            else:
                recorder.note("reader error", reader=reader, error=message.error().name(), text=message.error().str())
        if reads:
            recorder.note("committed reads", reader=reader, reads=reads)
    return len(logs) - len(ended)


def tail(run: Namespace, reader: str, settings: dict[str, object]) -> None:
    read(run, reader, LEDGER_LOGS, run.end, settings)
    Recorder(run.out, reader).note("finished", client=reader, unanswered=0)


def bill(run: Namespace, group: str, name: str) -> None:
    """Copies each record of the ledger, and commits its offset in the same transaction. It ends at the first doubt."""
    if (producer := transactional(run, name)) is None:
        return
    consumer = consumer_of(
        run, group, {"auto.offset.reset": "earliest", "session.timeout.ms": 6000, "heartbeat.interval.ms": 1000}
    )
    rebalances: list[object] = []
    consumer.subscribe([LEDGER], on_revoke=lambda _, lost: rebalances.append(lost))
    while time.time() < run.end - LAST_TRANSACTION:
        messages: list[Any] = []
        while len(messages) < 200 and (message := consumer.poll(0 if messages else 0.2)) is not None:
            if rebalances:  # What was read before belongs to whoever has those partitions now.
                messages.clear()
                rebalances.clear()
            messages += [] if message.error() else [message]
        if rebalances or not messages:
            continue
        producer.begin_transaction()
        for message in messages:
            copy = f"{seen(message)[0]}@{message.offset()} ".encode()
            producer.produce(group, copy, partition=message.partition() % BILLED_PARTITIONS)
        reached = {message.partition(): message.offset() + 1 for message in messages}
        offsets, membership = (
            [TopicPartition(LEDGER, *it) for it in reached.items()],
            consumer.consumer_group_metadata(),
        )
        persist(run, lambda seconds: producer.send_offsets_to_transaction(offsets, membership, seconds))
        persist(run, producer.commit_transaction)
        time.sleep(0.1)


def keep_billing(run: Namespace, command: Sequence[object]) -> None:
    """Runs one instance of an application, which is now and then killed, or paused for longer than its session."""
    with open(run.out / "billers.log", "a") as log:
        while time.time() < run.end - LAST_TRANSACTION:
            process = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)
            while process.poll() is None and time.time() < run.end:
                time.sleep(0.5)
                if time.time() < run.end - 40 and random.random() < 0.01:
                    process.send_signal(random.choice([signal.SIGKILL, signal.SIGSTOP]))
                    with suppress(subprocess.TimeoutExpired):
                        process.wait(random.uniform(1, 12))
                    process.send_signal(signal.SIGCONT)
            process.kill()
            process.wait()


def biller(run: Namespace, group: str, name: str) -> list[object]:
    return [sys.executable, "-B", __file__, json.dumps({"bootstrap": run.bootstrap, "end": run.end}), group, name]


def read_everything(run: Namespace) -> None:
    """Once every transaction has had the time to end."""
    time.sleep(TRANSACTION_TIMEOUT + 3)
    recorder, unanswered = Recorder(run.out, "final ledger"), 0
    for group in BILLERS:
        try:
            found = consumer_of(run, group, {}).committed([TopicPartition(*place(log)) for log in LEDGER_LOGS], 30)
            recorder.note("billed up to", group=group, offsets={f"{LEDGER}/{it.partition}": it.offset for it in found})
        except KafkaException:
            unanswered += 1
    outputs = [f"{group}/{partition}" for group in BILLERS for partition in range(BILLED_PARTITIONS)]
    logs = [*LEDGER_LOGS, *BALANCE_LOGS, *outputs]
    unanswered += read(run, "final ledger", logs, time.time() + 120, {"enable.partition.eof": True})
    recorder.note("finished", client="final ledger", unanswered=unanswered)


if __name__ == "__main__":
    bill(Namespace(**json.loads(sys.argv[1])), *sys.argv[2:])
