# H140: a new node keeps asking a member with a hung disk to admit it

**Found by** a model tester of the fixes of H120 and H121.

**How it showed.** The file system of n0, one of three nodes, was frozen, and its peer link had 10 ms more latency than the others.
A new node whose `--join` named all three had not joined after 35 s and six attempts at n0. That happened in 3 of 3 runs,
and in one before those fixes. Without the freeze, it joined after 0.4 s.

**Cause.** Each response to discovery replaces the stored member address, so the slowest responder gets the request to join.
That member must store the newest state before it can admit a node. A failed `joinCluster` does not exclude it from the next attempt.

**Fix.** The new node asks the seed that it has asked least often, among those of the same cluster and incarnation. That also avoids a seed without a path to the leader.
A member that cannot store the leader's state forwards the request to the leader, because it may be the only seed.

**Tests.** `TestNodeJoinsThroughAnotherSeedAfterAFailure` and `TestNodeJoinsThroughASeedWithAHungDisk` failed without the fix.

**Cost.** A healthy join makes no further call. The first attempt still waits for the hung disk: the node joined after 5.2 to 5.3 s in 3 of 3 runs.
