"""Sends cheap searches beside an overload of costly ones, to three nodes of one processor each."""

import os
import random
import sys
from typing import NoReturn

from cluster import BASE_PORT, JSON, Cluster
from load import DIMENSIONS, LoadSender, Stream
from support import IS_CONTROL, report_verdict, write_all

RECORD_COUNT, SECONDS = 60_000, 14
CHEAP_RATE, COSTLY_RATE = 100, 15 if IS_CONTROL else 1500


def create_put(index: int) -> JSON:
    embedding = [round(random.gauss(0, 1), 2) for _ in range(DIMENSIONS)]
    fields = {"price": index, "seller": f"s{index:05}"}
    return {"op": "put", "id": f"r{index}", "embedding": embedding, "fields": fields}


def report_overload(search_options: JSON) -> NoReturn:
    os.environ["GOMAXPROCS"] = "2"
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as cluster:
        write_all(cluster, [create_put(index) for index in range(RECORD_COUNT)])
        sender = LoadSender(cluster, list(cluster.processes))
        status, body = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})
        assert status == 200, body
        processors = sorted(os.sched_getaffinity(0))
        for index, process in cluster.processes.items():
            for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                os.sched_setaffinity(int(thread_id), {processors[index]})
        os.sched_setaffinity(0, processors[cluster.node_count :])
        streams = [
            Stream("search", CHEAP_RATE, uses_http=True),
            Stream("search", COSTLY_RATE, uses_http=True, search_options=search_options),
        ]
        cheap, costly = (result.select_second_half() for result in sender.run_streams(streams, SECONDS))
    assert costly.compute_failed_share() < 1, f"no costly search was served: {costly}"
    report_verdict(bool(cheap.list_errors()), f"cheap searches: {cheap}; costly ones: {costly}")
