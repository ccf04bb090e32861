# A simulated copy of a disk ran until the heap was full

**Found by** seed 2 of the simulation at e613f896.

**How it showed.** The run exceeded its 2 GiB heap after 207 simulated seconds. The faults had ended after 12 s, and `restoreFileCopy` was still copying.

**Cause.** The harness. It paused for about 0.2 s before each file, and the clients kept writing meanwhile. The seed's small thresholds gave Raft log files of 2 KB, which the store
links and retains for the change feed's 10 minutes. The node thus gained 25 files a second while the copy visited 5, and `store/log` had 1,100 files when the copy reached it.
Release 0.6.0 retains the same files, and at the real thresholds each has megabytes.

**Fix.** A copy that has paused for 40 s in all continues at its shortest pause, 1 ms. Shorter copies draw the same pauses as before, and every fault phase ends earlier than that.
No seed or limit has changed.

**Test.** Seed 2 at e613f896 passes with this change. Later commits give that seed another schedule.
