"""What real object stores do differently, against a mock that does as their documents say."""

import hashlib
import signal
import time
from collections import Counter

from shoal_rig.shell import until
from support.commands import do
from support.machines import start_all
from support.mock_store import MockStore
from support.placement import place
from support.requests import local_start
from support.rig import FAULT, case
from support.tiering import TIERED, await_cold, fill_tiered, tier, upload
from support.transactions import committed_values, unless_read


def with_mock(cluster, is_azure=False):
    store = MockStore(cluster, is_azure)
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster, TIERED)
    return store


@case(ci=True)
def hierarchical_namespace_stops_emptying(cluster):
    """Azure with a hierarchical namespace sorts `0/` before `0.copied/`. A topic with a receipt is deleted."""
    store = with_mock(cluster, is_azure=True)
    if FAULT:
        store.order = lambda key: key.replace("/", "\0")
    upload(cluster, 0, 100, 100)
    store.objects[store.keys_of_records()[0].replace("/0/", "/0.copied/")] = b"receipt"
    do(cluster, "topic delete t --yes")
    if not until(30, lambda: not store.keys_of_records()):
        return f"the objects stay, and the status says: {cluster.cli('status').stdout.splitlines()[0]}"


@case
def one_key_is_put_many_times_a_second(cluster):
    """Google's store takes one write a second to a key. The cluster starts, uploads, has a blackout and is claimed."""
    store = with_mock(cluster)
    upload(cluster, 0, 100, 100)
    FAULT and (cluster.end(1, 2, 3), cluster.reboot(1, 2, 3), start_all(cluster, (1, 2, 3)))
    upload(cluster, 100, 100, 200), time.sleep(5)
    key, puts = Counter(store.put_keys).most_common(1)[0]
    return puts > 1 and f"{key} was put {puts} times"


@case
def store_that_lists_out_of_order_takes_uploads(cluster):
    """One broker has one card, and a listing of one key is always in order."""
    store = MockStore(cluster)
    if FAULT:
        store.order = lambda key: hashlib.sha256(key.encode()).digest()
    cluster.grow(1), place(cluster, "t", [1]), tier(cluster, TIERED), fill_tiered(cluster, 0, 100)
    if not FAULT:
        return await_cold(cluster, 100)
    is_named = until(30, lambda: "in order" in cluster.cli("status").stdout)
    if store.keys_of_records() or local_start(cluster) or not is_named:
        return f"the store has {len(store.keys_of_records())} objects: {cluster.cli('status').stdout.splitlines()[0]}"


def unless_a_refusal_is_named(cluster, is_azure):
    store = with_mock(cluster, is_azure)
    values = upload(cluster, 0, 40, 40)
    archived = store.keys_of_records()[0]
    values += upload(cluster, 40, 40, 80)
    store.is_refused = lambda key: FAULT and key == archived
    cluster.end(1, 2, 3, how=signal.SIGTERM), start_all(cluster, (1, 2, 3))
    if FAULT:
        assert not committed_values(cluster, "t")
        if not until(20, lambda: "offsets 0 to" in cluster.cli("status").stdout):
            return f"the status names no offsets: {cluster.cli('status').stdout.splitlines()[0]}"
    store.is_refused = lambda _: False
    return unless_read(cluster, "t", values) or not cluster.healthy() and "the alarm stays"


@case(ci=True)
def refused_object_is_called_an_outage(cluster):
    """S3 answers 403 for one object, as it does for an archived one. It is then restored."""
    return unless_a_refusal_is_named(cluster, is_azure=False)


@case
def archived_blob_is_called_an_outage(cluster):
    """The same with Azure, which answers 409."""
    return unless_a_refusal_is_named(cluster, is_azure=True)
