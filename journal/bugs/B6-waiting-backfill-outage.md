# B6: patches during a waiting backfill stopped all index queries

**Found by** model testers of queries and of stress.

**Symptom.** While a backfill waited for memory, patches of another field filled the index on every node, and no replica served until `index drop`.

**Cause.** Only the backfill's own pass checked the free memory. A logged change holds all fields, so each patch also filled the pending column, for which
admission had not charged it. The reconciliation that followed needed the whole field. The estimate of `index add` had also taken a keyword that one list
repeats for one that records share.

**Fix.** When under 1 MiB is free or a change does not fit, the builder drops the pending columns. The backfill starts again once more memory is free than
it had. A rebuild from the base store also treats a field that is being built as pending. The estimate counts records per keyword.

**Test.** `TestWaitingBackfillDoesNotExhaustTheIndex`, `TestRebuildOmitsAnUnfinishedOrMissedFieldThatDoesNotFit` and
`TestEstimateExtrapolatesAKeywordThatOneListRepeats`.

**Cost.** A backfill that has to wait loses its progress, and writes may take the memory that it released.
