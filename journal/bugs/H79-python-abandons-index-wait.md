# H79: Python abandoned a count that waited for a lagging index

**Found by** a model tester of the fix of H74.

**How it showed.** With `--lag-bound 2m` and a lag of 15 s, an HTTP count took 15 s. Python's `count` failed after 21 s of its 30.

**Cause.** Attempts ended after 3, 6 and 12 s, and each new one had to wait for newer writes.

**Fix.** After one attempt of a count, facet, strong query, dry run or `set_expiry` has timed out, the next lasts until `timeout`, while its node answers health checks.
So does the first, if a new client has only one endpoint.

**Tests.** `test_wait_for_an_index_outlasts_attempts_at_a_responsive_endpoint` fails without the fix. `test_wait_for_an_index_ends_at_the_timeout` covers the limit.

**Cost.** Such an attempt takes a thread, and closes its connection. If it hangs at an endpoint that answers health checks, no other endpoint is tried.

**Not changed.** A count takes as long as the index lags, so a client's timeout must exceed that. The command line's is 10 s by default, and its error names `--timeout`.
