# R24: one unindexed edit made an ordinary search read thousands of records

**Found by** a model tester of the fixes to vector search, before any release.

**How it showed.** Among 24,000 records of 768 dimensions, a search right after an edit of a candidate's embedding took 74 ms instead of 3 ms.

**Cause.** Since the fix of [W8](W8-dominant-query-component.md), one record that was two margins nearer than its code proved aligned rounding errors.
A stale embedding has such an error too. The margin then grew 16-fold, so in dense data the search read to its limit, where it becomes exact.

**Fix.** Errors count as aligned only while more than one in 32 records has a large one. So each stale embedding costs a bounded number of reads.

**Test.** `TestOnlyFrequentLargeErrorsWidenTheMargin` failed before the fix.

**Cost.** Among 8,000 records, such a search takes 5 ms instead of 18 ms, and 2 ms once the edit is indexed.
