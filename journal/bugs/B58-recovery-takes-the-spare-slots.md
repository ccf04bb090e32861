# B58: a recovering replica takes the spare slots without advancing the sweep

**Found by** the model fixer of [B38](B38-creates-after-a-purge.md), who recorded it as a limit of that fix.

**How it showed.** In a unit test, the inserts of a reconciliation after a purge did not lengthen the sweep's next slice. Once they have used the spare slots,
the node's serving replicas would wait for the rest of the sweep. It was not tried on a real cluster.

**Cause.** The pace of the sweep counted only the embeddings of ready feeds.

**Fix.** `applyChanges` counts the embeddings of every source. A catch-up, which starts when no feed is ready, still counts only those of ready feeds.

**Test.** `TestInsertsOfARecoveryAdvanceTheSweep` fails without the fix.

**Cost.** Not measured. While tombstones outnumber the spare slots, a recovery shares its time with the sweep.
