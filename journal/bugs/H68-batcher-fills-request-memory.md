# H68: a Go `Batcher`'s retries made nodes refuse writes to available shards

**Found by** a model tester of the fix of [H52](H52-batcher-blocked-by-one-shard.md).

**How it showed.** Two of six shards were unavailable, and one `Batcher` submitted 2,000 puts of 1 KB a second. Another client wrote batches of 100 KB to an available shard.
69 of 85 got `OVERLOADED`. Before that fix, none of 189 did.

**Cause.** A node holds a request for an unavailable shard for 3 s. Every waiting batch retried at once, and was hedged, which filled the request memory of the nodes.

**Fix.** A `Batcher` retries each shard's operations separately, in at most `MaxConcurrency` requests. While all of those are in flight, new operations for that shard queue behind them.
Then 3 of 185 batches were refused, and 11 of 176 on nodes of 128 MiB. With only the limit on retries, 38 of 117 were.

**Tests.** `TestBatcherLimitsTheRetriesOfAShard` and `TestBatcherSendsNothingNewToABlockedShard`.

**Cost.** An operation may end in `Unavailable` without having been sent. First attempts are not limited until the retries start, 3 s into an outage.
With `DisableRouting` they never are, and all shards share one limit on retries.
