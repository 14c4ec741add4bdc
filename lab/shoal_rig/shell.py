"""Running commands, and waiting."""

import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from shoal_rig.codec import NO_ANSWER

T = TypeVar("T")
HERE = Path(__file__).resolve().parent
# Runs a command with its own network, mounts and processes, so that nothing outlives it or leaves the machine.
PRIVATE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def run(*command: object, text: str | None = None) -> None:
    subprocess.run([str(word) for word in command], input=text, text=True, check=True)


def sh(line: str) -> None:
    """Runs a line of shell, and prints nothing."""
    subprocess.run(line, shell=True, check=True, capture_output=True)


def pinned(cores: Iterable[int], command: Iterable[object]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def compile_library(library: Path, *sources_and_flags: object) -> None:
    """Makes a library for LD_PRELOAD."""
    run("cc", "-shared", "-fPIC", "-o", library, *sources_and_flags, "-ldl")


def each(work: Callable[[T], object], items: Sequence[T]) -> None:
    """Does the work for all the items at once."""
    with ThreadPoolExecutor(max(len(items), 1)) as pool:
        list(pool.map(work, items))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def until(seconds: float, look: Callable[[], T]) -> T | None:
    """What `look` gives once that is true, or nothing if the time runs out."""
    end, not_yet = time.monotonic() + seconds, (*NO_ANSWER, StopIteration)
    while time.monotonic() < end:
        try:
            if found := look():
                return found
        except not_yet:
            pass
        time.sleep(0.1)
    return None


@contextmanager
def pulsing(hold: Callable[[], object], release: Callable[[], object], off_ms: float, on_ms: float) -> Iterator[None]:
    """Holds something for off_ms and releases it for on_ms, again and again."""
    over = threading.Event()

    def pulse() -> None:
        while not over.wait(on_ms / 1000):
            hold()
            time.sleep(off_ms / 1000)
            release()

    thread = threading.Thread(target=pulse)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
