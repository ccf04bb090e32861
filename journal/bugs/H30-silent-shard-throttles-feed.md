# H30: a shard with a silent majority limited the whole feed to 250 changes a second

**Found by** a model tester of clients.

**How it showed.** With two of five nodes paused, each page took 4 s or more. A consumer had about 11,000 of the other shards' 61,754 changes after 80 s.

**Cause.** Every page waited for the timeout of each replica of the unavailable shards.

**Fix.** A node remembers a shard that no replica served, and probes it in the background. Until a probe succeeds, pages list the shard in `missing_shards` without asking.
A call that would fail for lack of other changes still asks it. Rejected: ending each page's wait after 200 ms, which would starve a shard that is merely slow.

**Test.** `TestPagesDoNotWaitAgainForASilentShard`.

**Cost.** The first page at each node still waits for the timeouts. A shard's changes can resume one round of probes after its outage.
