# R3: `index add` refused an index that had fitted a moment earlier

**Found by** a model tester of public bug reports.

**How it showed.** After `index drop tags` on a node at 66% of its capacity, `index add` asked for 13.3 MB where 9.6 MB were free.

**Cause.** The estimate took every keyword that occurred once among 4,096 records for unique. Cells that had returned after the drop counted as used,
and a new index had to leave 2 MiB free, which is more than a small node's capacity leaves.

**Fix.** The sample grows for as long as that upper bound does not fit, up to all records or one second. It keeps at most 32,768 keywords, selected by hash.
The rest is extrapolated from the keywords of one and of two records, which errs toward fewer: a backfill that runs short waits. Optional cells count as free, and give way to a backfill.
The reserve is at most that of the record capacity.

**Tests.** `TestDroppedIndexOfAFullNodeCanBeAddedAgain`, at 97% of the capacity, and `TestKeywordSampleExtrapolatesRepeatedAndUniqueKeywords`.

**Cost.** An `index add` that barely fits, or does not, takes up to a second longer. On the smallest nodes, a backfill leaves less memory to writes.
