"""The commands repeat an admin request whose answer was lost, although it has taken effect."""
import socket
import struct
import subprocess
import time
from contextlib import suppress
from threading import Event, Thread

from rig import FAULT, case, host
from shoal_rig.codec import batch
from shoal_rig.shell import until


def lose_one_answer(cluster, api, closes=False):
    """Puts a proxy before each broker. The first answer to that API is lost and its connection falls silent, as when the
    broker's machine loses power or is cut off just then. Or it closes, as when the proxy fails, and new ones take 3 s. Everything else passes."""
    struck = Event()

    def serve(client, broker):
        time.sleep(3 if closes and struck.is_set() else 0)
        with suppress(OSError, struct.error), client, socket.create_connection((host(broker), 9092)) as server:
            asks, answers = client.makefile("rb"), server.makefile("rb")
            whole = lambda link: (size := link.read(4)) + link.read(struct.unpack(">i", size)[0])
            while True:
                server.sendall(request := whole(asks))
                answer = whole(answers)
                if FAULT and request[4:6] == struct.pack(">h", api) and not struck.is_set():
                    return struck.set(), closes or asks.read()
                client.sendall(answer)

    def listen(broker):
        door = socket.create_server((host(broker), 9192))
        while True:
            Thread(target=serve, args=(door.accept()[0], broker), daemon=True).start()

    for broker in (1, 2, 3):
        cluster.flags[broker] = f"--advertise {host(broker)}:9192"
        Thread(target=listen, args=(broker,), daemon=True).start()
    cluster.grow(3)


def through_proxy(words, cluster):
    return subprocess.Popen([cluster.shoal, *words.split(), "--bootstrap", f"{host(1)}:9192"], text=True, stdout=-1, stderr=-2)


@case
def one_delete_takes_two_topics(cluster):
    """One `shoal topic delete` deletes the topic, and then the new one that its application has made and written to."""
    lose_one_answer(cluster, 20), cluster.create("t")
    deleting = through_proxy("topic delete t --yes", cluster)
    assert until(10, lambda: cluster.cli("topic create t --partitions 1").returncode == 0), "the first topic was not deleted"
    assert until(3, lambda: cluster.write("t", batch(b"k", b"new", 100)))
    said = deleting.communicate()[0].strip()
    time.sleep(1)
    return len(cluster.read("t")) < 100 and f"the new topic and its 100 acknowledged records are gone; the command said '{said}'"


@case
def create_says_it_exists(cluster):
    """`shoal topic create` makes a topic, and fails with "already exists" as if it had done nothing."""
    lose_one_answer(cluster, 19)
    said = (creating := through_proxy("topic create fresh", cluster)).communicate()[0].strip()
    return creating.returncode and "may have taken effect" not in said and f"it made the topic, and said '{said}'"
