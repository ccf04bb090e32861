# H26: one partitioned endpoint limited a feed consumer to about 100 changes a second

**Found by** a model tester of clients.

**How it showed.** One of three nodes restarted without a link to its peers. `lagbound changes` with all three endpoints had under 5,000 of 47,000 changes after 53 s.

**Cause.** Every third page went to that node, which waited for the whole `wait_ms` although no shard answered. Unlike other reads, the feed did not check for isolation.

**Fix.** `ReadChanges` fails early on an isolated node, and a waiting call ends once a pass has reached no shard. The client then tries another endpoint.

**Test.** `TestLongPollEndsIfNoShardAnswers`.

**Cost.** While every shard is unavailable, a waiting call returns `UNAVAILABLE` before its `wait_ms` has passed.
