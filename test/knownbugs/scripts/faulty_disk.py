"""An ext4 file system on a loop device whose sectors can be made unreadable. Needs root, /dev/fuse and mkfs.ext4."""

import ctypes
import errno
import fcntl
import multiprocessing
import os
import struct
import subprocess
from typing import Any

BLOCK_BYTES, MAX_BAD_BLOCKS, FIBMAP = 4096, 64, 1
GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 17, 18, 20, 25, 26
OPCODES_WITHOUT_REPLY = (2, 36, 42)


def serve_image(fuse_descriptor: int, image_path: str, bad_blocks: Any) -> None:
    """Serves image_path as a one-file FUSE file system. As on a drive, a bad block fails reads until it is written."""
    image, size = os.open(image_path, os.O_RDWR), os.path.getsize(image_path)
    while True:
        try:
            request = os.read(fuse_descriptor, (1 << 20) + 4096)
        except OSError as error:
            if error.errno == errno.ENODEV:
                return
            continue
        _, opcode, unique = struct.unpack_from("<IIQ", request)
        reply, error_number = b"", 0
        if opcode in OPCODES_WITHOUT_REPLY:
            continue
        if opcode == INIT:
            reply = struct.pack("<IIIIHHIIH", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256).ljust(64, b"\0")
        elif opcode == GETATTR:
            reply = struct.pack(
                "<QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK_BYTES, 0
            )
        elif opcode == OPEN:
            reply = struct.pack("<QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode in (READ, WRITE):
            _, offset, length = struct.unpack_from("<QQI", request, 40)
            hits = [
                i
                for i, block in enumerate(bad_blocks)
                if block and offset < (block + 1) * BLOCK_BYTES and block * BLOCK_BYTES < offset + length
            ]
            if opcode == WRITE:
                reply = struct.pack("<II", os.pwrite(image, request[80:], offset), 0)
                for i in hits:
                    bad_blocks[i] = 0
            elif hits:
                error_number = errno.EIO
            else:
                reply = os.pread(image, length, offset)
        elif opcode == STATFS:
            reply = bytes(80)
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error_number = errno.ENOSYS
        try:
            os.write(fuse_descriptor, struct.pack("<IiQ", 16 + len(reply), -error_number, unique) + reply)
        except FileNotFoundError:
            pass


class FaultyDisk:
    def __init__(self, mount_point: str, size_bytes: int) -> None:
        self.mount_point, self.image_path, self.device_path = (
            mount_point,
            mount_point + ".image",
            mount_point + ".device",
        )
        with open(self.image_path, "wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-b", str(BLOCK_BYTES), self.image_path], check=True)
        open(self.device_path, "wb").close()
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={descriptor},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"faulty-disk", self.device_path.encode(), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), "mount the FUSE file system")
        self.bad_blocks = multiprocessing.RawArray("q", MAX_BAD_BLOCKS)
        self.server = multiprocessing.get_context("fork").Process(
            target=serve_image, args=(descriptor, self.image_path, self.bad_blocks)
        )
        self.server.start()
        os.close(descriptor)
        subprocess.run(["mount", "-o", "loop", self.device_path, mount_point], check=True)

    def damage_block(self, path: str, offset: int, is_unreadable: bool) -> None:
        """Makes the block at offset of path fail with EIO or read as zeros, and evicts path from the page cache."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            block = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // BLOCK_BYTES)))[0]
            if is_unreadable:
                self.bad_blocks[list(self.bad_blocks).index(0)] = block
            else:
                with open(self.image_path, "r+b") as image:
                    os.pwrite(image.fileno(), bytes(BLOCK_BYTES), block * BLOCK_BYTES)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        subprocess.run(["umount", self.mount_point])
        subprocess.run(["umount", "--lazy", self.device_path])
        self.server.join(10)
        self.server.kill()
