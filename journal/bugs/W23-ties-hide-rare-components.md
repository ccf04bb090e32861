# W23: a search for a rare, small component had a recall of 0.17

**Found by** a model tester of the fixes to vector search.

**How it showed.** Records had 32 dimensions of about 300, and 32 tags that were 1 in 0.3% of them. A `dot` search for one tag had a
recall@10 of 0.17, and of 0.003 in 0.4.0. An exact search is right.

**Cause.** The codes round the tags to 0, and [the coordinator](W8-dominant-query-component.md) drew two conclusions from samples that lack a rare record.
After 128 records at one distance, it took the rest for their copies. At its limit of reads, it trusted the errors that it had seen more than the error margin.

**Fix.** Neither ends a search within the margin. It reads every tied record, and becomes exact if there are over about 2,000.

Two narrower fixes failed. Not counting ties between orthogonal embeddings only raised the sample to 2,000 records. Counting only ties between
equal embeddings, by a hash in each read, kept searches near a shared placeholder fast. But it had a recall of 0 for ten records that differ from the placeholder by less than a step.

**Test.** The six tag cases of `TestRecallWithUnequalScales`, and `TestSearchFindsNearDuplicatesAmongCopies`, fail without the fix.
`TestOnlyUnrankedSearchesBecomeExact` had required that 6,000 tied records take at most 300 reads, which is the bug. It now has that limit for 150 tied records.

**Cost.** About 10 µs for each record that ties with the last result. On one node of a busy machine, in ms per search:

| records | before | after |
|---|---|---|
| 100,000 x 64, all orthogonal to the query | 18-31 | 885-1,079 |
| 36,000 copies of one embedding, `dot` | 16-22 | 354-454 |
| 11,000 copies, `cosine` | 13-16 | 175-230 |
| 190 copies | 6-8 | 10-14 |

The last three rows compare with the fix by hash, and omit the searches that ended early in both. A search whose result is at distance 0 under `cosine` or `l2` pays nothing.
