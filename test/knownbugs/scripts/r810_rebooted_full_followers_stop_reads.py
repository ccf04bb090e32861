"""Both followers have used up their disk reserve, and refuse the last deletes in the leader's log. Then they reboot in
turn. Their read bounds include those deletes, which cannot commit, so no node answers a read of another record.

--control restarts the followers without a reboot."""
# Needs idle cores.
# The deletes race with the leader's refusal of proposals.

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
READ_TIMEOUT, WRITER_COUNT, LOAD_SECONDS, MAX_ATTEMPT_COUNT = 10, 12, 12, 2


def mount_small_disk(directory: str) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", directory], check=True)


def keep_disks_full(directories: list[str], is_stopped: threading.Event) -> None:
    while not is_stopped.wait(0.001):
        for directory in directories:
            with contextlib.suppress(OSError), open(f"{directory}/filler", "ab") as file:
                os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(directory).free)
    for directory in directories:
        os.remove(f"{directory}/filler")


def send_deletes(cluster: Cluster, leader: int) -> bool:
    """Reports whether the request has no known outcome after 5 s."""
    prefix = uuid.uuid4().hex
    operations = [{"op": "delete", "id": f"{prefix}-{i}".ljust(250, "x")} for i in range(1000)]
    _, body = cluster.send_request("POST", "/v1/write", {"operations": operations}, leader, timeout=5)
    return body.get("results", [body])[-1].get("error", {}).get("code") in ("TRANSPORT", "OUTCOME_UNKNOWN")


def exhaust_reserves(cluster: Cluster, leader: int, followers: list[int]) -> int:
    """Returns the number of requests that remain in the leader's log. Pauses of the followers let them accumulate."""
    deadline, has_pending_request = time.time() + LOAD_SECONDS, threading.Event()

    def run_writer() -> bool:
        while not has_pending_request.wait(0.05) and time.time() < deadline:
            if send_deletes(cluster, leader):
                has_pending_request.set()
                return True
        return False

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
        while not all(future.done() for future in futures):
            for signal_number, seconds in ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.1)):
                for index in followers:
                    cluster.processes[index].send_signal(signal_number)
                time.sleep(seconds)
    return sum(future.result() for future in futures)


def can_read_record(cluster: Cluster) -> bool:
    return any(cluster.send_request("GET", "/v1/records/kept", index=i, timeout=5)[0] == 200 for i in range(3))


def run_attempt(cluster: Cluster, leader: int, followers: list[int]) -> bool:
    """Reports whether reads fail after the followers have restarted."""
    print(f"{exhaust_reserves(cluster, leader, followers)} requests have no outcome", flush=True)
    for index in followers:
        cluster.stop_node(index, 9)
        if not IS_CONTROL:
            cluster.clear_run_directory(index)
        cluster.start_node(index)
        assert wait_until(cluster.is_listening, 60), f"n{index} does not listen after 60 s"
        time.sleep(2)
    return not wait_until(lambda: can_read_record(cluster), READ_TIMEOUT)


def run_scenario(cluster: Cluster) -> bool:
    write_all(cluster, [{"op": "put", "id": "kept", "payload": 1}])
    time.sleep(5)  # The nodes allocate their reserves.
    leader = int(cluster.get_status()["shards"][0]["leader"][1:])
    followers, is_stopped = [index for index in range(3) if index != leader], threading.Event()
    with ThreadPoolExecutor() as executor:
        executor.submit(keep_disks_full, [f"{cluster.directory}/n{index}" for index in followers], is_stopped)
        try:
            # A restart may free enough space for the deletes.
            has_bug = any(run_attempt(cluster, leader, followers) for _ in range(MAX_ATTEMPT_COUNT))
        finally:
            is_stopped.set()
    assert wait_until(lambda: can_read_record(cluster), 90), "reads still fail 90 s after the space was freed"
    return has_bug


if __name__ == "__main__":
    with Cluster(
        BINARY, BASE_PORT, memory_mib=512, init_flags=["--shards", "1"], prepare_directory=mount_small_disk
    ) as cluster:
        try:
            has_bug = run_scenario(cluster)
        finally:
            for index in range(3):
                subprocess.run(["umount", "--lazy", f"{cluster.directory}/n{index}"], check=True)
    report_verdict(has_bug, f"key reads failed for {READ_TIMEOUT} s" if has_bug else "key reads succeeded")
