# B41: one batch of costly embeddings exceeds a short lag bound

**Found by** a model tester of the lag fixes.

**How it showed.** One idle node on two shared cores, with `l2`, 768 dimensions and `--lag-bound 200ms`, took one batch at a time of 300 embeddings with a common offset.
A strong count covered a batch a median of 390 and 384 ms after its acknowledgment, and 430 and 386 ms with 1089ade7. With batches of 5, it took at most 44 ms.

**Cause.** `Controller.Decide` lets a command overshoot the graph window by its whole size. A coordinator limits a command to 1 MiB, whatever the lag bound.
So the smaller window of [B36](bug-B36-costly-embeddings-exceed-lag-bound.md) cannot hold a bound that is shorter than the inserts of one command.

**Test.** `test/knownbugs/scripts/b41_one_batch_exceeds_short_lag_bound.py`, which is expected to fail.
