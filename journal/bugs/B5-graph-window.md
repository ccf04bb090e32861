# B5: a window that was measured on plain codes admitted too many extended ones

This is the second of two causes. The other is the cost of tied distances in the graph.

**Found by** a model tester of queries.

**How it showed.** With the graph fixed, the original case passed. Four times as many records, from four writers in batches of 1,000,
still lagged the freshest replica by 4.7 to 5.9 s, with or without [work windows](B2-burst-after-cheap-writes.md).

**Cause.** An insert with an [extended code](../extended-codes.md) takes up to 6 times as long, but a window left room for 3.3 times.

**Fix.** The window for graph inserts holds 15% of the lag bound instead of 30%, so it drains in time even if every code is extended.
The leader cannot charge such embeddings more, because their codes depend on each index's centers.

**Test.** `TestGraphWindowOfExtendedCodesDrainsWithinTheLagBound` fails without the fix. The heavier case now lags by 2.7 to 3.9 s.

**Cost.** A burst of embeddings is refused sooner. Changes/s while loading 50,000 listings into a new cluster, in single runs on a shared machine:

| nodes, dimensions | without work windows | now |
|---|---|---|
| 3, 64 | 14,754 | 11,077 |
| 3, 768 | 7,736 | 6,588 |
| 5, 768 | 7,984 | 6,480 |

Steady loads of 4,000 changes/s with 64 dimensions, and 1,500 with 768, had no refusals.
