# H465: one unavailable shard delayed a Go client's writes to the others

**Found by** a model tester.

**How it showed.** One copyset of nine nodes lost its majority, and a client sent it 400 puts a second. That client's puts to the other shards took seconds, and some got `OVERLOADED`.

**Cause.** A node holds a write for an unavailable shard for 3 s, and the client hedged and retried each until its timeout. Those calls took all 256 streams of each connection, and the nodes' request memory.
Only a `Batcher` bounded its retries for each shard.

**Fix.** Each route has a gate. Once 64 attempts have started since the shard last answered one, further ones wait in the client, and 16 are in flight. A request with several shards is divided there.
The first answer releases all of them, so a backlog drains as fast as before. A wait of 5 s counts as a failed attempt, so a client without retries still learns of the outage.

A fixed number of slots for retries, as in the `Batcher`, was rejected: it lets 3 s of first attempts through, and would drain a backlog 16 at a time.

**Cost.** A client with `DisableRouting` now asks its endpoints for the shards' ranges, from its 17th write or key read on, so a single command does not. After a pause, a burst of over 80 writes to one shard waits for the first answer.

**Tests.** `TestStalledShardLeavesTheConnectionToOtherShards` and `TestRequestIsDividedAtAStalledShard`. In the script, the other shards' writes had a p90 of 3 to 5 ms, as in a second client.
