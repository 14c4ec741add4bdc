"""The object store's machine: a real S3 server, which is now and then away, slow or deaf, whatever the brokers suffer meanwhile."""

import random
import signal
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

import options
from record import Recorder
from shoal_rig.network import Uplink
from shoal_rig.shell import sleep_until

PORT, BUCKET, KEY_ID, KEY = 7070, "audit", "audit", "nothing-in-a-test-is-secret"
URL = f"s3://{BUCKET}/cluster"


def environment(address: str) -> dict[str, str]:
    """A client without these would look for a cloud's metadata service."""
    keys = {"AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": KEY}
    return {"AWS_ENDPOINT_URL": f"http://{address}:{PORT}", "AWS_ALLOW_HTTP": "true", **keys}


class Store:
    def __init__(self, run: Namespace) -> None:
        self.run, self.recorder, self.uplink = run, Recorder(run.out, "store"), Uplink(run.store)
        (run.scratch / BUCKET).mkdir(parents=True)
        self.start()

    def start(self) -> None:
        flags = ["--quiet", "--keep-alive", "--access", KEY_ID, "--secret", KEY, "--port", f"{self.run.store}:{PORT}"]
        with open(self.run.out / "store.log", "a") as log:
            command = [self.run.s3_server, *flags, "posix", "--nometa", self.run.scratch]
            self.server = subprocess.Popen(command, env={}, stdout=log, stderr=log)

    @contextmanager
    def dead(self) -> Iterator[None]:
        self.server.kill()
        self.server.wait()
        yield
        self.start()

    @contextmanager
    def paused(self) -> Iterator[None]:
        """What it was sent meanwhile is carried out afterwards, so a deposed leader's upload or deletion can come late."""
        self.server.send_signal(signal.SIGSTOP)
        yield
        self.server.send_signal(signal.SIGCONT)

    def harm(self, kind: str, dice: random.Random) -> AbstractContextManager[None]:
        hosts = self.run.hosts
        match kind:
            case "dead":
                return self.dead()
            case "paused":
                return self.paused()
            case "slow":
                return self.uplink.delaying(hosts, dice.choice([0.03, 0.3, 1.5]))
            case "mute":
                return self.uplink.dropping(receivers=hosts)
            case _:
                return self.uplink.dropping(senders=dice.sample(hosts, dice.randint(1, len(hosts))))

    def follow_schedule(self) -> None:
        """The first fault strikes while the brokers have none, since it must not make one of them seem ill."""
        dice, at, last = random.Random(self.run.seed), self.run.start + 10.0, self.run.end - options.CALM_END - 10
        while at < last:
            kind, lasts = dice.choice(["dead", "paused", "slow", "mute", "cut"]), dice.choice([1, 5, 5, 20, 45])
            sleep_until(at)
            with ExitStack() as undo:
                undo.enter_context(self.harm(kind, dice))
                sleep_until(min(at + lasts, last))
            self.recorder.note("store fault", kind=kind, began=at)
            at += lasts + dice.choice([3, 15, 40])


def main() -> None:
    parser = options.parser(__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--s3-server", required=True, help="the binary of versitygw")
    parser.add_argument("--scratch", type=Path, required=True, help="a new folder for the objects")
    store, stopped = Store(options.parse(parser)), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    store.follow_schedule()
    stopped.wait(store.run.end + 600 - time.time())
    sizes = {
        str(it.relative_to(store.run.scratch)): it.stat().st_size for it in store.run.scratch.rglob("*") if it.is_file()
    }
    store.recorder.note("objects", sizes=sizes)
    store.server.kill()


if __name__ == "__main__":
    main()
