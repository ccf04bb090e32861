# B19: 16 purges on many shards took a node to twice its memory limit

**Found by** a model tester of the core.

**How it showed.** On a 128 MiB node with 1,024 shards, 16 purges raised the peak to about 240 MiB. Key reads failed, and no purge finished.

**Cause.** The metadata leader started a goroutine and a call for every shard of every job. Only the length of the filters limited them.

**Fix.** Each step has a minimum weight in that limit, so all jobs together run 8 steps per node, from 32 to 256. A shard that waits for its turn or for a retry is an entry
in a queue, without a goroutine. A failing shard goes to the end of the queue, so the others continue. The case now peaks at 99 MiB, with no failed read, and all purges finish.

**Tests.** `TestLimitedStepsNeedFewGoroutinesAndPassAFailingShard` and `TestSmallFiltersAllowFewConcurrentSteps`.

**Cost.** Those 16,384 steps took 108 s on a busy machine. With more shards than steps, a purge or its cancellation shares the turns with other purges, and with calls to unresponsive leaders.
