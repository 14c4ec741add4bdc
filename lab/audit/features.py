"""What a run may add to its load. After an upgrade it begins once the cluster version has been raised."""

import re
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from multiprocessing import Process
from pathlib import Path
from random import choice

import cold
import record
import transactions
import wire
from record import Recorder
from replays import Replayer
from shoal_rig.shell import sleep_until

Job = Callable[[], object]


def raise_version(run: Namespace) -> None:
    """The operator is hasty, and first tries as the rolling restart begins."""
    recorder = Recorder(run.out, "upgrade")
    newest = re.findall(
        r"\d+", subprocess.check_output([run.shoal, "--version"], text=True).split("cluster version")[1]
    )[-1]
    sleep_until(run.upgraded + 3)
    while time.time() < run.end:
        done = subprocess.run(
            [run.shoal, "raise-version", newest, "--bootstrap", run.bootstrap], capture_output=True, text=True
        )
        recorder.note("raise", error=done.returncode and done.stderr.strip())
        if done.returncode == 0:
            return
        time.sleep(1)


def create(run: Namespace, topic: str, partitions: int, settings: Mapping[str, object]) -> None:
    error = None
    while time.time() < run.end:
        with suppress(OSError):
            error, _ = wire.create_topic(choice(run.hosts), topic, partitions, dict(settings))
            if error in (0, wire.TOPIC_ALREADY_EXISTS):
                return
        time.sleep(0.5)
    raise SystemExit(f"{topic} could not be made: error {error}")


def transaction_jobs(run: Namespace) -> list[Job]:
    """With a store the ledger is tiered, so that its readers meet aborted transactions there."""
    create(run, record.LEDGER, len(record.LEDGER_LOGS), cold.TIERED if run.store else {"segment.bytes": 200_000})
    compacted = {"cleanup.policy": "compact", "segment.bytes": 30_000, "delete.retention.ms": 5000}
    create(run, record.BALANCES, len(record.BALANCE_LOGS), compacted)
    for group in record.BILLERS:
        create(run, group, record.BILLED_PARTITIONS, {})
    classes, source = run.out / "classes", Path(__file__).with_name("Ledger.java")
    subprocess.run(["javac", "-J-XX:-UsePerfData", "-proc:none", "-cp", run.jars, "-d", classes, source], check=True)
    flags = "-Xmx200m -XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.defaultLogLevel=off".split()
    java = [
        "java",
        *flags,
        "-cp",
        f"{classes}:{run.jars}",
        "Ledger",
        run.bootstrap,
        str(run.end),
        str(record.TRANSACTION_TIMEOUT),
    ]
    by_java, by_librdkafka = record.BILLERS
    billers = [[*java, by_java, f"{by_java}.{it}"] for it in "ab"]
    billers += [transactions.biller(run, by_librdkafka, f"{by_librdkafka}.{it}") for it in "ab"]
    return [
        partial(subprocess.run, [*java, run.out / "ledger.jsonl"]),
        *(partial(transactions.write, run, f"librdkafka-{it}") for it in "ab"),
        lambda: Replayer(run, "old-flow", is_new_flow=False).work(),
        lambda: Replayer(run, "new-flow", is_new_flow=True).work(),
        partial(transactions.write_plainly, run),
        partial(transactions.tail, run, "ledger tail", {}),
        partial(transactions.tail, run, "ledger in rack", {"client.rack": "rack2"}),
        *(partial(transactions.keep_billing, run, command) for command in billers),
    ]


def tiering_jobs(run: Namespace) -> list[Job]:
    for topic in record.KEPT, record.TRIMMED, record.SIZED:
        create(run, topic, record.COLD_PARTITIONS, cold.settings(topic))
    return [partial(cold.write, run), partial(claim_store, run)]


def claim_store(run: Namespace) -> None:
    """Whenever the status asks for that, as it does after a blackout."""
    shoal = ["timeout", "20", run.shoal]
    while time.time() < run.end:
        status = subprocess.run([*shoal, "status", "--bootstrap", run.bootstrap], capture_output=True)
        if b"shoal store claim" in status.stdout:
            subprocess.run([*shoal, "store", "claim", "--yes", "--bootstrap", run.bootstrap], capture_output=True)
        time.sleep(3)


def use(run: Namespace) -> None:
    if run.upgrade_from:
        raise_version(run)
    works = (tiering_jobs(run) if run.store else []) + (transaction_jobs(run) if run.transactions else [])
    jobs = [Process(target=work) for work in works]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join(max(0, run.end + 60 - time.time()))
        job.kill()


def read_everything(run: Namespace) -> None:
    if run.store:
        cold.read_everything(run)
    if run.transactions:
        transactions.read_everything(run)
