"""A cluster whose nodes each have a small file system."""

import errno
import os
import subprocess

from cluster import Cluster

DISK_MIB = 400


class SmallDiskCluster(Cluster):
    def start_node(self, index: int) -> None:
        directory = f"{self.directory}/n{index}"
        if not os.path.ismount(directory):
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", directory], check=True)
        super().start_node(index)

    def __exit__(self, *arguments: object) -> None:
        for index in range(self.node_count):
            subprocess.run(["umount", "--lazy", f"{self.directory}/n{index}"], check=False)
        super().__exit__(*arguments)

    def fill_disk(self, index: int) -> None:
        """Appends to a file until the disk is full."""
        with open(f"{self.directory}/n{index}/filler", "ab", buffering=0) as file:
            try:
                while file.write(bytes(1 << 20)):
                    pass
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
