# B921: at the start of an outage, `allow_partial` waited for seconds

**Found by** a model tester.

**How it showed.** Two nodes of one copyset were paused. For 2 to 5 s, searches with `allow_partial` took 1.9 to 5.0 s instead of 500 ms.

**Cause.** The 500 ms bounded only retries. The first call waited for the last replica's barrier, and each further shard of the copyset could cost another such wait.

**Fix.** A timeout on the call would omit the shards of any costly query. Instead, a request that has run for 100 ms joins its node's probe, which sends an empty call to every node,
and a key read to the voters of each shard whose majority has not answered within 100 ms. The request is repeated without the shards for which both are unanswered after 400 ms.
The slowest search of the tester's script now takes 0.5 s.

**Cost.** While partial requests take over 100 ms, their coordinator calls each node once in 400 ms. A shard whose majority answers but has no leader is still found only by the failure of a call.

**Test.** `TestPartialRequestOmitsAShardWithoutAMajorityOnTime`.
