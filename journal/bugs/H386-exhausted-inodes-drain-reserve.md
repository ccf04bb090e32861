# H386: a disk without free inodes drained the reserve unnoticed

**Found by** a model tester, on release 0.6.0.

**How it showed.** No create was refused, the reserve files disappeared, and then deletes hung.

**Cause.** The budget believed the free bytes of `statfs`, so it neither refused writes nor took back the inodes that the node freed.

**Fix.** After `ENOSPC` or `EDQUOT` on a disk that reports space, only the reserve counts as available. The reserve then grows as far as it can, which takes back inodes and measures a quota alike.
The state ends when it has reached the highest threshold. A reserve file also counts only if `st_blocks` shows its blocks, since a file system may accept `fallocate` without effect, which a model reviewer had suspected.

**Test.** `TestRefusedWriteCountsOverTheReportedSpace`, `TestPreallocationWithoutBlocksDoesNotCount` and `TestRemediesWorkOnADiskThatAnotherProgramKeepsFull`. A real quota was not tried.

**Cost.** Under a quota, the node preallocates what remains of it, up to 2.5 times the headroom. It learns of a quota only by reaching it.
An index checkpoint takes about 40 of the reserve's inodes. On a disk of 320 MiB, which has 60, that delayed deletes for seconds.
