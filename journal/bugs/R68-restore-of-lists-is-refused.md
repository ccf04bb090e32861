# R68: a restore of many lists is refused by an almost empty cluster

**Found by** a model tester of the operator's tools.

**How it showed.** 3,000 records with 16 lists of 64 equal keywords were restored with `--concurrency 64` into an identical existing cluster of 64 shards at 128 MiB.
`restore` failed with `CAPACITY_EXCEEDED` for keyword memory after 0 to 177 records, although the nodes hold about 20,000.
With five runs at once on four cores, 4 of 10 failed, 2 succeeded, and 4 were stopped after 80 s. With 3 shards, 5 of 5 succeeded.
Three runs of 1,000 records with less contention succeeded. At the default concurrency, no refusal was seen, but two restores had not finished after 60 s.

**Cause.** The command halves a batch that gets `CAPACITY_EXCEEDED`. On busy processors, an earlier attempt had ended with an unknown outcome,
so the client returned the refusal as `OUTCOME_UNKNOWN`, and the command gave up. The first guess, a single record refused for a report without keyword memory,
did not occur in five instrumented runs, one of which failed.

**Fix.** That error wraps the last refusal, and the restore decides by it, also for `AddIndex`. Every step of a restore may be repeated.

**Test.** `TestRefusedBatchIsDividedAfterAnUnknownOutcome` failed without the fix.

**Cost.** Not measured.
