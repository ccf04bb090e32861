# L29: `changes --cursor-file` skipped changes after a power loss

**Found by** a model tester of the clients.

**Symptom.** After a power loss on the consumer's machine, the cursor had survived, and the output file lacked 5,000 of 5,000 changes.

**Cause.** The command synced the cursor, but not the output that the cursor covers.

**Fix.** It syncs standard output first, if that is a regular file. `export` already had this order.

**Test.** `TestCursorFileAdvancesOnlyAfterTheOutputIsSynced`.

**Cost.** One more sync for each page.
