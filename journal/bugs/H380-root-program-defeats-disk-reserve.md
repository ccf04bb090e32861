# H380: on a default ext4, a program of root made the reserve useless

**Found by** a model tester, on release 0.6.0.

**How it showed.** Unprivileged nodes deleted all their reserve files and gained no byte. Deletes got no response, and a restarted node did not start.

**Cause.** ext4 keeps 5% of its blocks for root. Once root has used them, freed blocks refill that share first.

**Fix.** The budget remembers the share from `statfs`, and so knows what root has used. After a start on a full disk, one release that frees blocks without making any available shows it.
From then on nothing is released:

- A file that cannot grow is copied into a reserve file, which takes its name. `dup3` moves the open descriptor, so its users notice nothing.
- The Raft log and the data log start a new segment before a write that would not fit, because their files are too large to move or have other names.
- A file that is replaced at each flush exchanges its name with the temporary one, and the old inode is overwritten next time.
- The cleaner, compactions and checkpoints stop, since what they free is lost. Deletes may therefore spend three quarters of the reserve instead of half.

While any write waits for space, the disk counts as exhausted, so later deletes get `UNAVAILABLE` at once.

**What failed.** Detection by releases alone lost up to half of the reserve while root was still filling the disk, because it took the freed blocks at once.

**Limits.** A node with user ID 0 is assumed to have root's share, which is wrong in a user namespace. The reserve is only spent, so deletes end when it does. A restart takes about nine of its files. A frame above half a reserve file, a larger table of saved results, or a directory that needs another block still waits for space.
Reusing whole segments would lift the first limit, but a file cannot become shorter without freeing its blocks, and the formats allow no stale tail.

**Test.** `TestFilesUseTheBlocksOfTheReserveWhileFreedSpaceIsLost`, and `TestRemediesWorkOnADiskThatAnotherProgramKeepsFull` on real file systems.

**Cost.** At most one more `statfs` in 10 ms on the write path. On a low disk, one `fallocate` for each frame.
