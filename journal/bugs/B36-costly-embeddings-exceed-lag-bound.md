# B36: embeddings with an offset exceed the lag bound after cheap embeddings

**Found by** a model tester of the core.

**How it showed.** One node with `l2` and 1,536 dimensions took 20,000 embeddings of low intrinsic dimension, and then embeddings with a common offset from four writers.
The index lagged by 8.8, 10.5 and 10.7 s, and by 0.7 s without the offset.

**Cause.** The graph window held 0.75 s of inserts at the rate of the latest embeddings, which covers a cost ratio of 6.7. The real ratio reaches 80:

| µs per insert (`l2`, one worker, 2,000 to 10,000 records, single runs on a shared AMD EPYC) | rank 3 | isotropic | with an offset | one decoded distance |
|---|---|---|---|---|
| 64 dimensions | 18 | 45 | 108 | 0.1 |
| 768 | 72 | 90 | 1,173 | 0.6 |
| 4,096 | 57 | 206 | 4,505 | 1.6 |

**Fix.** The window no longer depends on the latest embeddings being typical. In 90 combinations of distribution, metric and dimensions, an insert took at most
as long as about 3,000 distances to decoded codes. The index times such distances on its workers, whichever codes it holds, and so knows the rate of the costliest embeddings.
The window holds at most 45% of the lag bound at that rate. The case now lags by 1.8 s, and by 2.8 s with `dot` and one worker.

The rest of the bound is needed. A rate from a light load is too high once a burst takes the processors: three nodes on two or four shared cores then lagged by 0.9 to 3.6 s in 20 runs.

**What failed.** Dividing writes with many embeddings was needless, because a coordinator already sends at most 1 MiB at a time.
The smaller window alone refused 8% to 12% of closed-loop writes instead of 1%, so writes now [wait for it](R71-cheap-work-is-refused.md).

**Tests.** `TestCostlyWritesAfterCheapOnes` and `TestCheapEmbeddingsCannotRaiseTheGraphRateBeyondTheSampledLimit` fail without the fix.

**Cost.** Three nodes on a 32-core AMD EPYC ran `bench --batch-size 250 --concurrency 32`, alternately with 1089ade7. Cells are thousands of changes a second.
The first series had samples of 1 ms instead of 3 ms, and only its first pair was disturbed. The host withheld 150 to 700 CPU seconds from each run of the second.

| load | before | first version | before, disturbed | final, disturbed |
|---|---|---|---|---|
| Loading, 64 dimensions, 8 cores per node | 35, 57, 47 | 43, 47, 43 | 9, 32, 28 | 25, 29, 35 |
| Then closed-loop `churn` | 86, 119, 118 | 100, 105, 114 | 19, 57, 59 | 46, 65, 71 |
| Loading, 768 dimensions | 16, 18, 19 | 13, 13, 14 | 7, 12, 14 | 10, 12, 13 |
| Then closed-loop `churn` | 45, 59, 59 | 37, 39, 40 | 9, 30, 28 | 18, 27, 30 |
| Loading, 768 dimensions, 4 cores per node | 12, 13, 13 | 10, 10, 9 | 9, 12, 11 | 9, 9, 8 |

After the last load, 7,000 creates a second had no refusal in any run.

**Limits.** The figure of 3,000 is measured on small graphs. The fix of [B38](B38-creates-after-a-purge.md) limits the searches that exceeded it.
