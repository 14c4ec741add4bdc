"""The load of `copy_storm`, what its clients were told, and the check of a copy against that.

Each worker does numbered jobs. Job N writes `WORKER.N` to each of the worker's topics, and commits offset N of `input`.
In a keyed topic it also deletes the key of job N - LIFE, so that a missed tombstone shows for good.
"""

import itertools
import math
import threading
import time
from collections import Counter, defaultdict
from contextlib import closing

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from shoal_rig.shell import until

COMPACTED = "cleanup.policy=compact segment.ms=500 max.compaction.lag.ms=1000 delete.retention.ms=1000"
TIERED = "remote.storage.enable=true local.retention.ms=1000 segment.ms=1000"
# No topic may be compacted and tiered at one time, so `turned` is first the one and then the other.
TOPICS = {"input": "", "out": "", "plain": "", "tiered": TIERED, "trimmed": TIERED}
TOPICS |= dict.fromkeys(KEYED := ("keyed", "turned"), COMPACTED)
TRANSACTING = "abc"
OUTPUTS = dict.fromkeys(TRANSACTING, ("plain", "tiered", "trimmed", *KEYED)) | {"d": ("out",)}
PARTITIONS, LIFE = (0, 1), 5


def insist(ask):
    """The answer, through a failover. librdkafka goes on asking a former leader, so each attempt makes its own client."""
    for _ in range(20):
        try:
            return ask()
        except KafkaException:
            time.sleep(1)
    return ask()


def consumer(settings, group="-", **more):
    return closing(Consumer({**settings, "group.id": group, "enable.auto.commit": False, **more}))


def bounds(settings):
    def ask():
        with consumer(settings, **{"isolation.level": "read_uncommitted"}) as asker:
            places = itertools.product(TOPICS, PARTITIONS)
            return {it: asker.get_watermark_offsets(TopicPartition(*it), 10) for it in places}

    return insist(ask)


def read(settings, topics, isolation="read_committed", ends=None):
    """Each partition's keys and values by offset, in order. With `ends` it waits for the transactions that are open before those."""
    more = {"enable.partition.eof": True, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 20}
    found = {it: {} for it in itertools.product(topics, PARTITIONS)}
    with consumer(settings, **more, **{"isolation.level": isolation}) as reader:
        reader.assign([TopicPartition(*it, -2) for it in found])
        left = set(found)
        while left:
            assert (it := reader.poll(60)) is not None, f"{left} cannot be read to the end"
            place = it.topic(), it.partition()
            if not it.error():
                found[place][it.offset()] = it.key().decode(), it.value()
            elif it.error().name() == "_PARTITION_EOF" and it.offset() >= (ends[place][1] if ends else 0):
                left.discard(place)
    return found


def commits(settings):
    def of(worker):
        with consumer(settings, worker) as asker:
            return max(0, asker.committed([TopicPartition("input", 0)], 30)[0].offset)

    return insist(lambda: {worker: of(worker) for worker in OUTPUTS})


def partition_of(worker):
    return ord(worker) % len(PARTITIONS)


def jobs_in(records, worker, are_deleted=False):
    return [int(key[2:]) for key, value in records.values() if key[0] == worker and (value is None) == are_deleted]


class Load:
    def __init__(self, settings):
        self.settings, self.over = settings, threading.Event()
        self.done, self.aborted = defaultdict(dict), defaultdict(set)  # by worker; the former with the time of each job
        self.committing = defaultdict(dict)  # likewise, when each job's commit was about to be sent
        self.deletions = []  # when each was about to be sent, with the floors before it
        self.offsets = {}  # by topic and key
        self.floors = defaultdict(int)  # how far each partition's records may have been deleted
        self.may_end, self.held = threading.Event(), None
        self.may_end.set()
        self.threads = [threading.Thread(target=self.work, args=[it], daemon=True) for it in OUTPUTS]
        [it.start() for it in self.threads]

    def stop(self):
        self.over.set(), [it.join() for it in self.threads]

    def hold_a_transaction(self):
        """Gives its key. It is aborted once `may_end` is set."""
        self.held = None
        self.may_end.clear()
        assert until(60, lambda: self.held), "no transaction begins"
        return self.held

    def work(self, worker):
        jobs = itertools.takewhile(lambda _: not self.over.wait(0.05), itertools.count(1))
        with consumer(self.settings, worker) as group:
            while not self.over.is_set():
                try:
                    (self.transact if worker in TRANSACTING else self.write_and_commit)(worker, group, jobs)
                except KafkaException:
                    pass  # That job may count or not.

    def write(self, writer, worker, job):
        key, index = f"{worker}.{job}", partition_of(worker)

        def note(error, it):
            if not error and it.offset() is not None and it.offset() >= 0:
                self.offsets[it.topic(), key] = it.offset()

        for topic in OUTPUTS[worker]:
            topic in KEYED and writer.produce(topic, None, f"{worker}.{job - LIFE}", index)
            writer.produce(topic, key, key, index, on_delivery=note)
        if writer.flush(20) or any((topic, key) not in self.offsets for topic in OUTPUTS[worker]):
            raise KafkaException

    def write_and_commit(self, worker, group, jobs):
        writer = Producer({**self.settings, "enable.idempotence": True})
        for job in jobs:
            self.write(writer, worker, job)
            self.committing[worker][job] = time.monotonic()
            group.commit(offsets=[TopicPartition("input", 0, job)], asynchronous=False)
            self.done[worker][job] = time.monotonic()

    def transact(self, worker, group, jobs):
        (writer := Producer({**self.settings, "transactional.id": worker})).init_transactions(20)
        for job in jobs:
            writer.begin_transaction(), self.write(writer, worker, job)
            writer.send_offsets_to_transaction([TopicPartition("input", 0, job)], group.consumer_group_metadata(), 20)
            if is_held := worker == TRANSACTING[0] and not self.may_end.is_set():
                self.held = f"{worker}.{job}"
                self.may_end.wait()
            if is_held or job % 4 == 0:
                self.aborted[worker].add(job), writer.abort_transaction(20)
            else:
                self.committing[worker][job] = time.monotonic()
                writer.commit_transaction(20)
                self.done[worker][job] = time.monotonic()

    def check_records(self, settings, found, due, may_keep_keys=False, whole_at=math.inf):
        """Yields what is wrong with a copy's records. Each partition has its jobs up to some point, at least those that are `due`.
        Of those that were done after it was last known to be whole, it may lack records that the source has deleted."""
        starts = {place: start for place, (start, _) in bounds(settings).items()}
        yield from (f"{place} starts at {start}" for place, start in starts.items() if start > self.floors[place])
        # Compaction may overtake our own reading, but then the value has gone too.
        again = read(settings, KEYED)
        for worker, topic in ((worker, topic) for worker, topics in OUTPUTS.items() for topic in topics):
            place, done, aborted = (topic, partition_of(worker)), set(self.done[worker]), set(self.aborted[worker])
            jobs = jobs_in(found[place], worker)
            reach, present = max([due.get(worker, 0), *jobs]), set(jobs)
            first = {it: self.floors[place] if self.done[worker][it] > whole_at else starts[place] for it in done}
            owed = {it for it in done if it <= reach and self.offsets[topic, f"{worker}.{it}"] >= first[it]}
            wrong = {"shows the aborted": present & aborted, "repeats": Counter(jobs) - Counter(present)}
            wrong["lacks"] = {it for it in owed - present if topic not in KEYED or it + LIFE in aborted}
            if topic in KEYED and not may_keep_keys:
                kept = present.intersection(jobs_in(again[place], worker)) - set(jobs_in(found[place], worker, True))
                wrong["keeps the deleted"] = {it for it in kept if it + LIFE in owed}
            yield from (f"{topic} {verb} jobs {sorted(its)[:5]} of {worker}" for verb, its in wrong.items() if its)
        for (topic, _), records in found.items():
            for offset, (key, value) in records.items():
                if value is not None and (value, offset) != (key.encode(), self.offsets.get((topic, key), offset)):
                    yield f"{topic} has {key}={value} at offset {offset}"

    def check_standby(self, settings, may_keep_keys):
        yield from self.check_records(settings, read(settings, TOPICS.keys() - {"input"}), {}, may_keep_keys)

    def check_cut(self, settings, cut_time, whole_at):
        """What a forced promotion promises, which has named this time. Every transaction is whole, and the groups stand as at the
        cut or later. All work is there that was done before the cut, or before any commit or deletion that is there."""
        committed, starts = commits(settings), {place: start for place, (start, _) in bounds(settings).items()}
        times = [self.committing[worker].get(job, math.inf) for worker, job in committed.items() if job]
        times += [when for when, before in self.deletions if any(starts[it] > before.get(it, 0) for it in starts)]
        if math.inf in times:
            yield f"the groups are at {committed}, and one of those jobs was never committed"
        horizon = max([cut_time, *times])
        due = {
            it: max([committed[it], *(job for job, when in self.done[it].items() if when < horizon)]) for it in OUTPUTS
        }
        yield from self.check_promoted(settings, cut_time, due=due, whole_at=whole_at)

    def check_promoted(self, settings, as_of, due=None, whole_at=math.inf):
        """No commit lacks its output. A copy `as_of` some time has all that was done by then, and no job in part.
        Only at a cut may output be `due` beyond the commits."""
        found, committed = read(settings, TOPICS.keys() - {"input"}, ends=bounds(settings)), commits(settings)
        yield from self.check_records(settings, found, due or committed, whole_at=whole_at)
        for worker in OUTPUTS:
            if (last := max([0, *(it for it, when in self.done[worker].items() if when < as_of)])) > committed[worker]:
                yield f"{worker} had committed {last}, and is at {committed[worker]}"
        for worker in TRANSACTING:
            whole = set(jobs_in(found["plain", partition_of(worker)], worker))
            if not due and max(whole, default=0) != committed[worker]:
                yield f"{worker} is at {committed[worker]}, and its output at {max(whole, default=0)}"
            for topic in ("tiered", *KEYED):
                records = found[topic, partition_of(worker)]
                left = set(jobs_in(records, worker)) - set(jobs_in(records, worker, True))
                if torn := left ^ {it for it in whole if topic not in KEYED or it + LIFE not in whole}:
                    yield f"plain and {topic} disagree on jobs {sorted(torn)[:5]} of {worker}"
