# H140: a new node keeps asking a member with a hung disk to admit it

**Found by** a model tester of the fixes of H120 and H121.

**How it showed.** The file system of n0, one of three nodes, was frozen, and its peer link had 10 ms more latency than the others.
A new node whose `--join` named all three had not joined after 35 s and six attempts at n0. That happened in 3 of 3 runs,
and in one before those fixes. Without the freeze, it joined after 0.4 s.

**Cause.** Each response to discovery replaces the stored member address, so the slowest responder gets the request to join.
That member must store the newest state before it can admit a node. A failed `joinCluster` does not exclude it from the next attempt.
