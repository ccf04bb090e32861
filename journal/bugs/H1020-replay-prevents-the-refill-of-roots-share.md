# H1020: after a restart on an ext4 that root had filled, a purge freed nothing

**Found by** CI, in the test of [H700](H700-small-deficit-of-root-stops-the-cleaner.md), before its release.

**How it showed.** Root had used 4 MiB of its share while the node was stopped. After the restart, a purge of 80% of 150 MiB succeeded, but every checkpoint failed with `ENOSPC`,
and creates were refused for good. With deficits of 8 and 12 MiB, the first run of each failed in the same way.

**Cause.** The node refilled the share only if half of its reserve would remain. It did not count the 120 MiB that its cleaner would then free.
The replay copies the blobs of the first two Raft segments, and each new file takes a whole reserve file. Depending on the time of the kill, that spent 4 to 12 of the 31 MiB,
and the purge 1.5 more. So with a deficit of 4 MiB, the result was on either side of the threshold of 15 MiB.
The same rule caused the part of [H1009](H1009-root-program-leaves-no-space-for-deletes.md) that was a regression against 0.6.0.

**Fix.** A cleaner without space reports its garbage, and the space that its first copy needs. The node refills the share if the rest of the reserve covers that copy and a restart,
and if that rest and the garbage together reach three quarters of the reserve. Otherwise it keeps its files for deletes, whose garbage may then meet the condition.
A node that already refuses entries needs only half. The rule uses the highest deficit of the last 3 s, because a program that still runs takes the node's latest frees again.

| deficit on a running node with a reserve of 31 MiB, one run each | before | after |
|---|---|---|
| 18 MiB | stays full | recovers |
| 22 and 24 MiB | not run | recovers |
| 26 and 29 MiB | not run | stays full, unless the purge empties whole segments |

| option | verdict |
|---|---|
| A lower threshold without the garbage | Rejected. A node with nothing to clean would give up its reserve, and then refuse the deletes that it accepts today. |
| The garbage, with the threshold of half | Rejected. Entries stop at half, so a node that just reaches it cannot log the purge that would free space. |
| Refill before the replay | Rejected. It cannot tell yet whether root has stopped, and deletes spend the reserve in the same way. |

**Tests.** `TestReserveRefillsOnlyAStableDeficitFromWhichTheNodeRecovers`, `TestReportedGarbageIsWhatTheCleanerFrees`, and a deficit of 18 MiB in `TestPurgeFreesSpaceAfterRootHasUsedAPartOfItsShare`.
That test now waits for the whole reserve of 120 files, of which it had required only 60.

**Cost.** After a refill, deletes can get `UNAVAILABLE` until the cleaner has freed its first segments. A node without garbage no longer refills a deficit of between a quarter and half of its reserve.
