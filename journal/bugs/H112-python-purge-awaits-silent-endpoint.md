# H112: Python's `create_purge` waits for an endpoint that it cannot connect to

**Found by** a model tester of the clients and connectors.

**How it showed.** One of three hosts dropped packets, or was paused under TLS. A call that chose it failed with `UNAVAILABLE` after its whole timeout, although nothing had been sent.

**Cause.** `Transport.send` gives an attempt that cannot be repeated the total timeout, which also applies to `acquire_connection`. [H47](H47-purge-waits-for-silent-endpoints.md) was the same bug in Go.

**Fix.** Connecting has the timeout of an attempt. Only a request that may be sent gets the call's whole timeout.

**Test.** `test_purge_leaves_an_endpoint_that_accepts_no_connection` fails without the fix.

**Cost.** None.
