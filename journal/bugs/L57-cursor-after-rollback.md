# L57: after a return to copies of all directories, a later feed cursor skipped changes

**Found by** a model tester of the clients.

**Symptom.** All nodes returned to cold copies. A cursor from after the copy was accepted, and missed 300 of 600 later puts.

**Cause.** A cursor holds only sequences, which the copies gave out again. A cursor beyond the last change was accepted too.

**Fix.** A whole move looks the same as a rollback, and must keep cursors valid, so the shard cannot expire them all as a recovery does.
A copy that finds no leader raises its term by a random number of at least 2^32. The first entry of such a term adds a branch to the shard's state:
a random offset that the feed adds to all later sequences. The stored change log has no gap, so the index does not reconcile, and cursors keep their format.
A cursor in a skipped range or beyond the end expires. Versions skip too, so an `if_version` from an undone write fails.

**Tests.** `TestReturnToCopiesExpiresOnlyTheCursorsOfUndoneChanges` failed before the fix. `TestFeedSequencesSkipAtEachBranch` and
`TestBranchSkipsVersionsOnceAtItsFirstWrite` cover the parts.

**Cost.** Up to 16 branches in a shard's state. A cursor from before the last 16 expires. After a start on copies, the first election takes another
round, and [L71](L71-rollback-across-upgrade.md) adds a marker and a wait.

**Rollback in place.** That fix needed a copy that the node recognized, and no node can tell a rollback in place from a restart.
Release 0.6.0 gives [each leadership an epoch](../leadership-epochs.md) instead. `TestRollbackInPlaceExpiresUndoneCursorsAndRepeatsNoVersion`
fails without epochs. [L71](L71-rollback-across-upgrade.md) covers mixed releases.
