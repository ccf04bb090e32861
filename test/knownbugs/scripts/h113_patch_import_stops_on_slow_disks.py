"""While each sync takes 1.5 s, `import --mode patch` stops with OUTCOME_UNKNOWN at a row for an absent id.

--control delays each sync by 400 ms."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

SYNC_DELAY = "400ms" if "--control" in sys.argv else "1500ms"


def delay_syncs(process_id: int, stack: ExitStack) -> None:
    injection = f"--inject=fsync,fdatasync:delay_enter={SYNC_DELAY}"
    arguments = ["strace", "-f", "-qq", "-o", "/dev/null", "--trace=fsync,fdatasync", injection, "-p", str(process_id)]
    stack.callback(stack.enter_context(subprocess.Popen(arguments)).terminate)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster, ExitStack() as stack:
        write_all(cluster, [{"op": "put", "id": "a"}])
        for process in cluster.processes.values():
            delay_syncs(process.pid, stack)
        time.sleep(2)
        start = time.monotonic()
        errors = cluster.write_operations([{"op": "patch", "id": "absent"}])
        assert errors[0]["code"] == "NOT_FOUND", errors
        print(f"an HTTP patch got NOT_FOUND in {time.monotonic() - start:.1f} s")
        path = Path(cluster.directory) / "prices.csv"
        path.write_text("id,price\nabsent,1\n" + "".join(f"a,{price}\n" for price in range(1, 1001)))
        endpoints = ",".join(cluster.get_address(index, 1) for index in range(3))
        command = [cluster.binary, "import", str(path), "--mode", "patch", "--resume", "--json", "--timeout", "50s"]
        command += ["--checkpoint", f"{path}.checkpoint", "--endpoints", endpoints]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        print(result.stdout + result.stderr, end="")
        is_complete = json.loads(result.stdout)["complete"]
    print("OK: the import is complete" if is_complete else "BUG: the import stopped")
    exit_with_verdict(not is_complete)
