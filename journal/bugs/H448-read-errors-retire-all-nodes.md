# H448: five seconds of read errors made all nodes set intact data aside

**Found by** a model tester, from the recorded fault U31.

**How it showed.** Reads of existing files failed on all three nodes, while new files worked. Nothing was served 40 s after the errors had ended.

**Cause.** 17 failed reads count as damage, and nothing undid that verdict.

**Fix.** The retired directory names the file. A node that has not joined again reads it every 3 s, and returns to its data once that succeeds. A join needs a live majority,
so at most a minority is replaced. The returned data still has [its local stamp](H443-retired-directory-loses-its-stamp.md).

| rejected option | reason |
|---|---|
| Retry for longer | It only moves the limit, and delays each real repair. |
| Ask the peers before setting data aside | All three would find the others running. |

**Tests.** `TestNodeReturnsToItsDataOnceReadErrorsEnd`, `TestReturnToReadableDataContinuesAfterAnInterruption` and `TestNodeReturnsNeitherAfterAJoinNorToOtherDamage`.

**What remains.** Reads that return wrong bytes for a while still need [the manual return](../../docs/operations/nodes.md#returning-to-a-retired-directory).
