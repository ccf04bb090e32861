# H47: `purge` times out behind two silent endpoints

**Found by** a model tester of the fixes. The longer silence timeout of `CreatePurge` ([T1](T1-intermittent-tests.md)) caused it.

**Symptom.** With 2 of 5 nodes paused and 5 replicas, 9 of 40 commands failed with `UNAVAILABLE`. The CLI of 0.4.0 failed in none.
With one paused node, a command took up to 5.8 s instead of 1.9 s.

**Cause.** The 10 s silence timeout also applies while the connection is being opened, when nothing has been sent and a retry is safe.

**Fix.** That change was undone, which brought back `OUTCOME_UNKNOWN` after 1 s of silence. Now a silent endpoint is left after 1 s only if the call
has no stream yet, and so can be retried. A call that has one waits for its deadline, because no retry could follow it.

**Tests.** `TestCreatePurgeLeavesEndpointsThatNeverConnect` fails with a long timeout from the start, and
`TestCreatePurgeOutlastsAShortPauseOfItsEndpoint` with a short one throughout.

**Cost.** A purge that was sent to a node that stays paused reports `OUTCOME_UNKNOWN` at its deadline or gRPC's keepalive timeout, and not after 1 s.
