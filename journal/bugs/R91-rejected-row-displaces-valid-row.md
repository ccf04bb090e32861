# R91: a rejected row makes import reject a valid row with the same id

**Found by** a model tester of clients.

**How it showed.** A record's payload was a string. One row set only its price, and a later one a column of `--payload-columns`. Import rejected both for the payload, and the price stayed unset.
With 1,000 rows between them, it imported the first.

**Cause.** `readBatch` combines the rows of one id before the stored record is known, and `collectRejections` gives the one outcome to all of them.

**Attempt, undone.** Commit 5790d3e2 wrote the rows of a rejected update one after another, under keys of their own. That fixed an uninterrupted import, but the checkpoint still had one outcome
for all rows. After an interruption, `--resume` rejected 990 valid rows of which some were applied. It also repeated a row over another client's edit, in 3 of 3 runs (L130), which is worse than this bug.
A fix needs a checkpoint format with an outcome for each row.

**Fix.** [Each row is now an operation of its own](../import-rows-in-order.md). The checkpoint has an outcome for each.

**Test.** `TestImportEqualsOneImportForEachRow`.
