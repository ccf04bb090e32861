# L50: a truncated first row discarded the checkpoint of a piped import

**Found by** a model tester of the fix of L45.

**How it showed.** A CSV producer failed after 2,000 rows, and its second attempt ended at `m0,15` of `m0,1500`. The third attempt, with `--resume`, applied every row again and undid another client's edit.

**Cause.** A first row counted as truncated only if it was invalid. A valid one started a new import.

**Fix.** The checkpoint stores the first id. `--resume` refuses a stream whose only row lacks a line end, and has that id or a prefix of it.

If the earlier import also had only one row without a line end, a different row starts a new import. That is no repeat: `m0,1500`, `m0,15` and `m0,1500`
are byte for byte three valid jobs, and the last must replace what the second wrote.

**Test.** `TestTruncatedFirstRowKeepsTheCheckpoint`.

**Cost.** A new job of exactly such a row needs a line end, a new checkpoint, or no `--resume`.
