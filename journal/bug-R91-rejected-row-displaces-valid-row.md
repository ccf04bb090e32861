# R91: a rejected row makes import reject a valid row with the same id

**Found by** a model tester of clients.

**How it showed.** A record's payload was a string. One row set only its price, and a later one a column of `--payload-columns`. Import rejected both for the payload, and the price stayed unset.
With 1,000 rows between them, it imported the first.

**Cause.** `readBatch` combines the rows of one id before the stored record is known, and `collectRejections` gives the one outcome to all of them.

**Fix.** If a combined update is rejected and certainly not applied, its rows are written one after another, under keys of their own. That also covers a merged payload above the size limit.
Checkpoints are unchanged: they list the update's outcome as unknown.

**Test.** `TestImportAppliesValidRowsBesideRejectedRowWithSameID`, which fails without the fix, and `TestUpdateWithUnknownOutcomeIsNotSplit`.

**Cost.** A copy of each row whose id repeats in its batch, not measured. If that batch was in flight at an interruption, `--resume` still lists all rows of the id as rejected, although the valid ones
may be applied. Repeating them could undo another client's edit.

**Remainder.** `r91_resume_rejects_valid_row.py` kills an import among 990 valid rows of one id. `--resume` rejects them all, and the record keeps the price of an early row.
