"""After all peer addresses change, one node that is down blocks a running client. --control starts that node too."""

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

PRODUCER = """
import itertools, time
for index in itertools.count():
    print('{"id": "m%d", "fields": {"price": 1}}' % index, flush=True)
    time.sleep(0.0005)
"""


class MovableCluster(Cluster):
    has_moved = False

    def get_address(self, index: int, offset: int) -> str:
        return super().get_address(index, 3 if self.has_moved and offset == 2 else offset)

    def count_records(self) -> int:
        return int(self.send_request("POST", "/v1/count", {"consistency": "strong"})[1].get("count", 0))


if __name__ == "__main__":
    with MovableCluster(sys.argv[1], BASE_PORT) as cluster:
        producer = subprocess.Popen([sys.executable, "-c", PRODUCER], stdout=subprocess.PIPE)
        endpoints = ",".join(cluster.get_address(index, 1) for index in range(3))
        importer = subprocess.Popen([cluster.binary, "import", "-", "--endpoints", endpoints], stdin=producer.stdout)
        assert wait_until(lambda: cluster.count_records() > 10000, 120), "the import made no progress"
        for index in range(3):
            cluster.stop_node(index, 9)
        cluster.has_moved = True
        for index in range(3 if "--control" in sys.argv else 2):
            cluster.start_node(index)
        assert cluster.wait_until_ready(), "the moved nodes are not ready"
        first_count = wait_until(cluster.count_records, 60) or 0
        assert first_count, "no count succeeded"
        has_bug = not wait_until(lambda: cluster.count_records() > first_count + 10000, 25)
        importer.kill()
        producer.kill()
    print("BUG: the import did not continue within 25 s" if has_bug else "OK: the import continued")
    exit_with_verdict(has_bug)
