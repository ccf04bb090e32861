# H63: a node that keywords had filled accepted creates without limit

**Found by** a model tester of the capacity fixes.

**How it showed.** About 880 records with 64 distinct 250-byte keywords filled a 128 MiB node beside two larger ones. `status` had no warning, 200,000 further creates succeeded, and the node stopped serving.

**Cause.** Its capacity was 0, which admission, the warnings and the planner take for an index that is not loaded.

**Fix.** A loaded index reports a capacity of at least 1, and so does each of its shards.

**Tests.** `TestIndexThatKeywordsFillOffersNoMissingMemoryAndHasACapacity`.

**Cost.** None. Nodes of earlier releases still report 0.
