"""Gives node processes a wall clock offset by replacing clock_gettime in their vDSO. Linux on x86-64 only."""

import ctypes
import os
import signal
import struct
from pathlib import Path

PTRACE_POKETEXT, PTRACE_DETACH, PTRACE_SEIZE = 4, 17, 0x4206
STUB_SIZE = 32
# mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz ret; add qword [rsi], imm32
STUB_PREFIX = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106")
LIBC = ctypes.CDLL(None, use_errno=True)


def find_vdso(pid: int) -> tuple[int, int]:
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[vdso]"))
    start, end = line.split()[0].split("-")
    return int(start, 16), int(end, 16)


def call_ptrace(request: int, pid: int, address: int = 0, data: int = 0) -> None:
    if LIBC.ptrace(request, pid, ctypes.c_uint64(address), ctypes.c_uint64(data)) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} failed for pid {pid}")


def write_code(pid: int, address: int, code: bytes) -> None:
    for offset in range(0, len(code), 8):
        call_ptrace(PTRACE_POKETEXT, pid, address + offset, int.from_bytes(code[offset : offset + 8], "little"))


def set_clock_offset(pid: int, offset_seconds: int) -> None:
    """Adds offset_seconds to CLOCK_REALTIME of the child process pid, replacing any earlier offset."""
    own_address = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    assert own_address
    start, end = find_vdso(pid)
    entry_address, stub_address = start + own_address - find_vdso(os.getpid())[0], end - STUB_SIZE
    os.kill(pid, signal.SIGSTOP)
    os.waitpid(pid, os.WUNTRACED)
    call_ptrace(PTRACE_SEIZE, pid)
    os.waitpid(pid, 0)
    write_code(pid, stub_address, STUB_PREFIX + struct.pack("<i", offset_seconds) + b"\xc3")
    write_code(pid, entry_address, b"\xe9" + struct.pack("<i", stub_address - entry_address - 5))
    call_ptrace(PTRACE_DETACH, pid)
    os.kill(pid, signal.SIGCONT)
