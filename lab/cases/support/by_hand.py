"""Requests with tagged fields, made by hand for users with few rights."""

import time

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.client import call
from shoal_rig.codec import compact_string, unsigned
from support.commands import do
from support.logins import as_admin
from support.rig import frame

MIRROR_TAG = 0x536D


def number(reply):
    value = shift = 0
    while True:
        byte = reply.take("B")
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            return value


def text(reply):
    return reply.take(f"{max(number(reply) - 1, 0)}s")


def listed(items):
    return unsigned(len(items) + 1) + b"".join(items)


def tagged(tag):
    return b"\1" + unsigned(MIRROR_TAG) + unsigned(len(tag)) + tag if tag else b"\0"


def user(cluster, name, *rights):
    do(cluster, f"user set {name}"), [do(cluster, f"acl allow {name} {it}") for it in rights]


def configure(link, groups, tag=b""):
    """IncrementalAlterConfigs of groups. Gives each error code and message."""

    def entries(configs):
        return listed([compact_string(k) + b"\0" + compact_string(v) + b"\0" for k, v in configs.items()])

    resources = [b"\x20" + compact_string(name) + entries(configs) + b"\0" for name, configs in groups.items()]
    reply = call(link, frame(44, 1, b"\0" + listed(resources) + b"\0" + tagged(tag)))
    reply.take("bi")
    return [
        (reply.take("h"), text(reply).decode(), reply.take("b"), text(reply), reply.take("b"))[:2]
        for _ in range(number(reply) - 1)
    ]


def place_as_admin(cluster, topic, broker):
    """A topic of one partition, with its only copy on this broker."""
    admin = AdminClient(as_admin(cluster))
    admin.create_topics([NewTopic(topic, 1, replica_assignment=[[broker]])])[topic].result(10), time.sleep(1)
