# A restore could finish without delete markers that a recovery had lost

**Found by** a model tester, from reading.

**How it showed.** It was reproduced only with simulated shards, where `FinishRestore` succeeded after a recovery that had lost no record. A late event could then create a deleted record again.

**Cause.** `FinishRestore` compared only the count of records.

**Fix.** A recovery raises a shard's version above that of the restore's seal. The seal now refuses such a shard, and the repeated restore loads everything again.
Counting markers was rejected, because they expire, and a repeated batch stores them twice.

**Test.** `TestRestoreLoadsAgainAfterARecoveryThatLosesNoRecord`.

**Cost.** Any recovery during a restore now requires a repeat.

**What remains.** If a backup's versions exceed 2^40, a shard that loses all of the restore's entries can stay below the seal. That goes unnoticed only if those entries held nothing but markers.
