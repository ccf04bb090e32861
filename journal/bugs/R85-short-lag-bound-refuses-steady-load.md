# R85: with a short lag bound, a mostly idle node refuses a steady load

**Found by** a model tester of the lag fixes.

**How it showed.** One node on two shared cores, with `--lag-bound 200ms` and 1,536 dimensions, got 350 puts a second in batches of 5.
It refused 34% and 31% with `OVERLOADED` while it used 0.3 cores. In alternate runs, 1089ade7 refused none.
With the default bound, the node accepted twice that rate whole.

Single pairs of runs with clustered embeddings, also on two cores:

| nodes | dimensions | bound | puts a second | refused by 1089ade7 | refused after the fix of B36 |
|---|---|---|---|---|---|
| 1 | 1,536 | 200 ms | 1,000 | 1% | 63% |
| 3 | 768 | 500 ms | 500 | 0% | 9% |
| 3 | 768 | 500 ms | 1,000 | 20% | 60% |
| 1 | 1,536 | 1 s | 2,000 | 0% | 4% |

**Cause.** Only a report releases the graph window, so a shard admits at most one window between two reports. The window is proportional to the lag bound.
Since the fix of [B36](B36-costly-embeddings-exceed-lag-bound.md), `LimitGraphRate` sizes it for the costliest embeddings.
The wait of [R71](R71-cheap-work-is-refused.md) absorbs one more window, but does not raise that rate.

**Test.** `test/knownbugs/scripts/r85_short_lag_bound_refuses_steady_load.py`, which was expected to fail.

**Attempt.** Below a bound of 2 s, a node that took writes exchanged reports every twentieth of the bound instead of every 100 ms.
In one pair of runs on a busy machine, the script had 49% of its puts refused instead of 60%, so that was undone. The report interval is thus not the whole cause.
The pacing over `paceHorizon`, which does not follow the bound either, was not examined. Undoing the fix of B36 would restore a breach of the default lag bound.

**Final fix.** Waiting writes now [ask for reports](../admission-queue.md), and the pacing is gone. `TestWaitingWriteIsReleasedWithoutAPeriodicReport` and `TestSmallWindowKeepsTheIndexBusy` replace the script.
