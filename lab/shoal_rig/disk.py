"""A broker's own disk. It is an ext4 image, so that it can fill, hang, and lose what was not synced."""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from shoal_rig.shell import pulsing, run, sh

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
FREEZE, THAW = 0xC0045877, 0xC0045878
# Otherwise the kernel goes on formatting in the background.
FORMAT_AT_ONCE = "-E", "lazy_itable_init=0,lazy_journal_init=0"


class Disk:
    def __init__(self, folder: Path, discard: bool = False) -> None:
        """With `discard`, the image gives back the room that it no longer uses."""
        self.folder, self.image = folder, Path(f"{folder}.img")
        self.options = "loop,discard" if discard else "loop"

    def make(self, size: str, *mkfs_flags: object) -> None:
        """Formats and mounts it."""
        self.folder.mkdir(parents=True, exist_ok=True)
        run("truncate", "-s", size, self.image)
        run("mkfs.ext4", "-q", *mkfs_flags, self.image)
        self.mount()

    def mount(self) -> None:
        run("mount", "-o", self.options, self.image, self.folder)

    def unmount(self) -> None:
        run("umount", self.folder)

    @contextmanager
    def root(self) -> Iterator[int]:
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    def cut_power(self) -> None:
        """Nothing more reaches the image until it is mounted again."""
        with self.root() as root:
            fcntl.ioctl(root, EXT4_SHUTDOWN, WITHOUT_FLUSH)

    def restore_power(self) -> None:
        self.unmount()
        self.mount()

    def freeze(self) -> None:
        run("fsfreeze", "-f", self.folder)

    def thaw(self) -> None:
        run("fsfreeze", "-u", self.folder)

    @contextmanager
    def stuttering(self, off_ms: float, on_ms: float) -> Iterator[None]:
        with self.root() as root:
            with pulsing(partial(fcntl.ioctl, root, FREEZE), partial(fcntl.ioctl, root, THAW), off_ms, on_ms):
                yield


def put_back(folder: Path, copy: Path) -> None:
    """Restores a folder as a snapshot of its device would: the files that are in both stay the same files, born when they were."""
    for file in [it for it in folder.rglob("*") if it.is_file() and not (copy / it.relative_to(folder)).exists()]:
        file.unlink()
    sh(f"cp -a {copy}/. {folder}")
