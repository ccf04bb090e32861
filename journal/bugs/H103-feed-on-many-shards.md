# H103: on 1,024 shards under load, a feed call without a cursor took over 30 s

**Found by** a model tester of the core.

**How it showed.** Three nodes had 1,024 shards, and 12 clients sent batches of 1,000 puts. In 3 of 3 calls, `/v1/changes` without a cursor did not answer within 30 s. Idle, it took 0.2 s.

**Cause.** A call asked 8 shards at a time for their last sequences. Each answer needs a read barrier, so it waited for 128 barriers in turn. So did a call with a cursor and no changes.

**Fix.** These probes run ahead of the waves that read changes, up to 264 at once. With a cursor their number grows fourfold in each round, because the first wave may fill the page.
A call without a cursor needs every shard, so it makes one pass and ends at the first failure.

On a very busy machine, the same load now gave `UNAVAILABLE` after 1.6 to 4.7 s in 3 of 3 calls, because some shards passed no barrier.
With 2 clients, three calls succeeded in 2.6 to 5.1 s, against 1.4 to 11.9 s before.

**Tests.** `TestFeedCallsOnManyShardsShareTheirBarrierWaits`, `TestFeedCallWithoutACursorAsksAnUnavailableShardInOnePass`.

**Cost.** Up to 256 more goroutines for each node, which all calls share. A call that finds none free probes 8 shards in that round.
Changes are still read from 8 shards at a time, with a barrier for each wave.
