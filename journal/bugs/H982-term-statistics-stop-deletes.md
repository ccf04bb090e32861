# H982: on a disk that root had filled, the term statistics stopped all deletes

**Found by** a model tester. Release 0.6.0 fails earlier on such a disk (H380).

**How it showed.** With 60,000 distinct words, deletes were `UNAVAILABLE` after 2 s, although nearly all of the reserve was left.

**Cause.** The optional copy of the statistics exceeded a reserve file, and its write waited for space. While any write waits, the node logs no entry.

**Fix.** That file uses only the space that deletes do not need, like an index checkpoint (B976).

**Test.** `TestTermStatisticsWithoutSpaceStopNoDelete` gives that file `ENOSPC` in a running node. The limit to the surplus has the tests of B976.
