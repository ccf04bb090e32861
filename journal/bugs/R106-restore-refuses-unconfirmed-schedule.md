# R106: `restore` does not set a schedule that the metadata group did not confirm

**Found by** a model reviewer of the documents.

**What it narrows.** The backup's schedule is set. After a backup with three of five nodes down, `restore` refused, and asked for `--no-expiry`.

**What it prevents.** [H39](H39-backup-needs-metadata-majority.md), in which no backup was possible then, and the deletion of records by a schedule that had been cleared.

**Why 0.5.0 left it open.** The unreachable majority may have acknowledged an `expiry clear`, and no reachable node can tell.

**Fix.** `restore` sets the schedule as suspended, so nothing is deleted, and `status` warns until the operator decides. A failed check's suspension would not do, because it ends by itself.

**Test.** `TestTransfersNeedNoMetadataMajority` required the refusal, and now requires the suspension. `TestSuspendedScheduleStartsNoPurgeUntilItIsSetAgain` shows that this keeps the records.
