"""With the language es, `comer` does not find `comía`, although Snowball gives both one stem.

--control writes `comen`."""

# Deterministic.

import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import exit_with_verdict, wait_until, write_all, write_schema

if __name__ == "__main__":
    titles = {"noun": "zapatos", "verb": "comen" if "--control" in sys.argv else "comía"}
    init_flags = ["--replicas", "1", "--schema", write_schema({"title": "text"})]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:

        def count_matches(query: str) -> int:
            body = {"filter": {"$text": {"query": query, "typos": False}}}
            counts = wait_until(
                lambda: {cluster.send_request("POST", "/v1/count", body)[1].get("count")} - {None}, SETUP_TIMEOUT
            )
            assert counts, f"the count of {query} failed"
            return int(counts.pop() or 0)

        write_all(cluster, [{"op": "put", "id": name, "fields": {"title": title}} for name, title in titles.items()])
        assert wait_until(lambda: cluster.send_request("PUT", "/v1/text", {"language": "es"})[0] == 200, SETUP_TIMEOUT)
        assert wait_until(lambda: count_matches("zapato"), SETUP_TIMEOUT), "the index has no stems"
        match_count = count_matches("comer")
    print(f"{'OK' if match_count else 'BUG'}: comer has {match_count} matches")
    exit_with_verdict(not match_count)
