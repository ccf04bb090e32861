# W70: queries with a few dominant components had a recall of 0.84 to 0.90

**Found by** the matrix of distributions that was written for [W50](W50-distant-query-loses-recall.md), at 100,000 records.

**How it showed.** One component of the query was 1,000 times the others. Among 300 distant groups, `l2` searches had a recall@10 of 0.86. Among sparse embeddings,
filtered `cosine` searches had 0.90.

**Cause.** The groups without a center have plain codes, which round that component to 0. They ranked behind the extended codes, from which the error margin was then sampled.
In the second case, the planner took a query for sparse only if its other components were exactly 0.

**Fix.** For such a query among codes of unequal steps, each distance is lowered by its own rounding error, as it already was under `dot`. The planner ignores
components below a 64th of the largest, unless most codes are extended, as when every record has a year in that dimension.

**Test.** `TestRecallWithDominantComponentAndMixedCodes` and `TestNearlySparseQueryMeasuresEveryMatchAmongPlainCodes` fail without the fix.

**Cost.** The first case went from 70 to 570 ms per search, including the test's own scan. The second measures every match. W50 has the cost for ordinary searches.
Under `cosine`, with a price of up to 100,000 in 20,000 records and in the query, all these fixes took a search from 6-11 to 13-15 ms, again including the test's scan.
