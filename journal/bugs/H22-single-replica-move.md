# H22: with `--replicas 1`, adding a node stopped queries and writes

**Found by** a model tester of membership.

**Symptom.** A moved shard refused queries and writes for 9 s, until its new node had built the index.

**Cause.** The source was demoted and destroyed as soon as the destination's *log* had caught up.

**Fix.** Raft messages flag a replica whose index does not serve. A move does not demote the only voter that serves.

**Test.** `TestOnlyServingVoterStaysUntilAnotherServes`.

**Cost.** The shard has two voters during the index build, so its writes need both nodes for that time.
