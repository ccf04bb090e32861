# R2: a restore dropped an existing cluster's indexes

**Found by** a model tester of the operator's tools.

**How it showed.** A restore dropped an index of its target, and failed after the reservation at one that the expiry schedule used.

**Cause.** It dropped each index that the backup lacks, in any cluster.

**Fix.** `Init` takes `unindexed_fields`, which apply only to a cluster that it creates, and in the same step. An existing cluster keeps its indexes.

**Test.** `TestRestoreKeepsTheIndexesOfAnExistingCluster` failed before the fix.

**Cost.** An existing cluster needs memory for all of its indexes, unless the operator drops some.
