"""Import trims U+00A0 and U+3000 from list elements, which DuckDB does not quote in CSV.

--control quotes the elements."""
# Deterministic.

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_schema

if __name__ == "__main__":
    expected = ["red\u00a0", "\u3000blue"]
    quote = "'" if "--control" in sys.argv else ""
    elements = ", ".join(quote + keyword + quote for keyword in expected)
    init_flags = ["--replicas", "1", "--schema", write_schema({"tags": "keyword_list"})]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=init_flags) as cluster:
        command = [sys.argv[1], "import", "-", "--format", "csv", "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, input=f'id,tags\na,"[{elements}]"\n'.encode(), timeout=50, check=True)
        tags = cluster.send_request("GET", "/v1/records/a")[1]["fields"]["tags"]
    print(f"{'OK' if tags == expected else 'BUG'}: record a has the tags {tags}, expected {expected}")
    exit_with_verdict(tags != expected)
