"""Gives n0 its own ext4 file system, whose writes can be blocked."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster


def mount_disk(directory: str) -> None:
    """Pass it to Cluster as prepare_directory."""
    if directory.endswith("n0"):
        image = f"{directory}.img"
        subprocess.run(["mkfs.ext4", "-q", image, "400M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, directory], check=True)


@contextmanager
def block_writes(cluster: Cluster, is_enabled: bool) -> Iterator[None]:
    """Freezes the file system of n0 if is_enabled, and unmounts it at the end."""
    directory = f"{cluster.directory}/n0"
    assert os.path.ismount(directory), f"{directory} is not a mount point"
    try:
        if is_enabled:
            subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        yield
    finally:
        if is_enabled:
            subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)
        subprocess.run(["umount", "--lazy", directory], check=True)
