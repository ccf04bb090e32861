# W8: one large component of the query took recall to 0.19-0.40

**Found by** a model tester of queries.

**How it showed.** A `dot` query weighted a 0/1 flag by 1,000. Its recall@10 was 0.40 among 20,000 records. At k = 1 it was 0 among 40,000.

**Cause.** The query's int8 code rounded all other components to 0. The weight also magnifies the rounding of each record's flag, so a
finer query alone cannot help at every weight. The coordinator knew nothing of either error, and at its limit of reads it answered with what it had.

**Fix.**
- A query whose code has lost most components is measured in float32.
- Each node reports an error margin: three standard deviations of the rounding error of its last candidates. It follows from the codes' steps,
  so stale embeddings do not change it, and it is known after one read.
- The coordinator reads until the next candidate is beyond 0.5 to 2 margins, more as it reads more. If the margin exceeds a tenth of the distance,
  it assumes aligned errors. Without that, k = 1 had a recall of 0.20 at 384 dimensions.
- At its limit of about 2,000 reads it repeats the search as an exact one, unless the errors of all those reads support the result.

At first the margin was ignored after 128 consecutive records at one exact distance, which left [W23](W23-ties-hide-rare-components.md).

**Test.** `TestRecallWithUnequalScales` and `TestGroupsAreExactWithUnequalScales` fail without the fix. `TestOnlyUnrankedSearchesBecomeExact` bounds the reads of other searches.

**Cost.** A search that becomes exact may read every match. With 40,000 records, the reported case took about 130 ms, as it did for its wrong answer,
and a weight of 100,000 took 260 ms. Both include about 20 ms of the test's own scan. The peer protocol has one new field.

Ordinary embeddings pay for the margin. The table has one node's CPU µs per search in `lagbound bench`, on 8 cores of an idle AMD EPYC, in three alternating
runs without and with the fixes of W7, W8, W19, K21 and B5. The medians changed by -4% to +13%.

| records | unfiltered, before | after | the mix, before | after |
|---|---|---|---|---|
| 500,000 x 64, `cosine` | 249-271 | 252-270 | 351-402 | 370-401 |
| 500,000 x 64, `dot` | 315-398 | 370-417 | 403-510 | 447-482 |
| 200,000 x 768, `cosine` | 416-469 | 455-511 | 562-623 | 635-658 |

Starting at a whole margin made 25% of the `dot` searches scan twice, and cost 25% more CPU. With half a margin 8% do, and 2% did without any.
