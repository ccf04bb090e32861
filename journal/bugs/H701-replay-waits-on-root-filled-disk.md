# H701: a node that must replay large batches did not become ready on an ext4 that root has filled

**Found by** a model tester, in the fix of [H380](H380-root-program-defeats-disk-reserve.md). Release 0.6.0 fails too.

**How it showed.** An unprivileged node took batches of 3 MiB and was killed. A program of root then filled its ext4 of 600 MiB. After its restart, the node reported
a recovering replica for the 30 s of the script, and key reads got `UNAVAILABLE`, in 3 of 3 runs. If an unprivileged program filled the disk instead, the node became ready.

**Cause.** The node applies the entries after the store's last flush again. While root's share is in deficit, freed blocks are not available to the node, so it can only write into its reserve files.
These frames exceed a reserve file, which has 256 KiB on that disk, so `moveIntoReserveFile` fails and the write to `store/log/` waits. One large batch shortly before the crash is enough.

**Fix.** While freed space is lost, no frame of the store exceeds half a reserve file. Blobs are divided among several frames. Items, changes and delete markers are divided by the
commit in parts that [B13](B13-upgrade-patch-memory.md) introduced for old entries, so a crash still keeps all of an entry or none. Parts now take the buffered markers too.
A blob frame's size is known in advance, so it starts another segment only if it does not fit. Otherwise half of each reserve file would stay unused.

| option | verdict |
|---|---|
| Divide only the blobs | Not enough: a batch of keyword lists has no blob, and exceeds a reserve file too. |
| Keep a few reserve files of 4 MiB | Not built. A replay may have five such batches, and a small disk needs its 60 files as spare inodes. |
| Reuse the segments that the crash left unlisted | Not built. They may have no blocks after a power loss. |

**Limits.** The replay must fit in the reserve, which may have only 16 MiB on a disk of 320 MiB. A frame that is being written when root fills the disk waits until a restart.
The Raft log cannot divide an entry, so a new batch above a reserve file still waits.

**Tests.** `TestLargeBatchesAreReplayedOnADiskThatRootHasFilled` uses a real ext4, and fails without the fix. The tester's script passed in 3 of 3 runs.
`TestLargeEntriesStayWithinTheFrameLimit` and `TestFrameLimitChangesNoEffectOfALog` compare results, records, digests and changes with those of undivided commits.

**Cost.** No format changes. In that state, a node applies one large entry at a time.
