# W504: with `max_distance`, a graph search returns fewer records than match

**Found by** a model tester.

**How it showed.** 14 of 3,000 searches for 10 records returned fewer than the 7 that were within the distance, although a short page promises that no more match.

**Cause.** The search found `k` records, and then dropped those beyond the distance. No node had measured every match, as it does before a short page for a filter.

**Fix.** Nodes get `max_distance`. If their results reach beyond it, `searchRange` scans the nearest cells, and then every cell whose radius may reach into the range.
Its 1-bit bounds have about 4.9 standard errors instead of 2.3. It measures every match instead once it has cost as much as that.

**Test.** `TestSearchesMissNoRowWithinMaxDistance`.

**Cost.** These are the index's ms of CPU time and its misses in 500 searches, without and with that scan, on a busy AMD EPYC. A duplicate check has a `max_distance` of 0.01.
The first row is from three alternating runs, and the others from one.

| rows | nearly empty page | duplicate check | 7 rows in range | missed of about 3,500 | measuring every match |
|---|---|---|---|---|---|
| hard, 2,000,000 x 64 | 0.32-0.36, 0.70-0.83 | 0.30-0.33, 0.84-0.93 | 0.33-0.40, 1.7-2.0 | 17, 0 | 24-27 |
| hard, 200,000 x 64 | 0.30, 0.60 | 0.24, 0.53 | 0.22, 1.4 | 9, 0 | 2-3 |
| hard, 200,000 x 256, 4-bit | 0.28, 0.55 | 0.38, 0.76 | 0.34, 0.61 | 4, 0 | 10 |
| clustered, 200,000 x 64 | 0.11, 0.42 | 0.11, 0.40 | 0.11, 0.44 | 3, 0 | 2-3 |
| isotropic, 200,000 x 64 | 2.0, 2.1 | 1.9, 2.1 | 1.8, 12 | 15, 0 | 2 |

An earlier build missed 1 row of 3,529 in the second set, with the same bounds. [W807](W807-short-page-misses-the-edge-of-a-cell.md) fixed such misses, and has the current cost.

**Why only `exact` gives a proof.** A graph has no bound on the rows that it did not visit, and the 1-bit bounds are statistical. The only strict bound is the triangle inequality.
It excludes a cell whose centroid is farther than its radius plus `max_distance`, and in many dimensions the radii are near the distances between centroids. So a proof measures nearly every match.

**What failed.**

- b8afa38c repeated each shortened page as an exact search. That took 8.5 to 9.5 ms instead of 0.8 to 0.9 through the API among 200,000 rows, and grows with the rows.
  A duplicate check nearly always has a short page, so ordinary use would have overloaded a large cluster.
- The usual rule for ending a scan never ended this one. It measures so few rows that the late ones always dominate, and an empty page read 167,000 of 200,000 1-bit codes.
