# R978: `verify` did not read the Raft log

**Found by** a model developer, as the rest of [H600](H600-damage-that-verify-misses-stops-a-repair.md).

**How it showed.** `verify` passed with a damaged entry in one node's log. The node would have set its data aside at its next restart, which may be during another node's outage.

**Cause.** Only a restart and a follower's catch-up read the log.

**Fix.** `verify` checks every durable frame, through a buffer of 256 KiB. Damage stops the node's Raft host, and so starts the usual repair.
It skips the sync marker of the last segment, because a read beside the writer could see half of a new one, and a false alarm would cost the node its data.

**Tests.** `TestVerifyRepairsANodeWithADamagedRaftLog`, `TestVerifyFindsEveryDamagedByte` and `TestVerifyAcceptsALogThatChanges`.

**Cost.** `verify` reads up to about 460 MiB more on each node, or the whole log that is kept for an absent node. That was not timed.
A node is now repaired for damage in an entry that it might have discarded before its next restart.
