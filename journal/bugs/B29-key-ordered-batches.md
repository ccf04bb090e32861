# B29: batches in key order exceeded the lag bound on a node with many shards

**Found by** a model tester of the core.

**How it showed.** On 128 shards, 128 workers each put a slice of an export, so that each batch of 300 embeddings went to one shard. The freshest replica lagged by 14 to 18 s.

**Cause.** Each shard admitted one request of any size beyond its window, and these added up in each node's one builder. [B16](B16-purge-overshoots-in-each-shard.md) had that cause,
and was fixed only for purges. The minimum window of 500 was also per shard, so 1,024 shards had 512,000 at any drain rate.

**Fix.** A command of any kind may exceed its shard's window only while the sum of the windows that its node leads is not full. Otherwise it waits for up to 500 ms, and is then refused.
The minimum windows of a node total at most 32,000. Dividing the write was rejected: a single writer in key order would get only one shard's share of the drain rate.
On 4 shared cores the case lags by 0.8 s, against 14.1 s.

**Tests.** `TestShardsOfALeaderShareTheExcessOverTheirWindows`, `TestExcessOfAllShardsFitsTheSumOfTheirWindows` and `TestMinimumWindowsOfManyReplicasDrainWithinTheLagBound`.

**Cost.** On 128 shards, an import of 20,000 records with 768 dimensions took 7.9 s instead of 7.3 s, and in key order 16.9 s instead of 16.0 s.
`bench` at 5,000 changes/s left 0.11% and 0% of the writes unserved, against 0.04% and 0.13% before. All runs were on an overloaded machine.

**Limits.** Each leading node may still exceed its sum by one request. Requests that fit their own shard's window do not wait for the sum, so the backlog can reach twice the windows.
