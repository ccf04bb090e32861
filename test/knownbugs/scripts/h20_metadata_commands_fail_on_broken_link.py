"""With one broken link, a third of the `purge`, `purge cancel`, `expiry` and `index` commands fail although they
have all endpoints.

Usage: python3 h20_metadata_commands_fail_on_broken_link.py LAGBOUND_BINARY [--control]

The link between the metadata leader and one other node breaks. With --control, that node is killed instead.
The script needs root, unshare, ip and nft, and runs in a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time
from collections.abc import Iterable

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

FIRST_GROUP_ID = 61000
BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
COMMANDS = [
    ("purge", "--filter", '{"seller": "s1"}'),
    ("purge", "cancel", "1"),
    ("expiry", "clear"),
    ("index", "drop", "category"),
]
REPEAT_COUNT = 6


class PartitionableCluster(Cluster):
    def start_node(self, index: int) -> None:
        """The group ID identifies the node's sockets in firewall rules."""
        os.setegid(FIRST_GROUP_ID + index)
        try:
            super().start_node(index)
        finally:
            os.setegid(0)

    def add_rules(self, rules: str) -> None:
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table inet partition {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
        )

    def break_link(self, first: int, second: int, verdict: str = "drop") -> None:
        self.add_rules(
            "".join(
                f"meta skgid {FIRST_GROUP_ID + source} tcp dport {BASE_PORT + 10 * destination + 2} {verdict}\n"
                for source, destination in ((first, second), (second, first))
            )
        )

    def delete_rules(self) -> None:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)

    def find_metadata_leader(self) -> int:
        for index in self.processes:
            with open(f"{self.directory}/n{index}.log") as file:
                log = file.read()
            if re.findall(r"group=0 leader=(\w+)", log)[-1].lstrip("0") == re.findall(r"node_id=(\w+)", log)[0].lstrip(
                "0"
            ):
                return index
        raise RuntimeError("no log names its node as the metadata leader")

    def start_command(self, indexes: Iterable[int], *arguments: str) -> subprocess.Popen[str]:
        endpoints = ",".join(self.get_address(index, 1) for index in indexes)
        return subprocess.Popen(
            [BINARY, *arguments, "--endpoints", endpoints], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )


def run_scenario() -> int:
    with PartitionableCluster(BINARY, BASE_PORT) as cluster:
        time.sleep(2)
        leader = cluster.find_metadata_leader()
        affected = (leader + 1) % 3
        if IS_CONTROL:
            cluster.stop_node(affected, 9)
        else:
            cluster.break_link(leader, affected)
        time.sleep(10)
        for index in cluster.processes:
            assert not cluster.write_operations(
                [{"op": "put", "id": f"m{i}", "fields": {"seller": "s1"}} for i in range(100)], index
            )
        assert cluster.send_request("POST", "/v1/purges", {"filter": {"seller": "s1"}}, leader)[1]["purge_id"] == "1"
        commands = [cluster.start_command(range(3), *arguments) for arguments in COMMANDS for _ in range(REPEAT_COUNT)]
        failure_count = 0
        for command in commands:
            output = command.communicate(timeout=60)[0].strip()
            if command.returncode != 0:
                failure_count += 1
                print(command.args, "->", output)
    print(
        f"{'BUG' if failure_count else 'OK'}: {failure_count} of {len(commands)} commands with all three endpoints "
        f"failed, while writes succeeded at every running node"
    )
    return int(failure_count > 0)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    exit_with_verdict(run_scenario())
