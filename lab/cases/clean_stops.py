"""Stock librdkafka clients through a clean stop and start of the whole cluster."""
import os, signal, subprocess, sys, time

from rig import FAULT, case, host
from shoal_rig.shell import until

CLIENT = """
import sys, time
from confluent_kafka import Consumer, Producer
boot, name = sys.argv[1:]
common = {"bootstrap.servers": boot, "debug": "metadata"}  # Only to see what it was told.
say = lambda: print(flush=True)
if name.startswith("producer"):
    producer = Producer(common)
    while True:
        producer.produce("t", b"x", on_delivery=lambda error, _: error or say()), producer.poll(0), time.sleep(0.05)
consumer = Consumer({**common, "group.id": name})
consumer.subscribe(["t"])
while True:
    any(not record.error() for record in consumer.consume(100, 0.1)) and say()
"""


@case
def clean_stop_lists_no_brokers(cluster):
    """SIZE brokers get SIGTERM together, and start again. CONTROL=1 sends SIGKILL instead."""
    size, wait = int(os.environ.get("SIZE", 3)), int(os.environ.get("WAIT", 60))
    cluster.grow(size), cluster.create("t", "--partitions 3")
    brokers, names = list(cluster.running), [f"{kind}{n}" for kind in ("producer", "consumer") for n in range(8)]
    file = lambda name, end: cluster.folder / f"{name}.{end}"
    for name in names:
        subprocess.Popen([sys.executable, "-c", CLIENT, ",".join(map(host, brokers)), name], stdout=open(file(name, "out"), "w"), stderr=open(file(name, "err"), "w"))
    silent = lambda: [name for name in names if not file(name, "out").stat().st_size or time.time() - file(name, "out").stat().st_mtime > 2]
    assert until(30, lambda: not silent())
    for round in range(1, int(os.environ.get("ROUNDS", 8)) + 1):
        cluster.end(*brokers, how=signal.SIGTERM if FAULT else signal.SIGKILL), time.sleep(2)
        [cluster.start(broker) for broker in brokers]
        assert cluster.healthy()
        if not until(wait, lambda: not silent()):
            told = [name for name in names if " 0 brokers, " in file(name, "err").read_text()]
            return f"{wait} s after restart {round} the cluster is Healthy, and these do nothing: {silent()}; told of no brokers: {told}"
    told = sum(" 0 brokers, " in file(name, "err").read_text() for name in names)
    return told and f"{told} were told of no brokers"
