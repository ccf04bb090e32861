# L33: an import of a slow stream did not save its progress

**Found by** a model tester of clients.

**How it showed.** An import received 1,000 rows every 290 s, and was killed and resumed at once after the fourth batch. Its checkpoint covered no row,
so the first batch, whose idempotency key had expired, undid 100 edits and 100 deletes.

**Cause.** A written batch was recorded as finished only when a later one needed its slot. Since the fix of L17, that left its rows with an unknown outcome,
so the resume stopped for `--uncertain-rows` although every row had been acknowledged.

**Fix.** While the importer waits for input, it also waits for its oldest batch, and saves the checkpoint when that ends. A failed batch thus ends the import at once too.

**Test.** `TestCheckpointCoversWrittenBatchesWhileTheStreamStalls`.

**Cost.** One more sync of the checkpoint for each batch that ends while no input is ready.
