"""One of three nodes has no free byte when an index is added.

Expected: that node still answers status and key reads, or refuses them with an error.
With --control no disk fills. Needs root, for a tmpfs mount.
"""

import concurrent.futures
import os
import subprocess
import sys
import time
import uuid

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
FULL_INDEX, DISK_MIB, REQUEST_TIMEOUT = 2, 400, 40


def fill_disk(directory: str) -> None:
    usage = os.statvfs(directory)
    if usage.f_bavail:
        with open(f"{directory}/filler-{uuid.uuid4()}", "wb") as filler:
            try:
                os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_bsize)
            except OSError:
                pass  # The node has taken some of the space. The next call takes the rest.


def is_waiting_for_space(directory: str) -> bool:
    with open(f"{directory}.log") as log:
        return "wait for space" in log.read()


def run_scenario(cluster: Cluster) -> int:
    directory, deadline = f"{cluster.directory}/n{FULL_INDEX}", time.time() + 90
    assert not cluster.write_operations([{"op": "put", "id": "old", "fields": {"price": 1}}])
    while not IS_CONTROL and not is_waiting_for_space(directory):
        assert time.time() < deadline, "the reserve was not used up"
        fill_disk(directory)
        cluster.send_request("PUT", f"/v1/records/{uuid.uuid4()}", {"payload": "x" * 5000}, timeout=1)
        time.sleep(0.05)
    assert cluster.send_request("PUT", "/v1/indexes/brand", {"type": "keyword"})[0] == 200
    assert not cluster.write_operations([{"op": "put", "id": "new", "fields": {"price": 1, "brand": "acme"}}])
    requests = {
        "status": ("GET", "/v1/status", None),
        "read of a record without the field": ("GET", "/v1/records/old", None),
        "read of a record with the field": ("GET", "/v1/records/new", None),
        "query on price": ("POST", "/v1/query", {"filter": {"price": 1}, "consistency": "strong"}),
    }
    with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
        statuses = list(
            pool.map(
                lambda request: cluster.send_request(request[0], request[1], request[2], FULL_INDEX, REQUEST_TIMEOUT)[
                    0
                ],
                requests.values(),
            )
        )
    for name, status in zip(requests, statuses):
        print(f"{name} at n{FULL_INDEX}: {status or 'no response'}")
    time.sleep(1)
    stacks = cluster.send_request("GET", "/debug/pprof/goroutine?debug=2", index=FULL_INDEX)[1]["text"].split("\n\n")
    blocked_stacks = [stack for stack in stacks if "sync.(*Mutex).Lock" in stack and "control/cluster" in stack]
    if "--verbose" in sys.argv:
        print("\n\n".join(blocked_stacks))
    index = next(index for index in cluster.get_status()["indexes"] if index["field"] == "brand")
    print(
        f"{'BUG' if 0 in statuses else 'OK'}: {statuses.count(0)} of {len(requests)} requests got no response in "
        f"{REQUEST_TIMEOUT} s; "
        f"{len(blocked_stacks)} goroutines wait for a metadata mutex; the new index is {index['state']}"
    )
    return int(0 in statuses)


def main() -> int:
    def prepare_directory(path: str) -> None:
        if path.endswith(f"n{FULL_INDEX}"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path], check=True)

    with Cluster(BINARY, BASE_PORT, memory_mib=256, prepare_directory=prepare_directory) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            for index in list(cluster.processes):
                cluster.stop_node(index, 9)
            subprocess.run(["umount", f"{cluster.directory}/n{FULL_INDEX}"])


if __name__ == "__main__":
    exit_with_verdict(main())
