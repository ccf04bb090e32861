"""Beside an idle spare, status warns that replicas could not be re-created, and a decommission is refused.

--control starts the fourth node without --spare."""

# The nodes' reports must arrive in time.
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}"} for i in range(1000)])
        cluster.flags_by_index[3] = [] if IS_CONTROL else ["--spare"]
        cluster.start_node(3)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "n3 is not ready"

        def list_warnings() -> list[str] | None:
            """Returns None unless all four nodes have reported."""
            status = cluster.get_status()
            has_reports = sum(node["record_capacity"] > 0 for node in status.get("nodes", [])) == 4
            return status["warnings"] if has_reports else None

        assert wait_until(lambda: list_warnings() is not None, SETUP_TIMEOUT), "status lacks the report of a node"
        warnings = [warning for warning in list_warnings() or [] if "no room" in warning]
        output = cluster.run_command("decommission", "n2", "--timeout", "60s").stdout.strip()
    has_bug = bool(warnings) or "would leave 2" in output
    report_verdict(has_bug, f"the warnings about room are {warnings}, and decommission printed {output!r}")
