# W44: full feed pages listed available shards as missing

**Found by** a model tester of the fix of W36.

**How it showed.** One consumer read a single 128 MiB node with 1,024 shards and no fault. 95 of 186 full pages had `missing_shards`, against 2 of 150 before that fix. No change was lost.

**Cause.** A full page probed all 1,016 remaining shards at once, beyond the node's bound on concurrent probes. The node then refused its own calls; those that failed the request named its request memory.

**Fix.** These probes take the same slots as the others, so a call runs at most 264 at once. Now 1 of 231 pages lists a shard, and 9 of 143 did on a busier machine.
Such a node has about 2 MiB of request memory left, and a shard whose read it refuses is still listed. Its changes follow later.

**Test.** `TestFullPageBoundsItsConcurrentProbes`.

**Cost.** A full page on 1,024 shards takes 4 rounds of probes instead of 1, and more while other calls hold the slots. Its median time stayed at 35 ms.
Each round waits for a silent shard whose outage is not yet known: with one replica for each shard, the first page after a node was paused took 10 s.
