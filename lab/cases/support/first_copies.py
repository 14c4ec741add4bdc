"""A large topic, and the loss of its site amid its first copy."""

import os

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.standbys import force


def fill_billing(settings):
    writer = Producer(settings)
    [writer.produce("billing", os.urandom(500).hex()) for _ in range(30_000)]
    assert not writer.flush(60), "the records are not written"


def lose_site_amid_billing(source, standby):
    """A quota at the source makes that first copy take half a minute. The promotion must refuse, or have every record."""
    assert until(30, lambda: standby.read("billing")), "the topic is not copied"
    source.end(1)
    done, count = force(standby), len(standby.read("billing"))
    is_wrong = done.returncode == 0 and count < 30_010
    return is_wrong and f"billing has {count} of 30010 records, but: {done.stderr.split('. Groups')[0]}"
