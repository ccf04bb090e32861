# H885: slow queries made the Go client hold back all others

**Found by** a model that read the fix of [H460](H460-unavailable-shard-starves-go-reads.md). No release had the bug.

**How it showed.** With 80 slow queries of one client in progress, its other queries waited in the client for up to 5 s, although every shard was available.

**Cause.** The gate took 64 attempts without an answer for an outage. Only an answer opened it, and its 16 slots went to more slow queries.

**Fix.** A gate that has been closed for 50 ms sends a strong query for one record. Any answer but `UNAVAILABLE` opens it.
A bounded one was tried first, but the last replica of a lost shard answers that for seconds.

**Test.** `TestSlowQueriesOfAvailableShardsStallNoOthers`.
