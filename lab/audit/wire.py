"""A few Kafka requests by hand. A client library picks the broker and hides its retries; these do neither."""

import http.client
import socket
import struct
import time
from contextlib import closing

from record import CLIENT_PORT, HTTP_PORT

PATIENCE = 10  # seconds: twice what a refusal may take


class Unsent(OSError):
    """No connection was made, so the request had no effect."""


class Answer:
    def __init__(self, data):
        self.data, self.position = data, 4

    def take(self, form):
        values = struct.unpack_from(">" + form, self.data, self.position)
        self.position += struct.calcsize(">" + form)
        return values if len(values) > 1 else values[0]

    def string(self):
        return self.take(f"{max(self.take('h'), 0)}s").decode()

    def array(self, item):
        return [item() for _ in range(self.take("i"))]

    def numbers(self):
        return self.array(lambda: self.take("i"))

    def only_partition(self):
        self.take("i"), self.string(), self.take("ii")
        return self


def pack(form, *values):
    return struct.pack(">" + form, *values)


def string(text):
    return pack("h", len(text)) + text.encode()


def one_partition(topic, partition):
    return pack("i", 1) + string(topic) + pack("ii", 1, partition)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def call(host, key, version, body, patience=PATIENCE):
    try:
        connection = socket.create_connection((host, CLIENT_PORT), timeout=1)
    except OSError as error:
        raise Unsent from error
    with connection, closing(connection.makefile("rb")) as stream:
        connection.settimeout(patience)
        request = pack("hhi", key, version, 1) + string("audit") + body
        connection.sendall(pack("i", len(request)) + request)
        size = int.from_bytes(stream.read(4), "big")
        data = stream.read(size)
    if not size or len(data) < size:
        raise ConnectionResetError
    return Answer(data)


def metadata(host, patience=PATIENCE):
    return call(host, 3, 7, pack("i?", -1, False), patience).data


def view(data):
    """Each partition is [leader, epoch, replicas, in-sync replicas]."""
    answer = Answer(data)

    def partition():
        _, index, leader, epoch = answer.take("hiii")
        replicas, in_sync, _ = answer.numbers(), answer.numbers(), answer.numbers()
        return index, [leader, epoch, replicas, in_sync]

    def topic():
        _, name, _ = answer.take("h"), answer.string(), answer.take("?")
        return {f"{name}/{index}": state for index, state in answer.array(partition)}

    answer.take("i")
    brokers = answer.array(lambda: (answer.take("i"), answer.string(), answer.take("i"), answer.string())[0])
    cluster, controller = answer.string(), answer.take("i")
    partitions = {name: state for each in answer.array(topic) for name, state in each.items()}
    return {"cluster": cluster, "controller": controller, "brokers": brokers, "partitions": partitions}


def produce(host, topic, partition, acks, value):
    """The value must be under 58 bytes, so that each length is a varint of one byte."""
    record = bytes([0, 0, 0, 1, 2 * len(value)]) + value + b"\0"
    now = int(time.time() * 1000)
    checked = pack("hiqqqhii", 0, 0, now, now, -1, -1, -1, 1) + bytes([2 * len(record)]) + record
    batch = pack("qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
    body = pack("hhi", -1, acks, 30_000) + one_partition(topic, partition) + pack("i", len(batch)) + batch
    return call(host, 0, 3, body).only_partition().take("hq")


def list_offset(host, topic, partition, which):
    body = pack("i", -1) + one_partition(topic, partition) + pack("q", which)
    error, _, offset = call(host, 2, 1, body).only_partition().take("hqq")
    return error, offset


def latest_offset(host, topic, partition):
    return list_offset(host, topic, partition, -1)


def earliest_offset(host, topic, partition):
    return list_offset(host, topic, partition, -2)


def fetch(host, topic, partition, offset):
    """The error, and the offset of the last record in the first batch."""
    body = pack("iiiib", -1, 0, 0, 1, 0) + one_partition(topic, partition) + pack("qi", offset, 1)
    answer = call(host, 1, 4, body)
    answer.take("i")
    error, _, _, _, size = answer.only_partition().take("hqqii")
    return error, sum(answer.take("q15xi")) if size > 0 else None


def fetch_in_rack(host, topic, partition, offset, rack):
    """As `fetch`, by a consumer in this rack. Without records, it gives the last offset by the high watermark, if it is told one."""
    body = pack("iiiibii", -1, 0, 0, 1, 0, 0, -1) + one_partition(topic, partition) + pack("iqqii", -1, offset, -1, 1, 0) + string(rack)
    answer = call(host, 1, 11, body)
    answer.take("ihi")
    error, end, _, _, _, _, size = answer.only_partition().take("hqqqiii")
    return error, sum(answer.take("q15xi")) if size > 0 else end - 1 if end >= 0 else None


def create_topic(host, topic, partitions, settings=None):
    settings = {"retention.ms": -1, **(settings or {})}
    configs = pack("i", len(settings)) + b"".join(string(name) + string(str(value)) for name, value in settings.items())
    body = pack("i", 1) + string(topic) + pack("ihi", partitions, 3, 0) + configs + pack("i?", 5000, False)
    answer = call(host, 19, 2, body)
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
    body = string(group) + pack("i", -1) + string("") + pack("q", -1) + one_partition(topic, 0) + pack("q", offset) + string("")
    return call(host, 8, 2, body).only_partition().take("h"), offset


def committed(host, group, topic):
    answer = call(host, 9, 1, string(group) + one_partition(topic, 0)).only_partition()
    offset, _ = answer.take("q"), answer.string()
    return answer.take("h"), offset
