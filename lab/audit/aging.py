"""An operator who keeps changing how long some topics keep their records, and questions about where their logs start."""

import itertools
import threading
import time

import wire
from record import AGING, AGING_PARTITIONS, SHORT_RETENTION, TURN
from shoal_rig.shell import sleep_until


def operate(probes, turn, topic):
    run = probes.run
    brokers = itertools.cycle(range(len(run.hosts)))

    def keep(milliseconds):
        broker = next(brokers)
        return probes.ask("retention", broker, wire.set_retention, topic, milliseconds, topic=topic, short=milliseconds > 0) is not None

    for moment in range(run.start + turn * TURN, run.end - TURN, len(AGING) * TURN):
        sleep_until(moment)
        keep(SHORT_RETENTION * 1000)
        sleep_until(moment + TURN)
        while not keep(-1) and time.time() < run.end:
            time.sleep(0.1)


def write_and_measure(probes, broker):
    """Of whichever broker says that it leads, so a stale leader is asked too."""
    for _ in probes.until_the_end(0.5):
        for topic, partition in itertools.product(AGING, range(AGING_PARTITIONS)):
            log = f"{topic}/{partition}"
            if probes.views.get(broker, {}).get("partitions", {}).get(log, [-1])[0] == broker:
                probes.ask("log start", broker, wire.earliest_offset, topic, partition, log=log)
                probes.ask("aging write", broker, wire.produce, topic, partition, -1, b"aging", log=log)


def start(probes):
    jobs = [(operate, turn, topic) for turn, topic in enumerate(AGING)]
    jobs += [(write_and_measure, broker) for broker in range(len(probes.run.hosts))]
    for work, *arguments in jobs:
        threading.Thread(target=work, args=(probes, *arguments)).start()
