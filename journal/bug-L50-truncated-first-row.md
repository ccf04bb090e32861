# L50: a truncated first row discarded the checkpoint of a piped import

**Found by** a model tester of the fix of L45.

**How it showed.** A CSV producer failed after 2,000 rows, and its second attempt ended at `m0,15` of `m0,1500`. The third attempt, with `--resume`, applied every row again and undid another client's edit.

**Cause.** A first row counted as truncated only if it was invalid. A valid one started a new import.

**Fix.** The checkpoint stores the first id. `--resume` refuses a stream whose only row lacks a line end, and has that id or a prefix of it.

**What remains.** If the earlier import also had only one row without a line end, that row can be applied again.

**Test.** `TestTruncatedFirstRowKeepsTheCheckpoint`.

**Cost.** A new job of exactly such a row needs a line end, a new checkpoint, or no `--resume`.
