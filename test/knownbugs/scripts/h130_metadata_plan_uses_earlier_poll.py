"""With --replicas 1, the disk of one of three nodes hangs, and each sync of the others takes 200 ms. `decommission` of
another node shrinks the metadata group to the hung node, so that no change of the metadata finishes.

--control does not delay the syncs."""

import subprocess
import sys
import time
from contextlib import ExitStack, suppress

from cluster import BASE_PORT, Cluster
from hung_disk import block_writes, mount_disk
from slow_disk import delay_syncs
from support import exit_with_verdict

COMMAND_TIMEOUT = 30

if __name__ == "__main__":
    with (
        Cluster(sys.argv[1], BASE_PORT, init_flags=["--replicas", "1"], prepare_directory=mount_disk) as cluster,
        ExitStack() as stack,
    ):
        time.sleep(4)
        if "--control" not in sys.argv:
            delay_syncs(cluster, 200, stack)
        with block_writes(cluster, True):
            time.sleep(2.5)
            command = [cluster.binary, "decommission", "n2", "--endpoints", cluster.get_address(1, 1)]
            start = time.monotonic()
            with suppress(subprocess.TimeoutExpired):
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT)
            duration = time.monotonic() - start
            status, body = cluster.send_request("POST", "/v1/purges", {"filter": {"price": 1}}, index=1)
    has_bug = status != 200
    print(f"{'BUG' if has_bug else 'OK'}: decommission ran for {duration:.1f} s, and a new purge gets {body}")
    exit_with_verdict(has_bug)
