# W68: under `cosine`, a price in one dimension and an unrelated query gave a recall of 0.5 to 0.8

**Found by** a model tester of vector search, as a lead.

**How it showed.** Among 8,000 records with a price of 10,000 to 100,000 in one of 64 dimensions, isotropic queries had a recall@10 of 0.48.

**Cause.** At unit length, such records form one tight group, and the query is far from it. This is [W50](W50-distant-query-loses-recall.md) under another metric.

**Fix.** That of W50.

**Test.** The `price` case of `TestRecallWithUnequalScales` fails without the fix.

**Cost.** See W50.
