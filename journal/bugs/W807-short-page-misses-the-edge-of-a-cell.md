# W807: a page that `max_distance` shortened still lacked a record within that distance

**Found by** the author of the fix of [W504](W504-max-distance-makes-a-short-page-incomplete.md).

**How it showed.** A node held 200,000 `hard` listings. A search by `like_id`, with the distance of its seventh neighbor, returned six. Two runs first failed at the 244th and the 1,021st search.

**Cause.** The scan of the range assumed that no row lies straight toward the query from its cell's centroid, but the rows within the range are selected for just that.
It was also skipped without cells, without a beam, and if the cells changed too fast.

**Fix.** Only the triangle inequality excludes a cell. If the cells cannot answer, the search measures every match. The same node then passed 12,000 such searches.

**What remains.** The 1-bit bounds have 4.9 standard errors, which a normally distributed error exceeds once in 2,000,000. No such miss was seen.

**Tests.** `TestSearchesWithinMaxDistanceVisitEveryCellThatReachesIt`, and `TestSearchesMissNoRowWithinMaxDistance` without cells.

**Cost.** It is large, and grows with the rows, because in many dimensions the triangle inequality excludes few cells from a wide range. Only a search whose page is short pays it.
These are the index's mean ms on a busy AMD EPYC, in one run of 1,500 searches, or 8,000 for 200,000 x 64. A duplicate check has a `max_distance` of 0.01.

| rows | missed: before, after | 7 rows in range | duplicate check | measuring every match |
|---|---|---|---|---|
| hard, 200,000 x 64 | 4, 0 | 1.1, 2.4 | 0.43, 0.67 | 1.7 |
| hard, 1,500,000 x 64 | 1, 0 | 1.7, 11.8 | 0.65, 2.3 | 13.3 |
| clustered, 200,000 x 64 | 0, 0 | 0.46, 0.68 | 0.31, 0.36 | 1.7 |
| hard, 200,000 x 768 | 0, 0 | 0.75, 2.8 | 0.51, 0.81 | 8.4 |
| clustered, 200,000 x 768 | 0, 0 | 0.60, 0.99 | 0.37, 0.50 | 9.1 |

A node of 20,000,000 x 768 was not measured. If it read all 1-bit codes, as the fourth row does, it would take about 280 ms (computed).
