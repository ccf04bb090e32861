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

**Second cause.** A model tester of the fix saw the import stop with syncs of 1.5 s, also with one endpoint. One commit then takes 4 s, and a write that follows another entry up to twice that.
A coordinator ended every call to a leader after 5 s, with an unknown outcome, so each round's `NOT_FOUND` was unknown again.

**Second fix.** A node reports how long the latest commit of its shards took, and a call to it lasts four times that, from 5 to 20 s. A leader that commits nothing, or answers no probe, still gets 5 s.
`TestCallWaitsLongerForALeaderWhoseCommitsAreSlow` fails without that. The script passed three times, and was removed.
