# H700: after root had used a few megabytes of its share, a purge freed nothing

**Found by** a model tester, in the fix of [H380](H380-root-program-defeats-disk-reserve.md), before its release.

**How it showed.** An unprivileged program filled an ext4 of 600 MiB, and root then wrote 4 MiB, as a system log would. A purge of three quarters of the records freed nothing,
and creates still got `CAPACITY_EXCEEDED` after 40 s, with 25 MiB of the reserve unused. Release 0.6.0 accepted creates 5 s after the same purge.

**Cause.** From a deficit of a sixteenth of the reserve on, the node released nothing and stopped its cleaner and its checkpoints. That suits a program that takes every freed block.
But nothing ended the state after root had stopped, although the reserve could have refilled the share.

**Fix.** Once the deficit has grown by at most one reserve file in 3 s, the node releases that many bytes, if it can still accept Raft entries afterwards.
`statfs` does not show the share of a full disk, so the node keeps it in an extended attribute of `reserve/` for its next start. The attribute is optional, and 0.6.0 ignores it.

**Rejected.** A higher threshold alone would give half of the reserve to a program that is still filling the disk. Releases that probe for an unknown share would spend the reserve at each restart.

**Test.** `TestReserveRefillsOnlyASmallAndStableDeficitOfRoot`, and `TestPurgeFreesSpaceAfterRootHasUsedAPartOfItsShare` on a real ext4.

**Cost.** A program of root that writes slowly can take up to half of the reserve. A deficit above about 40% of the reserve is not refilled. A node whose first start on this release finds the disk full does not know the share, and only spends its reserve.
