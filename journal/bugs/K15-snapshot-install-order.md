# K15: the order of syncs in a snapshot install had no assertion

**Found by** a model tester, as a suspicion. It does not reproduce: 41 block write errors and 113 power losses under load lost nothing.

Each step was then removed or moved in turn, to see whether a test notices.

| step | test that fails without it |
|---|---|
| Queued log writes are synced first. | `TestVoteQueuedBeforeInstallIsKept` |
| The sender's term is stored before any other effect. | `TestDeposedLeaderDoesNotFenceASnapshotRecipient` |
| The data log is synced before the saved results are replaced. | `TestInstallIsDurableBeforeItReplacesTheResults`, which is new. `TestCrashLeavesAPrefixOfTheCommits` passed without that sync. |
| The Raft log is reset only after the install. | `TestCrashWhileReplacingReplicaData` |
| An unneeded snapshot's index is stored as committed before the acknowledgment. | An invariant in `installSnapshot` |
