# H1108: large purges stopped a node on an ext4 that root had filled

**Found by** a model tester. Release 0.6.0 fails earlier on such a disk (H380).

**How it showed.** After two purges with filters of 135 KB, deletes were `UNAVAILABLE`, with 21 of 22 MiB of the reserve left. On three nodes, the shards also lost their leaders.

**Cause.** A frame of the Raft log exceeded a reserve file, and waited for space. The tester suspected the cluster state, but those filters compress well.
Each command of a purge carries its filter, and a frame held several. A filter that does not compress makes the state itself too large.

**Fix.** The limits of [H1022](H1022-large-batch-stops-deletes-on-root-filled-disk.md) fix the tester's case: all 24,000 deletes succeeded on one node, and three such purges finished on three (one run each).
A node in that state now also refuses to propose a cluster state above seven eighths of a reserve file.

**Limits.** A node with space can still propose such a state to a full voter. A purge whose filter alone exceeds the limit waits for space, but stops nothing else.

**Test.** `TestLargeBatchesStopNoDeleteOnADiskThatRootHasFilled` sends a filter of 400 KB.

**Cost.** Such a node refuses every change of a cluster state that is already that large, even if it is no voter.
