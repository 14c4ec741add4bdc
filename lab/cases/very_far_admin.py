"""far-admin-row-times-out is back for round trips of over a second."""
import os, struct, time

from confluent_kafka.admin import AdminClient, NewTopic
from rig import FAULT, case, host


@case
def very_far_admin_row_times_out(cluster):
    """Stock librdkafka asks for 10 deletions together over a round trip of 1.7 s. The control's is 600 ms."""
    cluster.wire(3, lambda a, b: 0), cluster.grow(3)
    admin, names = AdminClient({"bootstrap.servers": host(1), "log_level": 0}), [f"t{n}" for n in range(11)]
    [it.result() for it in admin.create_topics([NewTopic(name, 1, 3) for name in names]).values()]
    one_way = 500 * int(os.environ.get("RTT", 1700 if FAULT else 600))
    with open(cluster.folder / "delays", "r+b") as delays:
        delays.write(struct.pack("256i", *[one_way * ((a == 0) != (b == 0)) for a in range(16) for b in range(16)]))
    time.sleep(2)
    futures = [admin.delete_topics([name])[name] for name in names[:10]]
    errors = [str(it.exception()) for it in futures if it.exception()]
    return errors and f"{len(errors)} of 10 refused: {set(errors)}"
