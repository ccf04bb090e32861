# H146: an import over a slow link stores nothing

**Found by** a model tester of clients.

**How it showed.** Over 4 or 5 Mbit/s, an import into idle 128 MiB nodes stopped at its timeout with `OUTCOME_UNKNOWN`, and had stored no row. With `--concurrency 1` it finished.
With three 512 MiB nodes at 3 Mbit/s, a file that takes 21 s to send took 35 s with one endpoint, and 64 s with three.

**Cause.** One of the import's four batches waits for request memory, which turns on the minimum rate of 1 MiB/s for each request. The node then aborts the other three, and
the client sends all four again, with the same size and concurrency. With several endpoints, it also hedges each upload after 750 ms, over the same link.

**Fix.** Once a node has timed out a write's upload, each further attempt of it takes the Go client's only upload slot. The Python client had the same mistake, and does the same within one call.

**Test.** `TestWritesThatArrivedTooSlowlyAreRetriedOneAtATime` and `test_requests_that_arrived_too_slowly_are_retried_one_at_a_time`. Both fail without the fix.

**Cost.** None before such a timeout. First attempts and hedges still waste bandwidth: at 4 Mbit/s, the file that takes 9 s to send was imported in 17 s. At 5 Mbit/s into three nodes,
one that takes 13 s needed 23 s with one endpoint, and 31 s with three.

**Remainder.** At 1 Mbit/s into three nodes, a file that takes 33 s to send stops at the timeout with 0 to 517 of 2,000 rows. With `--concurrency 1` it took 58 s.
The import also stopped with one endpoint, and at 2 Mbit/s with three 128 MiB nodes.

**Second fix.** An import starts with one batch in flight, and adds one for each batch that finishes within 2 s. The case at 1 Mbit/s then stored all rows in 78 s (one run, on a busy machine).
Hedges still take over half of that link. An import whose every batch takes over 2 s for another reason stays serial. `TestImportSendsConcurrentBatchesOnlyAfterQuickOnes` covers it.
