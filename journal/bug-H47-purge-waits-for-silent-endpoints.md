# H47: `purge` times out behind two silent endpoints (open)

**Found by** a model tester of the fixes. The longer silence timeout of `CreatePurge` ([T1](bug-T1-intermittent-tests.md)) caused it.

**Symptom.** With 2 of 5 nodes paused and 5 replicas, 9 of 40 commands failed with `UNAVAILABLE`. The CLI of 0.4.0 failed in none.
With one paused node, a command took up to 5.8 s instead of 1.9 s.

**Cause.** The 10 s silence timeout also applies while the connection is being opened, when nothing has been sent and a retry is safe.

**Fix.** None. Keep the 1 s timeout until the call has a stream.

**Test.** `test/knownbugs/scripts/h47_purge_waits_for_silent_endpoints.py`, as an expected failure.

**Cost.** None, since nothing was changed.
