"""A coordinator loads its groups twice within one outage."""

import signal
import subprocess
import sys
import time

from rig import FAULT, ask, case, host
from shoal_rig.codec import string

MEMBERS = """
import sys, threading, time
from confluent_kafka import Consumer
def run(group):
    consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": group, "log_level": 0})
    consumer.subscribe(["t"], on_assign=lambda _, got: sys.stdout.write(f"{time.time()} {len(got)}\\n"))
    while True:
        consumer.poll(0.3)
for group in sys.argv[2:]:
    threading.Thread(target=run, args=[group]).start(), time.sleep(0.5)
"""


@case
def second_load_renews_a_dead_members_session(cluster):
    """One member of each group has been dead for 32 s of its 45. The coordinator's followers then pause for 14 s.
    In the control they pause for 5.5 s."""
    cluster.grow(3), cluster.create("t", "--partitions 2")
    ask(1, 10, 0, string("g")), time.sleep(3)
    home = cluster.controller()
    groups = [it for it in map("g{}".format, range(40)) if ask(1, 10, 0, string(it)).take("hi")[1] == home][:6]
    line = [sys.executable, "-u", "-c", MEMBERS, host(home), *groups]
    live, doomed = (subprocess.Popen(line, stdout=subprocess.PIPE, text=True) for _ in range(2))
    time.sleep(14), doomed.kill(), time.sleep(32)
    others = [cluster.running[it] for it in {1, 2, 3} - {home}]
    [it.send_signal(signal.SIGSTOP) for it in others], time.sleep(14 if FAULT else 5.5)
    [it.send_signal(signal.SIGCONT) for it in others]
    back = time.time()
    time.sleep(52), live.kill()
    waits = [round(float(it.split()[0]) - back) for it in live.stdout if float(it.split()[0]) > back]
    return max(waits) > 30 and f"the groups waited {waits} s after the pause, where half a session is 22.5"
