# H62: `restore` succeeded with a backup that exceeded the index

**Found by** a model tester of the capacity fixes.

**How it showed.** A backup with 30 distinct tags per record was 4% too large for a 128 MiB node. `restore` succeeded, and the node then answered no query and refused every edit.

**Cause.** The fix of [K45](K45-backup-of-a-full-older-cluster.md) borrowed from the slots for tombstones, which are few if keywords fill the index. No release has it.

**Fix.** The loan is at most half of those slots. A restore may use half of the keyword margin, and a single record may exceed its shard's share of what is free.

**Tests.** `TestIndexThatKeywordsFillOffersNoMissingMemoryAndHasACapacity`, `TestOneRestoredRecordMayExceedTheKeywordShareOfItsShard`.

**Cost.** Concurrent single records are not counted against each other, so many large ones could exceed the other half of the margin. Six runs with 4 to 32 at once and backups that were too large did not overfill the index.
