# H922: reads without a gate made the Go client fail the reads of other shards

**Found by** a model tester.

**How it showed.** Two nodes of one copyset were paused. Beside 400 to 1,200 calls a second of `Read`, `like_id` with `allow_partial`, or `ReadChanges` without a cursor,
up to 1,062 of 2,400 `Get`s of available shards failed, because the client had 256 reads in progress at each endpoint.

**Cause.** The gates of H460 covered only `Get` and the queries without `allow_partial`.

**Fix.** Each read passes the gates of all shards without which it fails. A `Read` that has no answer counts against its available shards too,
so a closed gate is [probed](H885-slow-queries-close-the-gate.md) with a `Get` of one of its ids.

**Test.** `TestReadsOfSeveralIDsWaitInTheClientOnlyForTheStalledShard` and `TestEachReadHasTheGatesOfTheShardsThatItNeeds`.
