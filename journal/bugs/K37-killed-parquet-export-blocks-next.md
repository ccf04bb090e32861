# K37: a killed Parquet export blocked the next one

**Found by** a model reviewer of the design.

**Symptom.** After a kill between the deletions of its checkpoint and its partial file, the next export failed with "exists but has no checkpoint".

**Cause.** A partial file without a checkpoint may be the user's, and is kept unless it is empty.

**Fix.** The export empties the partial file before it deletes the checkpoint. The other order of deletions lost, because the partial file holds the lock that guards the checkpoint.

**Test.** `TestParquetExportThatWasKilledBeforeItsLastDeletionBlocksNoOther`.

**Cost.** None.
