"""Pairs of sites, and the cuts of their mirrors."""

import json
import os
import re
import time

from confluent_kafka.admin import NewTopic
from shoal_rig.shell import until
from support.commands import PASSWORD, do, put_lines
from support.kafka import KAFKA
from support.standbys import site

OF_KAFKA = KAFKA["bootstrap.servers"]


def make(admin, names, partitions=1):
    for first in range(0, len(names), 1000):
        topics = [NewTopic(it, partitions, 1) for it in names[first : first + 1000]]
        [it.result() for it in admin.create_topics(topics, request_timeout=60).values()]


def cut_time(standby):
    """The Unix time for which a forced promotion would vouch, or 0."""
    topics = json.loads(standby.cli("mirror status --json").stdout or "[]")
    return min([it["cut_unix_ms"] or 0 for it in topics if not it["is_promoted"]], default=0) / 1000


def await_cut(standby, seconds=30):
    since = time.time()
    return until(seconds, lambda: cut_time(standby) > since)


def last_warning(standby):
    return ["no warning", *re.findall("warning: .*", (standby.folder / "mirror.log").read_text())][-1]


def two_sites(cluster, *topics):
    """Each topic has ten records at the first."""
    first, second = site(cluster, 1), site(cluster, 2)
    for topic in topics:
        first.create(topic), put_lines(first, topic, range(10))
    return first, second


def sites_with_logins(cluster, *topics):
    """The source's user `mirror` has the rights that the guide lists, for the first of the topics."""
    os.environ.update(SHOAL_SASL="true", SHOAL_USER="admin", SHOAL_FROM_USER="mirror")
    os.environ.update(SHOAL_ADMIN_PASSWORD=PASSWORD, SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_PASSWORD=PASSWORD)
    source, target = two_sites(cluster, *topics)
    do(source, "user set mirror"), do(source, f"acl allow mirror read,describe-configs --topic {topics[0]}")
    do(source, "acl allow mirror describe --topic __consumer_offsets --group * --cluster")
    return source, target


def unless_copied_once(target, source, flags=""):
    done = target.cli(f"mirror --once --from {source} {flags}", seconds=200)
    return done.returncode and f"the mirror ends with {done.returncode}: {done.stderr.splitlines()[-1][-160:]}"
