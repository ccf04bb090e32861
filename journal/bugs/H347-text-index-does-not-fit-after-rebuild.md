# H347: a node below its capacity could not rebuild its text index or restore its backup

**Found by** a model tester.

**Symptom.** With listings grouped by seller, a node at 80% of its `record_capacity` was not ready after a rebuild, and `restore` stopped with `CAPACITY_EXCEEDED`.

**Cause.** The text index is larger in key order than in the order of such writes, and every limit was derived from its present size. So were the estimates for a move and for a second text index.

**Fix.** The limits count the [size in the worst order](../text-index-size.md), and both estimates use it.

**Tests.** `Rebuild` in `componenttest`, for text and vectors beside the field columns, `TestRebuiltBytesAreATightBoundForAnyCatalog`, and `TestFullNodeOfGroupedTextsRebuildsRestoresAndRewritesThem` in `test/features`.

**Cost.** Text counts about a tenth more against the capacity, and our grouped catalog of rare words two thirds more. Text writes take 3 to 9% more CPU time in the index.
A node that 0.6.0 has filled is above its capacity after the upgrade. It serves, but its records still may not fit a rebuild.
