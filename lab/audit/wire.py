"""A few Kafka requests by hand. A client library picks the broker and hides its retries; these do neither."""

import http.client
import struct
from contextlib import closing

from record import name_of
from shoal_rig import client, codec
from shoal_rig.client import HTTP_PORT
from shoal_rig.codec import about, array, blob, compact_string, pack, string

UNKNOWN_TOPIC, TOPIC_ALREADY_EXISTS = 3, 36
PATIENCE = 10  # seconds: twice what a refusal may take


class Unsent(OSError):
    """No connection was made, so the request had no effect."""


def call(host, key, version, body, patience=PATIENCE):
    try:
        link = client.connect(host, timeout=1)
    except OSError as error:
        raise Unsent from error
    with link:
        link.settimeout(patience)
        try:
            return client.call(link, codec.frame(key, version, body, "audit"))
        except struct.error as error:
            raise ConnectionResetError from error


def metadata(host, patience=PATIENCE):
    return call(host, *codec.METADATA, patience).data


def view(data):
    """Each partition is [leader, epoch, replicas, in-sync replicas]."""
    seen = codec.view(data)
    return seen._asdict() | {"partitions": {f"{topic}/{index}": list(state) for (topic, index), state in seen.partitions.items()}}


def produce(host, topic, partition, acks, value):
    body = pack("hhi", -1, acks, 30_000) + about(topic, blob(codec.batch(None, value)), partition)
    return call(host, 0, 3, body).partition("hq")


def list_offset(host, topic, partition, which):
    error, _, offset = call(host, 2, 1, pack("i", -1) + about(topic, pack("q", which), partition)).partition("hqq")
    return error, offset


def latest_offset(host, topic, partition):
    return list_offset(host, topic, partition, -1)


def earliest_offset(host, topic, partition):
    return list_offset(host, topic, partition, -2)


def stable_offset(host, topic, partition):
    answer = call(host, 2, 2, pack("ib", -1, 1) + about(topic, pack("q", -1), partition))
    _, (error, _, offset) = answer.take("i"), answer.partition("hqq")
    return error, offset


def earliest_local_offset(host, topic, partition):
    body = pack("xibb", -1, 0, 2) + compact_string(topic) + pack("biiq3x", 2, partition, -1, -4)
    return call(host, 2, 8, body).take(f"{len(topic) + 12}xh8xq")


def delete_records(host, topic, partition, offset):
    answer = call(host, 21, 0, about(topic, pack("q", offset), partition) + pack("i", 5000))
    _, (start, error) = answer.take("i"), answer.partition("qh")
    return error, start


def fetch(host, topic, partition, offset):
    """The error, and the offset of the last record in the first batch. Without records, it is the last by the high watermark, if there is one."""
    body = pack("iiiib", -1, 0, 0, 1, 0) + about(topic, pack("qi", offset, 1), partition)
    answer = call(host, 1, 4, body)
    answer.take("i")
    error, end, _, _, size = answer.partition("hqqii")
    return error, sum(answer.take("q15xi")) if size > 0 else end - 1 if 0 <= end <= offset and offset else None


def ask_in_rack(host, topic, partition, offset, rack, most_bytes, wait_ms=0):
    """The error, the high watermark, the size of the records, and the answer, which goes on with them."""
    wanted = about(topic, pack("iqqi", -1, offset, -1, most_bytes), partition)
    answer = call(host, 1, 11, pack("iiiibii", -1, wait_ms, min(wait_ms, 1), most_bytes, 0, 0, -1) + wanted + array([]) + string(rack))
    answer.take("ihi")
    error, end, _, _, _, _, size = answer.partition("hqqqiii")
    return error, end, size, answer


def read(host, topic, partition, offset, rack):
    """The error, and a few records from that offset on, each as [offset, name, leader epoch]."""
    error, _, _, answer = ask_in_rack(host, topic, partition, offset, rack, 20_000, wait_ms=500)
    records = [[it.offset, name_of(it.value), batch.epoch] for batch in answer.batches() for it in batch.records]
    return error, [record for record in records if record[0] >= offset][:12]


def fetch_in_rack(host, topic, partition, offset, rack):
    """As `fetch`, by a consumer in this rack. Without records, it gives the last offset by the high watermark, if it is told one."""
    error, end, size, answer = ask_in_rack(host, topic, partition, offset, rack, 1)
    return error, sum(answer.take("q15xi")) if size > 0 else end - 1 if end >= 0 else None


def create_topic(host, topic, partitions, settings=None):
    settings = {"retention.ms": -1, **(settings or {})}
    configs = array([string(name) + string(str(value)) for name, value in settings.items()])
    body = pack("i", 1) + string(topic) + pack("ihi", partitions, 3, 0) + configs + pack("i?", 5000, False)
    answer = call(host, 19, 2, body)
    answer.take("ii"), answer.string()
    return answer.take("h"), None


def delete_topic(host, topic):
    answer = call(host, 20, 1, array([string(topic)]) + pack("i", 5000))
    answer.take("ii"), answer.string()
    return answer.take("h"), None


def set_retention(host, topic, milliseconds):
    """By AlterConfigs, which replaces all of a topic's settings."""
    body = pack("ib", 1, 2) + string(topic) + pack("i", 1) + string("retention.ms") + string(str(milliseconds)) + pack("?", False)
    _, _, error = call(host, 33, 0, body, patience=2).take("iih")
    return error, milliseconds


def ready(host):
    """No error, or what /readyz says is wrong."""
    with closing(http.client.HTTPConnection(host, HTTP_PORT, timeout=PATIENCE)) as connection:
        try:
            connection.request("GET", "/readyz")
            answer = connection.getresponse()
            return 0 if answer.status == 200 else f"{answer.status} {answer.read().decode().strip()}", None
        except http.client.HTTPException as error:
            raise ConnectionResetError from error


def coordinator(host, group):
    return call(host, 10, 0, string(group), patience=2).take("hi")


def commit(host, group, topic, offset):
    body = string(group) + pack("i", -1) + string("") + pack("q", -1) + about(topic, pack("q", offset) + string(""))
    return call(host, 8, 2, body).partition("h"), offset


def committed(host, group, topic):
    answer = call(host, 9, 1, string(group) + about(topic, b""))
    offset, _ = answer.partition("q"), answer.string()
    return answer.take("h"), offset
