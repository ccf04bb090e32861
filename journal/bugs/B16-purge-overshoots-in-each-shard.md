# B16: a purge on a node with many shards exceeded the lag bound

**Found by** a model tester of the core.

**How it showed.** One purge of records with URL lists, on a node with 512 shards, lagged by 10 to 11 s.

**Cause.** A shard admits one command beyond its window, and a purge stepped all shards at once. Their batches added up in the node's one builder.

**Fix.** All purges together run a [bounded number of steps](B19-concurrent-purge-memory.md), and a step ends only once the leader has indexed its deletes. Without that wait, a shard with
one batch would give up its turn at once. A step whose retry delay exceeds its remaining time returns the refusal, so that it does not sleep in its turn. The case now lags by about 1 s.

**Test.** `TestPurgeStepEndsOnceItsDeletesAreIndexed`.

**Cost.** The case's purge takes 22 s, where it took 8 s with only the fix of B15. A purge of 300,000 ordinary records on 8 shards took 3.3 s instead of 3.2 s (single runs on a busy machine).
