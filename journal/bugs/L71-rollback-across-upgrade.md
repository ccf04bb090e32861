# L71: after a return to copies from before the upgrade, versions repeated and a feed cursor skipped changes

**Found by** a model tester of the operator's tools.

**Symptom.** All nodes returned to cold copies of 0.3.0 or 0.4.0. With this release on every node, 76 and 42 of 100 puts repeated an undone version.
With the earlier release on one node or all, 100 of 100 did, and a cursor from after the upgrade was accepted.

**Cause.** Only a log entry of version 4 records a [branch](L57-cursor-after-rollback.md). The copied metadata allowed none yet,
and an earlier entry consumed the raised term. The need for a branch was also lost with `unconfirmed`, which a node removed after 20 ticks without a leader, or an operator at any time.

**Fix.** Both histories now begin a branch as early as they can.

- A shard with changes begins one at its first entry of version 4, from its random seed. No return to an earlier state repeats what follows, whichever release it runs, and whether or not the copy is recognized.
- A leader whose next entry is due to begin a branch waits up to 10 s for version 4. This replaces a wait for an unknown version, which had no end while a node of 0.3.0 was down.
- The marker `branch-pending` stays until each of the node's replicas has had a leader.

**Tests.** These failed before the fix: `TestReturnToACopyFromBeforeTheUpgradeExpiresLaterCursors`, `TestUpgradesOfOneStateSkipDifferentVersionsOnce`,
`TestCopiesWithoutTheirUnconfirmedMarkersRepeatNoVersion`, and the three in `dataservice/entry_version_test.go`. `TestConfirmedCopyKeepsItsBranchMarkerUntilItHasALeader` covers the restart.
The six cases of the symptom repeated no version afterwards, and their cursors expired. Four tests that counted versions across a shard's seed now begin its branch explicitly.

**Independent check.** A model tester who did not write the change found those four tests as strict as before. No assertion changed, and each fails when its subject is
broken: either deadline check, the error of a deferred operation, or the seed's new generation.
Four rolling upgrades from 0.3.0 and 0.4.0, two with splits, acknowledged 28,898 conditional writes. The feed had each once, query pages were complete, `verify` passed,
and no writer waited over 0.3 s. Eight backups from those runs restored, and restores that an upgrade had interrupted could be finished or aborted.

**Cost.** Versions skip once at the upgrade. While a node has recorded no upgrade, writes are `UNAVAILABLE` for 10 s after a start on copies or a recovery.

**Open remainder.** Writes that were undone, and new ones, can share numbers if *both* precede their history's upgrade. `l71_mixed_releases_repeat_versions.py` shows it.
An earlier release numbers changes from the log alone, and any of its replicas can lead, so this release cannot make it skip. Only refusing writes until
every node is upgraded would avoid that, and a cluster of mixed releases must serve. The same holds if a node that has recorded no upgrade starts more than 10 s after a shard's election.

**Closed in 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md), so the case cannot arise, and its script is gone.
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0.
