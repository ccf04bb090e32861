# W50: a query far from tightly grouped records had a recall@10 of 0.6

**Found by** a model tester of the core.

**How it showed.** With `l2`, 12,000 records of 64 dimensions had components of 1,000 plus unit noise. Queries near the origin had a recall of 0.58 to 0.65.
A matrix of 18 distributions, 7 kinds of query and 3 metrics then showed recalls down to 0.10 for other distant queries.

**Cause.** The graph was not at fault. A scan of cells rounds the query to int8, and allowed only for the square of that error. A squared distance changes
by the error times the distance, and by nearly the same amount for every row. When it rose, the bounds excluded all rows. Comparing estimates with exact
distances at the coordinator could not have shown this: the candidates' estimates were right, and the nearer rows were never proposed.

The matrix showed three related mistakes:
- A long query's own code shifted its distances from plain codes, but not from extended ones, so one kind hid the other (recall 0.60).
- Diffuse cells came last, although for a distant query they hold the nearest rows. A scan could also end while rounding decided the order of the cells.
- The errors of the 1-bit bounds were taken as independent, but rows that differ mostly in one dimension share theirs. The last two together left 0.74 to 0.95 among 100,000 records.

**Fix.** The bounds allow for four standard errors of the query's rounding at the distance of the limit. A code that is eight times shorter than the query is measured
against the float32 query. For a query outside the rows, cells are ordered as for `dot`, the scan continues past the rounding error, and the bounds take four standard errors.

**Test.** The `tight_group` and `price_and_long_query` cases of `TestRecallWithUnequalScales`, and `TestCellsKeepRecallOfDistantQueries`, fail without the fix.
The script that showed the bug reports 1.000.

**Cost.** A distant query may scan every cell. The table has the index's CPU ms per ordinary search in `BenchmarkClasses`, in three alternating runs without and
with the fixes of W50, W67 to W70 and K21, on 4 cores of a busy AMD EPYC. In the second row, K21's lower tolerance also raised unfiltered recall from 0.986 to 0.995.

| rows | unfiltered, before | after | the mix, before | after |
|---|---|---|---|---|
| 400,000 x 64, clustered | 0.11-0.13 | 0.10-0.11 | 0.18-0.28 | 0.21-0.30 |
| 400,000 x 64, isotropic | 3.6-4.0 | 4.3-4.5 | 1.7-1.9 | 1.6-2.0 |
| 3,000,000 x 768, clustered | 0.37-0.40 | 0.37-0.41 | 0.77-0.81 | 0.73-0.87 |
| 2,000,000 x 768, isotropic | 2.7-2.8 | 2.1-2.8 | 2.8-3.0 | 2.0-2.9 |
