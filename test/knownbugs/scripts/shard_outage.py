"""The trigger that several scripts share: one copyset of nine nodes loses its majority."""

import time

from cluster import Cluster
from load import partition_ids, put_records
from support import IS_CONTROL

NODE_COUNT = 9
ENDPOINT_INDEXES = [0, 1, 2]


def stop_last_copyset(cluster: Cluster) -> tuple[list[str], list[str]]:
    """Writes records, and kills two nodes of the last copyset, or one with --control.

    Returns the ids of the other copysets, and those of that one."""
    ids = partition_ids(cluster, put_records(cluster, 3000), NODE_COUNT - 1)
    copyset = sorted(next(nodes for nodes in cluster.list_shard_nodes() if NODE_COUNT - 1 in nodes))
    for index in copyset[2:] if IS_CONTROL else copyset[1:]:
        cluster.stop_node(index, 9)
    time.sleep(5)
    return ids
