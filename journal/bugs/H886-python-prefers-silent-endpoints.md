# H886: in the outage of one shard, the Python client sent the reads of the others to silent nodes

**Found by** a model developer who checked the Python client against the rule that an outage costs only its share.

**How it showed.** Two of six nodes were paused. One client had 100 threads that read the unavailable shards, and 8 that read the others every 20 ms.
In 14 s, those 8 completed 1,148 reads, and 7 failed.

**Cause.** Each `UNAVAILABLE` counts as a failure of its endpoint. With all endpoints failed, the client took the one whose failure was oldest, which was a silent one, and waited 3 s.

**Fix.** A first attempt then prefers an endpoint that responds. Once a silent one is due again, only one call tries it. The same load completed 4,230 reads, and none failed (one run each).
Ten of them still took 3 s, since a client finds a silent endpoint only by a call that times out.

**Test.** `test_first_attempts_avoid_a_silent_endpoint_while_all_others_fail`.
