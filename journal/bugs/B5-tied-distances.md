# B5: embeddings with tied distances made each graph insert 70 times slower

This is the first of two causes. The other is admission's estimate of the cost.

**Found by** a model tester of queries.

**How it showed.** Under `cosine`, records with a Unix time in one dimension stayed unindexed for 28 to 62 s on every replica.

**Cause.** Their distances round to 0, and a tie pruned no neighbor. Rows stayed full, so each reverse edge of an insert repeated a quadratic prune.

**Fix.** A prune leaves a quarter of the row free, whatever the distances are, unless edges of the spanning tree need it. A candidate at distance 0 from a selected neighbor is skipped.

| CPU µs per insert (`BenchmarkTiedInserts`, 10,000 x 64, one run on a shared AMD EPYC) | ordinary | Unix time | two nonzero components |
|---|---|---|---|
| before | 20 | 1,462 | 75 |
| a quarter free | 16 | 381 | 47 |
| and distance 0 skipped | 21 | 103 | 45 |

The remaining factor of 5 is within that of any [extended code](../extended-codes.md).

**Test.** `TestTiedDistancesLeaveRoomInRows` fails without the fix.

**Cost.** None was measured.
