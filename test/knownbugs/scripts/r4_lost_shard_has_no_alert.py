"""All replicas of a shard are down, and no critical alert of deploy/alerts.yml fires.

Usage: LAGBOUND_SOURCE=CHECKOUT python3 r4_lost_shard_has_no_alert.py LAGBOUND_BINARY [--control]
Needs `prometheus` in PATH. With --control, one of the shard's three nodes keeps running.
"""
# Deterministic.

import collections
import json
import os
import subprocess
import sys
import time
import urllib.request
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

NODE_COUNT, OBSERVATION_SECONDS = 6, 60
PROMETHEUS_ADDRESS = f"127.0.0.1:{BASE_PORT + 190}"


def list_alerts() -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{PROMETHEUS_ADDRESS}/api/v1/alerts") as response:
        return sorted(
            {
                (alert["labels"]["alertname"], alert["labels"]["severity"], alert["state"])
                for alert in json.load(response)["data"]["alerts"]
            }
        )


def run_test(binary: str, is_control: bool) -> int:
    with Cluster(binary, BASE_PORT, NODE_COUNT) as cluster:
        with open(f"{cluster.directory}/prometheus.yml", "w") as configuration:
            json.dump(
                {
                    "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
                    "rule_files": [os.path.abspath(os.environ["LAGBOUND_SOURCE"]) + "/deploy/alerts.yml"],
                    "scrape_configs": [
                        {
                            "job_name": "lagbound",
                            "static_configs": [{"targets": [cluster.get_address(i, 0) for i in range(NODE_COUNT)]}],
                        }
                    ],
                },
                configuration,
            )
        prometheus = subprocess.Popen(
            [
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=prometheus-data",
                "--web.listen-address",
                PROMETHEUS_ADDRESS,
            ],
            cwd=cluster.directory,
            stderr=subprocess.DEVNULL,
        )
        try:
            time.sleep(12)
            shard = cluster.get_status()["shards"][-1]
            indexes = [int(replica["node"][1:]) for replica in shard["replicas"]]
            for index in indexes[is_control:]:
                cluster.stop_node(index, 9)
            survivor, results, deadline = (
                min(set(range(NODE_COUNT)) - set(indexes)),
                collections.Counter[str](),
                time.time() + OBSERVATION_SECONDS,
            )
            while time.time() < deadline:
                operations = [{"op": "put", "id": f"r{i}", "fields": {"price": i}} for i in range(100)]
                body = cluster.send_request("POST", "/v1/write", {"operations": operations}, survivor)[1]
                results.update(result.get("error", {}).get("code", "OK") for result in body["results"])
                time.sleep(0.5)
            alerts = list_alerts()
            assert any(name == "LagboundNodeDown" for name, _, _ in alerts), (
                f"Prometheus has not seen the failure: {alerts}"
            )
            print("status warnings:", cluster.get_status(survivor).get("warnings"))
            is_broken = ("LagboundShardWithoutLeader", "critical", "firing") not in alerts
            print(
                f"{'BUG' if is_broken else 'OK'}: {OBSERVATION_SECONDS} s after shard {shard['id']} lost its leader, "
                f"writes gave {dict(results)}, and the alerts are {alerts}"
            )
            return int(is_broken)
        finally:
            prometheus.kill()
            prometheus.wait()


if __name__ == "__main__":
    exit_with_verdict(run_test(sys.argv[1], "--control" in sys.argv))
