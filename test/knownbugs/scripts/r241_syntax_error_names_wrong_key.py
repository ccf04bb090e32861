"""A syntax error inside a payload names a wrong key, if a read of the body ends after that key.

--control uses a key at which no read ends."""

# Deterministic.

import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    key = "photos" if "--control" in sys.argv else "embedding"
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        body = f'{{"payload": {{"{key}": [1, 2, 3, 4, 5, 6, 7 8]}}}}'.encode()
        message = cluster.send_request("PUT", "/v1/records/m1", body)[1]["error"]["message"]
    assert "invalid JSON in payload" in message, message
    has_bug = f"payload.{key}" not in message
    print(f"{'BUG' if has_bug else 'OK'}: the message is {message!r}")
    exit_with_verdict(has_bug)
