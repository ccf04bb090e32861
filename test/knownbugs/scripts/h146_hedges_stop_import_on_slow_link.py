"""Over a link of 1 Mbit/s, an import into three idle nodes stops at its timeout, although its file takes 33 s to send.

--control raises the rate to 10 Mbit/s."""

# Requires /sys/module/sch_htb.

import json
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    rate = "10mbit" if "--control" in sys.argv else "1mbit"
    with Cluster(sys.argv[1], BASE_PORT, 3, 512) as cluster:
        path = f"{cluster.directory}/input.jsonl"
        with open(path, "w") as file:
            file.writelines(json.dumps({"id": f"m{index}", "payload": "x" * 2000}) + "\n" for index in range(2000))
        commands = [
            "ip link set lo mtu 1500",
            "tc qdisc add dev lo root handle 1: htb",
            "tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500",
            f"tc qdisc add dev lo parent 1:1 tbf rate {rate} burst 32k latency 30ms",
        ]
        for port in range(BASE_PORT + 1, BASE_PORT + 30, 10):
            commands.append(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")
        for command in commands:
            subprocess.run(command.split(), check=True)
        endpoints = ",".join(cluster.get_address(index, 1) for index in range(3))
        flags = ["--endpoints", endpoints, "--checkpoint", f"{path}.checkpoint"]
        exit_status = subprocess.run([cluster.binary, "import", path, *flags], check=False).returncode
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < 2000
    print(f"{'BUG' if has_bug else 'OK'}: import exited with {exit_status}, and stored {record_count} of 2000 rows")
    exit_with_verdict(has_bug)
