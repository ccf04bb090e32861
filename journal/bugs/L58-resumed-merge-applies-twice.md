# L58: a resumed `--payload-columns` import restored a deleted record

**Found by** a model tester of clients and connectors.

**How it showed.** A merge failed under its first idempotency key, and was applied under the second. The import was killed, and the record was deleted. `--resume` created it again.

**Cause.** The fix of W15 moves a changed merge to the next key, and the checkpoint lacks that index. The resumed merge equaled the failed one, so the shard evaluated it again.

**Fix.** A resumed merge with an unknown outcome first sends a random, impossible `if_version` under each key. The shard answers that the key was applied, has failed, or is unused.

**Test.** `TestResumedMergeAppliesOnce` fails without the fix.

**Cost.** Two more writes for each such batch, and no new format.
