# W50: a query far from tightly grouped records has a recall@10 of 0.6

**Found by** a model tester of the core. It is open, and no fix was tried.

**How it showed.** With `l2`, 12,000 records of 64 dimensions had components of 1,000 plus unit noise. Queries near the origin had a recall of 0.576, 0.608 and 0.596.
Exact searches had 1.000, and an offset of 100 passed.

**Cause.** Not established. A failing search returns ranks 13 to 223, and `ef: 512` finds the true ones, so the traversal probably ends early among nearly equal distances.

**Test.** `w50_distant_query_loses_recall.py` is expected to fail.
