# H47: `purge` times out behind two silent endpoints

**Found by** a model tester of the fixes. The longer silence timeout of `CreatePurge` ([T1](bug-T1-intermittent-tests.md)) caused it.

**Symptom.** With 2 of 5 nodes paused and 5 replicas, 9 of 40 commands failed with `UNAVAILABLE`. The CLI of 0.4.0 failed in none.
With one paused node, a command took up to 5.8 s instead of 1.9 s.

**Cause.** The 10 s silence timeout also applies while the connection is being opened, when nothing has been sent and a retry is safe.

**Fix.** That change was undone. A longer timeout should start only once the call has a stream.

**Test.** None in the project, because the code is that of 0.4.0 again.

**Cost.** A purge whose endpoint is silent for 1 s ends with `OUTCOME_UNKNOWN`, as in 0.4.0.
