# H39: `backup` and `export` need the metadata group (open)

**Found by** a model tester of the fixes of restore and recovery.

**Symptom.** Both fail while every shard has a majority and the metadata group has none. 0.4.0 succeeds.

**Cause.** Since the fix of L9, they read the schema and the expiry schedule linearizably.

**Fix.** None. A reachable node's copy may hold a schedule that was cleared, and restoring that deletes records, which is worse. An export to JSON Lines may not need the schema; that was not tried.

**Test.** `test/knownbugs/scripts/h39_backup_without_metadata.py`, as an expected failure.

**Cost.** This is a cost of the fix of L9.
