# U35: one node with a higher state version made all others count as hung

**Found by** reading. It was shown only in a unit test: the version must come from a history that the cluster has lost.

**Cause.** `addPoll` compared each node with the highest version in the poll, which no other node could then store. After 10 s they all counted as down, and no repair or move began.

**Fix.** It compares with the poller's own version, or with one that half of the responses have reached. The latter still shows a poller that its own disk hangs.

**Test.** `TestOneNodeWithAHigherStateVersionMakesNoOtherHung`.
