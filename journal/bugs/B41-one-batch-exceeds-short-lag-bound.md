# B41: one batch of costly embeddings exceeds a short lag bound

**Found by** a model tester of the lag fixes.

**How it showed.** One idle node on two shared cores, with `l2`, 768 dimensions and `--lag-bound 200ms`, took one batch at a time of 300 embeddings with a common offset.
A strong count covered a batch a median of 390 and 384 ms after its acknowledgment, and 430 and 386 ms with 1089ade7. With batches of 5, it took at most 44 ms.

**Cause.** `Controller.Decide` lets a command overshoot the graph window by its whole size. A coordinator limited a command to 1 MiB, whatever the lag bound.
So the smaller window of [B36](B36-costly-embeddings-exceed-lag-bound.md) could not hold a bound that is shorter than the inserts of one command.

**Attempt.** In ec3a6b21, below a bound of 2 s, a coordinator limited the embeddings of a command in proportion to the bound: 102 KiB at 200 ms.
The chunks keep the idempotency key and the ordinals of their request. The median lag fell from 365 to 38 ms, and the maximum from 564 to 57 ms.

**Test.** `b41_one_batch_exceeds_short_lag_bound.py`, which was expected to fail.

**Cost.** In single runs on two shared cores with a bound of 200 ms, a lone batch of 300 took 0.5 to 0.9 s instead of at most 0.1 s, because its chunks wait for reports.
With one shard, none of 2,400 puts was refused. With four shards, 111 got `OVERLOADED`, against 81 before.

**Why it stayed open.** The attempt was undone, because it caused [H184](H184-repeated-batch-never-completes.md), which is worse. It also missed B66.

**Final fix.** The leader now divides a write by its index work, and its parts wait in [a queue](../admission-queue.md). `TestWriteIsDividedToFitTheGraphWindow` replaces the script.
