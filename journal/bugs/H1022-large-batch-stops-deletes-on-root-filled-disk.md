# H1022: one large batch stopped all deletes on an ext4 that root had filled

**Found by** a model tester from reading, in the fix of [H380](H380-root-program-defeats-disk-reserve.md). A model developer reproduced it.

**How it showed.** After a batch of 600 KB with a few deletes, all later deletes were `UNAVAILABLE` for their 60 s, although most of the reserve remained.

**Cause.** While freed space is lost, a frame of the Raft log must fit one reserve file. A larger one waits for space, and the node then counts as exhausted.
A frame holds all queued writes, and an entry several commands, so concurrent small batches could add up to such a frame too.

**Fix.** In that state, each of the three levels has a limit.

- A leader refuses a command with a delete above seven eighths of a reserve file [unless a majority has space](R1182-one-full-leader-refuses-mixed-batches.md), and its error asks for smaller batches. The disk refuses other writes anyway.
- It combines commands only up to half a file.
- The log divides its queue among frames of half a file. It divides one group's entries too, unless their write changes more of the group's state than the commit index.

**Limits.** These cases still wait, and belong to [H1009](H1009-root-program-leaves-no-space-for-deletes.md): a follower's large entry from a leader that has space, and a cluster state above a reserve file from [such a node](H1108-large-purges-stop-a-root-filled-node.md).
Both need a file that spans several reserve files, which is another format. The wait ends if the reserve [can refill root's share](H1020-replay-prevents-the-refill-of-roots-share.md).

**Tests.** `TestLargeBatchesStopNoDeleteOnADiskThatRootHasFilled` uses a real ext4, and fails without the fix. `TestWritesAreDividedAmongFramesUnlessTheyChangeTheTerm` covers the log.

**Cost.** More syncs in that state. No format changes.
