# H184: with a short lag bound, a repeated batch never completes

**Found by** a model tester of finished fixes. The fix of [B41](B41-one-batch-exceeds-short-lag-bound.md) caused it.

**How it showed.** One idle node on two shared cores had four shards, 768 dimensions and `--lag-bound 200ms`.
A batch of 1,000 puts was repeated with its idempotency key 61 times in 40 s, and at least 728 puts got `OVERLOADED` each time.
Bounds of 500 ms and 1 s showed it too. a4f33246 needed at most two attempts, and 0.4.0 one.
The Python client fails after its 30 s with an elastic batch that repeats ids, because a retry holds all operations of each unfinished id.

**Cause.** `Replica.Propose` charges a chunk to admission even if its results are saved. A refused chunk ends its shard's part of the request.
So each repeat spends the window on the applied chunks, and is refused at about the same one. Before the fix of B41, this batch had one chunk per shard.
An elastic batch with over 1 MiB for one shard already stalled like this at 200 ms. [H65](H65-last-part-always-refused.md) was similar.

**Fix.** B41's fix was undone, after which both cases above complete. They have no regular test.

**Open in 0.5.0.** An elastic batch of over 1 MiB for one shard still stalls at 200 ms, as it does with 0.4.0. No fix was tried: admission would have to read the saved results.
`h184_repeated_batch_never_completes.py` shows that, and was expected to fail.

**Final fix.** Elastic writes now wait in [a queue](../admission-queue.md) instead of being refused. `TestRepeatedElasticBatchCompletesWithAShortLagBound`, which fails on 0.5.0, replaces the script.
