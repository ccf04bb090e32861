"""A spare of the same size does not take all replicas of a lost node if the cluster has refused creates.

--control fills the nodes to 90% of their capacity."""

# The nodes' reports must arrive in time.
import sys

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until

SPARE_INDEX, BATCH_SIZE, REPAIR_SECONDS = 3, 200, 30


def fill_cluster(cluster: Cluster) -> None:
    for start in range(0, 200_000, BATCH_SIZE):
        if IS_CONTROL and start >= 0.9 * cluster.get_status()["nodes"][0]["record_capacity"] > 0:
            return
        operations: list[JSON] = [{"op": "put", "id": f"m{start + i}"} for i in range(BATCH_SIZE)]
        errors = cluster.write_operations(operations, timeout=SETUP_TIMEOUT)
        if any(error["code"] == "CAPACITY_EXCEEDED" for error in errors):
            return
        assert not errors, f"a write failed: {errors[0]}"
    raise AssertionError("the cluster is not full after 200,000 records")


def has_spare_taken_over(cluster: Cluster) -> bool:
    shards = cluster.get_status().get("shards", [])
    states = [replica["state"] for s in shards for replica in s["replicas"] if replica["node"] == f"n{SPARE_INDEX}"]
    return bool(shards) and states == ["serving"] * len(shards)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--dimensions", "2048"]) as cluster:
        fill_cluster(cluster)
        cluster.node_flags = ["--replace-after", "5s"]
        cluster.flags_by_index[SPARE_INDEX] = ["--spare"]
        cluster.start_node(SPARE_INDEX)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the spare is not ready"
        # Only now do the others get the short --replace-after, so that a slow setup replaces no node.
        for index in (2, 1, 0):
            cluster.stop_node(index)
        for index in (0, 1):
            cluster.start_node(index)
        assert wait_until(cluster.count_records, SETUP_TIMEOUT), "n0 and n1 do not serve"
        has_taken_over = wait_until(lambda: has_spare_taken_over(cluster), REPAIR_SECONDS, interval=1)
        warnings = cluster.get_status().get("warnings", [])
    has_bug = not has_taken_over and any("repairs wait for room" in warning for warning in warnings)
    report_verdict(has_bug, "the spare has every shard" if has_taken_over else f"the spare lacks a shard: {warnings}")
