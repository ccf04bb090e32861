# B57: a compaction takes the last spare slots during a sweep

**Found by** the model fixer of [B49](B49-deletes-leave-no-spare-slots.md), by reading the code.

**How it showed.** In a unit test, churn grew a full index's graph to its limit, and three quarters of the rows were deleted. `Compact` then left no spare slot,
so the next insert would wait for the sweep. Three runs on a real node, which deleted 50% or 80% of 1,500,000 records after churn, did not show it: creates lagged by at most 0.34 s.

**Cause.** Each move takes a free slot and leaves a tombstone, which only a later sweep frees.

**Fix.** `Compact` moves no slot while there are fewer spare slots than a quarter of the tombstones. `ReleaseMemory`, for changes that lack memory, has no such limit.

**Test.** `TestCompactionLeavesSpareSlotsUntilTheSweepEnds` fails without the fix. It also checks that the compaction completes.

**Cost.** A compaction may need further sweeps, which was not measured. The deletes of those runs took 17.3, 68.7 and 29.7 s without the fix, and 17.3, 65.3 and 30.0 s with it.
