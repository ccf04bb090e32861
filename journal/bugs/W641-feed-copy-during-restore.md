# W641: a copy with `with_existing` succeeded during a restore

A model tester found it. `changes --with-existing --no-follow` printed the few loaded records of an interrupted restore, and exited with 0.

**Cause.** The feed reports a restore's changes, so it never asked whether the cluster is readable. The copy of existing records inherited that.

**Fix.** A first cursor with `with_existing`, and any cursor whose copy is unfinished, is `UNAVAILABLE` during a restore. Other cursors go on.

**Test.** `TestCopyOfExistingRecordsIsRefusedDuringARestore`.
