# T13: the import crash fixture raced with its third batch

**Found by** a model developer of import.

**How it showed.** With a slow reader, the third batch finished before the fourth started, so the checkpoint of `crashImport` differed from the one that `TestLateResumeUndoesNoEditUnlessAsked` expects.

**Cause.** `receiveBatch` saves the batches that finish while it waits for input, which is correct. The fixture assumed that two batches were in flight.

**Fix.** Commit fe0ec16b delays the third batch's write until the fourth checkpoint has been read.

**Verdict** of a model tester who did not write the fix: the test is as strict as before. No assertion changed, the checkpoint is still the importer's own, and the resumed runs have no delay.
The excluded schedule could never pass, because the test requires 2,000 uncertain rows. With either fixture, the test passed 40 of 40 runs, and failed for each of seven mutations:

- Keys never expire.
- Every record matches its row.
- `stop` sends the row.
- `reject` sends the row.
- `send` skips the row.
- Batches in flight are not listed as unknown.
- The checkpoint is not saved before a batch.

**Cost.** An importer that waited for the third batch before it started the fourth would now hang the test until its timeout, instead of failing an assertion.
