"""Small requests of a share group that cost their broker much."""

import threading
import time

from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient
from shoal_rig.client import call
from shoal_rig.codec import batch, compact_string, crc32c, pack, sized, unsigned
from shoal_rig.shell import until
from support.commands import do
from support.groups import coordinator
from support.placement import place
from support.requests import produce_body, put
from support.rig import FAULT, ask, case, connect, frame
from support.shares import LETTERS, TAKES_LETTERS, configure_group
from support.stock_clients import EAGER_CONFIGS, servers


def put_zeros(key, size=60_000_000):
    """Writes a valid batch of 2 KB in zstd. Its first record has so many zeros, and its second the key `same`."""

    def block(kind, length, data, is_last=False):
        return (length << 3 | kind << 1 | is_last).to_bytes(3, "little") + data

    head = bytes(3) + sized(key) + unsigned(2 * size)
    head, tail = (
        unsigned(2 * (len(head) + size + 1)) + head,
        b"\0" + sized(b"\0\0\2" + sized(b"same") + sized(b"v") + b"\0"),
    )
    zeros = b"".join(block(1, min(1 << 17, size - at), b"\0") for at in range(0, size, 1 << 17))
    packed = bytes.fromhex("28b52ffd0038") + block(0, len(head), head) + zeros + block(0, len(tail), tail, True)
    now = time.time_ns() // 10**6
    body = pack("hiqqqhii", 4, 1, now, now, -1, -1, -1, 2) + packed
    request = produce_body("t", pack("qiibI", 0, len(body) + 9, -1, 2, crc32c(body)) + body)
    assert until(20, lambda: ask(1, 0, 7, request).partition("h") == 0), "a write was refused"


def share_session(cluster):
    """Joins the group g. Gives a function for a ShareFetch at broker 1, which may reject the offsets before `end`."""
    topic = AdminClient(servers(cluster)).describe_topics(TopicCollection(["t"]))["t"].result(10).topic_id
    names, epochs, link = b"\0" + compact_string("g") + compact_string("m"), iter(range(1000)), connect(1, timeout=90)
    join = names + pack("ibb", 0, 0, 2) + compact_string("t") + b"\0"
    assert until(20, lambda: ask(coordinator(cluster, "g", 0), 76, 1, join).take("bih")[2] == 0), (
        "the member cannot join"
    )

    def fetch(end=0):
        verdicts = pack("bqqbbb", 2, 0, end - 1, 2, 3, 0) if end else b"\1"
        named = pack("bqqbi", 2, topic.get_most_significant_bits(), topic.get_least_significant_bits(), 2, 0) + verdicts
        return call(
            link, frame(78, 1, names + pack("6i", next(epochs), 2000, 1, 1 << 20, 500, 500) + named + b"\0\0\1\0")
        )

    return fetch


def unless_others_go_on(cluster, request):
    """Another client writes to another topic, while this request is made."""
    before = cluster.events()
    threading.Thread(target=lambda: until(1, request), daemon=True).start()
    gap = cluster.longest_gap("other", batch(b"k", b"v"), 25, 30)
    news = [it.split(None, 2)[2] for it in cluster.events()[len(before) :].splitlines()]
    return gap > 2 and f"no write to another topic was answered for {gap} s; the events: {news[:3]}"


@case
def dead_letters_stall_their_broker(cluster):
    """One request rejects 120 compressed records of 60 MB, whose batches take 250 KB in all. In the control letters copy nothing."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 2, 3])
    cluster.create("dlq", f"--partitions 1 --set {TAKES_LETTERS}")
    [put_zeros(b"k") for _ in range(120)]
    configure_group(cluster, **LETTERS | {"errors_deadletterqueue_copy_record_enable": str(FAULT).lower()})
    fetch = share_session(cluster)
    assert until(20, lambda: len(fetch().data) > 200_000), "the records were not handed out"
    return unless_others_go_on(cluster, lambda: fetch(240))


@case
def share_fetch_of_compacted_batches_stalls_its_broker(cluster):
    """One ShareFetch reads 150 compressed batches of 60 MB that compaction has thinned. In the control the topic is not compacted."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 2, 3]), configure_group(cluster)
    [put_zeros(b"%d" % n) for n in range(150)]
    if FAULT:
        do(cluster, f"topic set t {EAGER_CONFIGS}")
        assert until(200, lambda: time.sleep(2) or put(cluster, "t", batch(b"same", b"v")) and is_thinned()), (
            "nothing is compacted"
        )
    fetch = share_session(cluster)
    return unless_others_go_on(cluster, lambda: [fetch() for _ in range(3)])


def is_thinned():
    """Whether the batch at offset 296 has one record left."""
    request = pack("iiiib", -1, 0, 0, 1, 0) + pack("ih1sii", 1, 1, b"t", 1, 0) + pack("qi", 296, 1)
    return ask(1, 1, 4, request).take(f"{4 + 4 + 3 + 4 + 4 + 2 + 8 + 8 + 4 + 4 + 57}xi") == 1


@case
def share_session_of_unknown_partitions_stalls_its_broker(cluster):
    """A client adds partitions that do not exist to its session, 4,000 at a time, and then fetches. In the control it adds them once."""
    cluster.grow(3), place(cluster, "other", [1, 2, 3])
    names, link, epochs = b"\0" + compact_string("g") + compact_string("m"), connect(1, timeout=90), iter(range(10_000))
    listed, sizes = unsigned(4001) + b"".join(pack("ibb", n, 1, 0) for n in range(4000)), [0]

    def request(records, topics):
        return call(
            link, frame(78, 1, names + pack("6i", next(epochs), 0, 1, 1 << 20, records, records) + topics + b"\1\0")
        )

    for n in range(1000 if FAULT else 1):
        if request(0, pack("bqq", 2, 7, n) + listed + b"\0").take("bih")[2]:
            break
    wrong = unless_others_go_on(cluster, lambda: [sizes.append(len(request(1, b"\1").data)) for _ in range(3)])
    return wrong or max(sizes) > 8 << 20 and f"a ShareFetch was answered with {max(sizes) >> 20} MiB"
