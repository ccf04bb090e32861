# H113: on slow disks, `import --mode patch` never passed an absent id

**Found by** a model tester of the clients and connectors.

**How it showed.** With syncs of 400 ms and three endpoints, every run and every `--resume` stopped with `OUTCOME_UNKNOWN` in that batch.

**Cause.** The Go client hedges a write after 750 ms, and canceled the hedge at the first response. A canceled copy may still apply, so
every `NOT_FOUND` or `VERSION_CONFLICT` of a slow write became `OUTCOME_UNKNOWN`, also in the repeats of
[R33](R33-failover-stops-import.md).

**Fix.** After a response with a final failure, `sendHedged` starts no other hedge and awaits the one in progress. An operation's outcome is
unknown only if a copy may have applied it. A hedge that responds first still cancels the first attempt, so a failover takes no longer.

**Test.** `TestRefusalOfHedgedWriteIsFinalOnlyIfEveryCopyFails` fails without the fix. On three nodes, the first run of the import completes
with syncs of 400 ms, and with 900 ms and `--payload-columns`.

**Cost.** A hedged request with a failed operation returns once its hedge does, after at most three times the duration of its first attempt.
That delay was not measured.

**What remains.** A model tester of the fix saw the import stop in 4 of 4 first runs with syncs of 1.5 s, and in 1 of 4 resumed ones. It also stops with one endpoint. The cause is not traced.
`h113_patch_import_stops_on_slow_disks.py` is expected to fail.
It still showed with the code of 0.6.0, in which one patch takes 4.1 s at that sync time. From reading, a hedge that responds first makes the refusal unknown, which does not explain the case of one endpoint.
